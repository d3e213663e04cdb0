package fleetcmd

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

// applianceColumns has fixed widths, so that the rows can be printed as they come.
const applianceColumns = "%-10s  %6v  %7v  %-7s  %-12s  %s"

// maxWords is room for applianceWords.
const maxWords = 16

var (
	applianceWords = slices.Concat(fleet.StateWords, fleet.ContactWords)
	// usualWords are counted in the text even if no appliance has them.
	usualWords = []fleet.State{fleet.Current, fleet.Behind, fleet.Failed, fleet.Online, fleet.Off}
)

func FleetCommand() *cobra.Command {
	return cli.ParentCommand("fleet", "See what the appliances run, and which are in touch", fleetStatusCommand(), fleetMetricsCommand())
}

// surveyFlags belong to the commands that count appliances.
type surveyFlags struct {
	*cli.ClientFlags
	match, template string
}

func addSurveyFlags(cmd *cobra.Command) *surveyFlags {
	f := &surveyFlags{ClientFlags: cli.AddClientFlags(cmd)}
	cmd.Flags().StringVar(&f.match, "match", "", "only the objects whose whole names match this `pattern`, such as 'fleet/*/config'")
	cmd.Flags().StringVar(&f.template, "template", "", "take each appliance's labels from the name in this `pattern`, such as 'fleet/{name}/config' "+
		"(default: its agent's name, or else the part after PREFIX)")
	return f
}

func (f *surveyFlags) check(cmd *cobra.Command, prefix string) (fleet.Labeler, error) {
	if _, err := path.Match(f.match, ""); err != nil {
		return fleet.Labeler{}, cli.UsageErrorf("--match %s: %w", cli.Quote(f.match), err)
	}
	labeler, err := fleet.NewLabeler(f.template, prefix)
	if err != nil {
		return labeler, cli.UsageErrorf("--template: %w", err)
	}
	return labeler, cli.RefuseEmpty(cmd, "match", "template")
}

