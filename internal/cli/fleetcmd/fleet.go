package fleetcmd

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
)

// applianceColumns has fixed widths, so that the rows can be printed as they come.
const applianceColumns = "%-10s  %6v  %7v  %-7s  %-12s  %s"

var (
	applianceLabels = slices.Concat(fleet.StateLabels, fleet.ContactLabels)
	// usualLabels are counted in the text even if no appliance has them.
	usualLabels = []fleet.State{fleet.Current, fleet.Behind, fleet.Failed, fleet.Online, fleet.Off}
)

func FleetCommand() *cobra.Command {
	return cli.ParentCommand("fleet", "See what the appliances run, and which are in touch", fleetStatusCommand())
}

// fleetFlags belong to fleet status.
type fleetFlags struct {
	*cli.ClientFlags
	match      string
	only       []string
	countsOnly bool
}

func fleetStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status [PREFIX]",
		Short: "Print each appliance's wanted and applied version, and its last contact",
		Long: `Print a line for each agent --report on an object under PREFIX, and for each object that has none. The counts
come last. It covers the objects and reports that this profile may read, and changes nothing.

An appliance is current, behind, failed, held, scheduled, confirming, waiting (for its first version), unreported or unknown.
One that has failed may be rolled_back. It is also online, off or contact_unknown, and cloned if it runs in two places
at once. The nodes keep the last contact in memory, so it may not be known while one does not answer, or after one has
restarted.

It exits 0 once it has covered every object, whatever their states are.` + cli.FleetFormat,
		Args: cobra.MaximumNArgs(1),
	}
	f, flags := &fleetFlags{ClientFlags: cli.AddClientFlags(cmd)}, cmd.Flags()
	flags.StringVar(&f.match, "match", "", "only the objects whose whole names match this `pattern`, such as 'fleet/*/config'")
	flags.StringSliceVar(&f.only, "only", nil, "print only the appliances with any of these `words`, such as failed,off,cloned; all are counted")
	flags.BoolVar(&f.countsOnly, "counts", false, "print only the counts")
	cmd.MarkFlagsMutuallyExclusive("only", "counts")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := f.check(cmd); err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error { return f.run(c, strings.Join(args, "")) })
	}
	return cmd
}

func (f *fleetFlags) check(cmd *cobra.Command) error {
	if _, err := path.Match(f.match, ""); err != nil {
		return cli.UsageErrorf("--match %s: %w", cli.Quote(f.match), err)
	}
	if cmd.Flags().Changed("only") && len(f.only) == 0 {
		return cli.UsageErrorf("--only is empty")
	}
	for _, word := range f.only {
		if !slices.Contains(applianceLabels, fleet.State(word)) {
			return cli.UsageErrorf("--only %s: it takes any of %v", cli.Quote(word), applianceLabels)
		}
	}
	return cli.RefuseEmpty(cmd, "match")
}

func (f *fleetFlags) shows(labels []fleet.State) bool {
	return !f.countsOnly && (f.only == nil || slices.ContainsFunc(labels, func(l fleet.State) bool { return slices.Contains(f.only, string(l)) }))
}

func (f *fleetFlags) run(c *cli.Invocation, prefix string) error {
	c.BoundMemory()
	c.Directory.AdmitUpTo(cli.MaxReportHeads)
	c.Timer.Stop()
	out := bufio.NewWriterSize(c.Cmd.OutOrStdout(), 64<<10) // Its Flush returns the first error.
	bar, lines, counts, total, shown := cli.NewProgressBar(c.Cmd), json.NewEncoder(out), map[fleet.State]int{}, 0, 0
	barShows := false
	progress := func(stage string, done, total int) {
		_ = out.Flush()
		bar.Show(stage, done, total)
		barShows = true
	}
	err := c.FleetStatus(c.Ctx, ledgerlock.FleetQuery{Prefix: prefix, Match: f.match, Patience: f.Timeout, Progress: progress}, func(a ledgerlock.Appliance) {
		labels := fleet.LabelsOf(a)
		for _, label := range labels {
			counts[label]++
		}
		if total++; !f.shows(labels) {
			return
		}
		if barShows {
			bar.Clear()
		}
		if barShows, shown = false, shown+1; f.JSON {
			_ = lines.Encode(a)
			return
		} else if shown == 1 {
			fmt.Fprintf(out, applianceColumns+"\n", "STATE", "WANTED", "APPLIED", "CONTACT", "LAST CONTACT", "OBJECT")
		}
		fmt.Fprintln(out, applianceLine(a))
	})
	if barShows {
		bar.Clear()
	}
	if err = cmp.Or(err, out.Flush()); err != nil {
		return err
	}
	if total == 0 && prefix+f.match != "" {
		return cli.CodeNotFound.Errorf("no object under %q fits, among those that this profile may read", prefix)
	}
	summary := map[fleet.State]any{"prefix": prefix, "appliances": total}
	for _, label := range applianceLabels {
		summary[label] = counts[label]
	}
	return f.Print(c.Cmd, summary, fmt.Sprintf("%s: %s; %s", cli.Plural(total, "appliance"), labelCounts(fleet.StateLabels, counts), labelCounts(fleet.ContactLabels, counts)))
}

func labelCounts(labels []fleet.State, counts map[fleet.State]int) string {
	var parts []string
	for _, label := range labels {
		if counts[label] > 0 || slices.Contains(usualLabels, label) {
			parts = append(parts, fmt.Sprintf("%d %s", counts[label], strings.ReplaceAll(string(label), "_", " ")))
		}
	}
	return strings.Join(parts, ", ")
}

func applianceLine(a ledgerlock.Appliance) string {
	wanted, applied, heard := "-", "-", "not known"
	if a.Wanted > 0 {
		wanted = fmt.Sprint(a.Wanted)
	}
	if a.Applied > 0 {
		applied = fmt.Sprint(a.Applied)
	}
	if !a.LastContact.IsZero() {
		heard = fleet.Ago(time.Since(a.LastContact))
	}
	line := fmt.Sprintf(applianceColumns, a.State, wanted, applied, a.Presence, heard, cli.Quote(a.Object))
	if a.Name != "" {
		line += " (" + cli.Quote(a.Name) + ")"
	}
	if len(a.Clones) > 1 {
		line += fmt.Sprintf("  cloned: at %s and %s", cli.Quote(a.Clones[0].Address), cli.Quote(a.Clones[1].Address))
	}
	if a.Detail != "" {
		line += "  contact: " + link.Printable(a.Detail)
	}
	if a.RolledBack {
		line += "  rolled back"
	}
	if a.Repaired != "" {
		line += "  repaired: " + link.Printable(a.Repaired)
	}
	if a.Error != "" {
		line += fmt.Sprintf("  %q", a.Error)
	}
	return line
}
