package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/profile"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

const (
	maxObjectList = 256 << 20
	// maxNamed is how many objects of each outcome a rollout names. --verdicts has them all.
	maxNamed = 5
)

type rolloutFlags struct {
	prefix, id, objects, verdicts string
	rate                          float64
	dryRun, create                bool
}

func rolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout FILE --prefix P --id ID",
		Short: "Commit a file to every object under a prefix",
		Long: `Commit FILE (- is standard input) to every object under the prefix, under one ID, and count the verdicts.
Running it again with the same ID, from any machine, finishes the job and repeats nothing.
It gives up once no object has answered for the length of --timeout.

Exit codes: 0 every object committed. Otherwise the first that applies: 5 the ID belongs to other
contents, 4 some object has no proof yet, 3 the ID is closed on some object. 1 means that this run
sent no commit. A dry run exits 0, or 5.`,
		Args: arguments("FILE"),
	}
	f, r, flags := addClientFlags(cmd), new(rolloutFlags), cmd.Flags()
	flags.StringVar(&r.prefix, "prefix", "", "the `text` that the objects' names start with")
	flags.StringVar(&r.id, "id", "", "the change's `ID`, from ledgerlock id")
	flags.Float64Var(&r.rate, "rate", 0, "start at most this `number` of commits a second (default: no limit)")
	flags.BoolVar(&r.dryRun, "dry-run", false, "say what would be committed, and change nothing")
	flags.StringVar(&r.objects, "objects", "", "only the objects that this `file` names, one a line")
	flags.BoolVar(&r.create, "create", false, "let --objects name objects that don't exist yet")
	flags.StringVar(&r.verdicts, "verdicts", "", "write each object's verdict and proof to this `file`, one a line")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("prefix"), cmd.MarkFlagRequired("id")))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseID(r.id)
		switch {
		case err != nil:
			return err
		case r.prefix == "":
			return usageErrorf("--prefix is empty, which would change every object in the cluster")
		case flags.Changed("objects") && r.objects == "":
			return usageErrorf("--objects is empty, and names no file")
		case flags.Changed("rate") && !(r.rate > 0) || math.IsInf(r.rate, 0):
			return usageErrorf("--rate must be a positive number")
		case r.create && r.objects == "":
			return usageErrorf("--create needs --objects")
		case args[0] == "-" && r.objects == "-":
			return usageErrorf("standard input can't be both FILE and --objects")
		}
		plan := ledgerlock.Rollout{ID: id, Rate: r.rate, DryRun: r.dryRun, Patience: f.timeout}
		if plan.Contents, err = readInput(cmd, args[0], ledgerlock.MaxContents); err != nil {
			return err
		}
		if args[0] == "-" && len(plan.Contents) == 0 {
			return errors.New("nothing was sent: standard input is empty, as after a command that failed; to empty the objects, name an empty file")
		}
		var list []byte
		if r.objects != "" {
			if list, err = readInput(cmd, r.objects, maxObjectList); err != nil {
				return err
			}
		}
		return f.converse(cmd, func(c *conversation) error {
			if plan.Objects, err = r.choose(c, string(profile.Text(list))); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			return r.run(c, plan)
		})
	}
	return cmd
}

// choose returns the objects to change. A name that was mistyped must not make a new object by accident.
func (r *rolloutFlags) choose(c *conversation, list string) (chosen []string, err error) {
	existing, err := c.objectsUnder(r.prefix)
	switch {
	case err != nil:
		return nil, err
	case r.objects == "" && len(existing) == 0:
		return nil, fmt.Errorf("no object starts with %s", quote(r.prefix))
	case r.objects == "":
		return existing, nil
	}
	for i, line := range strings.Split(list, "\n") {
		name := strings.TrimSpace(line)
		_, exists := slices.BinarySearch(existing, name)
		switch err = proof.CheckObject(name); {
		case name == "":
			continue
		case err != nil, exists:
		case !strings.HasPrefix(name, r.prefix):
			err = fmt.Errorf("%s does not start with %s", quote(name), quote(r.prefix))
		case name != harmless(name):
			err = fmt.Errorf("%s has a control character: give one name a line", quote(name))
		case !r.create:
			err = fmt.Errorf("%s does not exist; --create would make it", quote(name))
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", quote(r.objects), i+1, err)
		}
		chosen = append(chosen, name)
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("%s names no object", quote(r.objects))
	}
	return chosen, nil
}