// fleetFlags belong to fleet status.
type fleetFlags struct {
	*surveyFlags
	selector   label.Selector
	by         string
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
crashed.

--select and --by need the profile of an admin, of an operator, or of a name that may plan rollouts. A selector that matches
nothing is an error. An operator sees the step at which an appliance has failed, but not the error.

It exits 0 once it has covered every object, whatever their states are.` + cli.FleetFormat,
		Args: cobra.MaximumNArgs(1),
	}
	f, flags := &fleetFlags{surveyFlags: addSurveyFlags(cmd)}, cmd.Flags()
	selector := flags.String("select", "", "only the appliances whose labels match this `selector`, such as 'site=ber,ring in (0,1)'")
	flags.StringVar(&f.by, "by", "", "also count for each value of the label with this `key`")
	flags.StringSliceVar(&f.only, "only", nil, "print only the appliances with any of these `words`, such as failed,off,cloned; all are counted")
	flags.BoolVar(&f.countsOnly, "counts", false, "print only the counts")
	cmd.MarkFlagsMutuallyExclusive("only", "counts")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		prefix := strings.Join(args, "")
		labeler, err := f.check(cmd, prefix)
		if err = cmp.Or(err, f.parseChoice(cmd, *selector)); err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error { return f.run(c, prefix, labeler) })
	}
	return cmd
}

func (f *fleetFlags) parseChoice(cmd *cobra.Command, selector string) (err error) {
	if err := cli.RefuseEmpty(cmd, "select", "by"); err != nil {
		return err
	}
	if selector != "" {
		if f.selector, err = label.Parse(selector); err != nil {
			return cli.UsageErrorf("--select: %w", err)
		}
	}
	if err := label.CheckKey(f.by); f.by != "" && err != nil {
		return cli.UsageErrorf("--by: %w", err)
	}
	if cmd.Flags().Changed("only") && len(f.only) == 0 {
		return cli.UsageErrorf("--only is empty")
	}
	for _, word := range f.only {
		if !slices.Contains(applianceWords, fleet.State(word)) {
			return cli.UsageErrorf("--only %s: it takes any of %v", cli.Quote(word), applianceWords)
		}
	}
	return nil
}

func (f *fleetFlags) shows(words []fleet.State) bool {
	return !f.countsOnly && (f.only == nil || slices.ContainsFunc(words, func(w fleet.State) bool { return slices.Contains(f.only, string(w)) }))
}

// prepareSurvey readies a command that reads every report, however long that takes.
func prepareSurvey(c *cli.Invocation) {
	c.BoundMemory()
	c.Directory.AdmitUpTo(cli.MaxReportHeads)
	c.Timer.Stop()
}

// wordCounts counts some appliances.
type wordCounts struct {
	total int
	words [maxWords]int32 // There may be a million groups.
}

func (n wordCounts) with(words []fleet.State) wordCounts {
	n.total++
	for _, word := range words {
		n.words[slices.Index(applianceWords, word)]++
	}
	return n
}

func (n wordCounts) of(word fleet.State) int32 { return n.words[slices.Index(applianceWords, word)] }

// fields adds the counts to some fields of JSON.
func (n wordCounts) fields(fields map[fleet.State]any) map[fleet.State]any {
	fields["appliances"] = n.total
	for _, word := range applianceWords {
		fields[word] = n.of(word)
	}
	return fields
}

func (n wordCounts) String() string {
	list := func(words []fleet.State) string {
		var parts []string
		for _, word := range words {
			if n.of(word) > 0 || slices.Contains(usualWords, word) {
				parts = append(parts, fmt.Sprintf("%d %s", n.of(word), strings.ReplaceAll(string(word), "_", " ")))
			}
		}
		return strings.Join(parts, ", ")
	}
	return fmt.Sprintf("%s: %s; %s", cli.Plural(n.total, "appliance"), list(fleet.StateWords), list(fleet.ContactWords))
}

// labelled is an appliance's line of JSON. It has the labels only if those have been read.
type labelled struct {
	ledgerlock.Appliance
	Labels map[string]string `json:"labels,omitzero"`
}

func (f *fleetFlags) run(c *cli.Invocation, prefix string, labeler fleet.Labeler) (err error) {
	needsLabels := f.by != "" || !f.selector.IsZero()
	if needsLabels {
		if labeler.Names, err = c.Labels(c.Ctx); err != nil {
			return err
		}
	}
	prepareSurvey(c)
	out := bufio.NewWriterSize(c.Cmd.OutOrStdout(), 64<<10) // Its Flush returns the first error.
	bar, lines, barShows := cli.NewProgressBar(c.Cmd), json.NewEncoder(out), false
	progress := func(stage string, done, total int) {
		_ = out.Flush()
		bar.Show(stage, done, total)
		barShows = true
	}
	var counts wordCounts
	groups, found, shown := map[string]wordCounts{}, 0, 0
	err = c.FleetStatus(c.Ctx, ledgerlock.FleetQuery{Prefix: prefix, Match: f.match, Patience: f.Timeout, Progress: progress}, func(a ledgerlock.Appliance) {
		found++
		labels, known := labeler.Of(a)
		if !f.selector.IsZero() && (!known || !f.selector.Matches(labels)) {
			return
		}
		words := fleet.WordsOf(a)
		if counts = counts.with(words); f.by != "" {
			groups[labels.Get(f.by)] = groups[labels.Get(f.by)].with(words)
		}
		if !f.shows(words) {
			return
		}
		if barShows {
			bar.Clear()
		}
		if barShows, shown = false, shown+1; f.JSON && needsLabels {
			_ = lines.Encode(labelled{a, labels.Map()})
			return
		} else if f.JSON {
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
	switch {
	case err != nil:
	case found == 0 && prefix+f.match != "":
		err = cli.CodeNotFound.Errorf("no object under %q fits, among those that this profile may read", prefix)
	case counts.total == 0 && !f.selector.IsZero():
		err = cli.CodeNotFound.Errorf("--select %s: %w, among %s", cli.Quote(f.selector.String()), label.ErrNoMatch, cli.Plural(found, "appliance"))
	case len(groups) == 1 && groups[""].total > 0:
		err = cli.CodeNotFound.Errorf("--by %s: none of %s has that label", f.by, cli.Plural(counts.total, "appliance"))
	default:
		f.printGroups(out, groups)
	}
	if err = cmp.Or(err, out.Flush()); err != nil {
		return err
	}
	return f.Print(c.Cmd, counts.fields(map[fleet.State]any{"prefix": prefix}), counts.String())
}

// printGroups prints them in the order of their values. The appliances that lack the label come first.
func (f *fleetFlags) printGroups(out io.Writer, groups map[string]wordCounts) {
	for _, value := range slices.Sorted(maps.Keys(groups)) {
		switch n := groups[value]; {
		case f.JSON:
			_ = json.NewEncoder(out).Encode(n.fields(map[fleet.State]any{"key": f.by, "value": value}))
		case value == "":
			fmt.Fprintf(out, "no %s: %v\n", f.by, n)
		default:
			fmt.Fprintf(out, "%s=%s: %v\n", f.by, value, n)
		}
	}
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
	if a.OldAgent {
		line += "  may be older than 0.6"
	}
	if a.Repaired != "" {
		line += "  repaired: " + link.Printable(a.Repaired)
	}
	if a.Error != "" {
		line += fmt.Sprintf("  %q", a.Error)
	}
	return line
}