func (r *rolloutFlags) run(c *conversation, plan ledgerlock.Rollout) error {
	record, finish, err := r.openVerdicts()
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	bar, named := newProgressBar(c.cmd), map[ledgerlock.Outcome][]ledgerlock.Verdict{}
	plan.Each = func(v ledgerlock.Verdict) {
		if record(v); len(named[v.Outcome]) < maxNamed {
			named[v.Outcome] = append(named[v.Outcome], v)
		}
	}
	plan.Progress = func(n ledgerlock.RolloutCounts) {
		if n.Asked < n.Objects || r.dryRun {
			bar.show("checking", n.Asked, n.Objects)
		} else {
			bar.show("committing", n.Objects-n.Unsent, n.Objects)
		}
	}
	counts, err := c.Rollout(c.ctx, plan)
	bar.clear()
	if err := finish(); err != nil { // it changes no verdict, so it must not change the exit code
		note(c.cmd, "--verdicts is incomplete, and running this again writes it anew: %v", err)
	}
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	return r.conclude(c, plan.ID, counts, named)
}

func (r *rolloutFlags) openVerdicts() (record func(ledgerlock.Verdict), finish func() error, err error) {
	if r.verdicts == "" {
		return func(ledgerlock.Verdict) {}, func() error { return nil }, nil
	}
	file, err := os.OpenFile(r.verdicts, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	buffered := bufio.NewWriterSize(file, 64<<10) // its Flush returns the first error
	lines := json.NewEncoder(buffered)
	return func(v ledgerlock.Verdict) { _ = lines.Encode(v) }, func() error { return cmp.Or(buffered.Flush(), file.Close()) }, err
}

func (r *rolloutFlags) conclude(c *conversation, id ledgerlock.ID, n ledgerlock.RolloutCounts, named map[ledgerlock.Outcome][]ledgerlock.Verdict) error {
	outcome := n.Outcome()
	text := fmt.Sprintf("%s: %s under %s, ID %s: %d committed (%d earlier), %d closed, %d reused, %d unknown (%d not sent)",
		outcome, plural(n.Objects, "object"), quote(r.prefix), id, n.Committed, n.Earlier, n.Closed, n.Reused, n.Unknown, n.Unsent)
	if r.dryRun && outcome != ledgerlock.Reused {
		text = fmt.Sprintf("dry run: %s under %s, ID %s: %d to commit, %d committed earlier, %d closed",
			plural(n.Objects, "object"), quote(r.prefix), id, n.Unknown, n.Committed, n.Closed)
	}
	err := c.print(c.cmd, struct {
		Outcome ledgerlock.Outcome `json:"outcome"`
		ID      ledgerlock.ID      `json:"id"`
		Prefix  string             `json:"prefix"`
		DryRun  bool               `json:"dry_run"`
		ledgerlock.RolloutCounts
	}{outcome, id, r.prefix, r.dryRun, n}, text)
	if err != nil {
		note(c.cmd, "%v\n%s", err, text)
	}
	for _, v := range slices.Concat(named[ledgerlock.Reused], named[ledgerlock.Closed], named[ledgerlock.Unknown]) {
		if r.dryRun && errors.Is(v.Cause, ledgerlock.ErrNoVerdict) {
			note(c.cmd, "to commit: %q", v.Object)
		} else if v.Outcome != ledgerlock.Unknown || outcome != ledgerlock.Reused {
			note(c.cmd, "%s", v)
		}
	}
	if r.verdicts == "" && max(n.Reused, n.Closed, n.Unknown) > maxNamed {
		note(c.cmd, "and more: --verdicts FILE lists every object")
	}
	switch {
	case outcome == ledgerlock.Reused:
		note(c.cmd, "a new change needs a new ID, which ledgerlock id makes")
	case r.dryRun:
		return nil
	case outcome == ledgerlock.Unknown:
		note(c.cmd, "to finish, with the same contents:\n  %s", suggest(c.cmd, "rollout", c.cmd.Flags().Args(), r.again(c.cmd)...))
	case outcome == ledgerlock.Closed:
		note(c.cmd, "the closed objects can only take this change under a new ID: name them with --objects")
	}
	return exitFor(outcome)
}

// again returns the flags that choose the same objects, at the same rate.
func (r *rolloutFlags) again(cmd *cobra.Command) []string {
	flags := givenFlags(cmd, "prefix", "id", "objects", "rate", "verdicts")
	if r.create {
		flags = append(flags, "--create")
	}
	return flags
}
