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

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

const (
	// maxNamed is how many objects of each outcome a rollout names, and maxNamedMoved how many that have moved.
	// --verdicts has them all.
	maxNamed      = 5
	maxNamedMoved = 100
)

type rolloutFlags struct {
	objectChoice
	waveFlags
	id, verdicts string
	rate         float64
	dryRun       bool
}

func rolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout {FILE | --from DIR} --prefix P --id ID",
		Short: "Commit a file to every object under a prefix",
		Long: `Commit FILE (- is standard input) to every object under the prefix, under one ID, and count the verdicts.
Running it again with the same ID, from any machine, finishes the job and repeats nothing. An object that has
changed since the first run began is left alone: the ID is closed there, and the object is listed.
It gives up once no object has answered for the length of --timeout. It passes by deleted objects, and agents' reports.

With --waves it takes the objects in the order of their names, or of --objects. After each wave it waits for the
reports of agent --report, and stops if more than --max-failed have failed in all. If no report comes for the
length of --timeout, the silent count as failed. The same command carries a stopped rollout on, from any machine.
Once one run has had --waves, a run without them is refused.

Exit codes: 0 every object committed. Otherwise the first that applies: 6 it stopped for failed or silent
appliances, 5 the ID belongs to other contents, 4 some object has no proof yet, 3 the ID is closed on some object.
1 means that this run sent no commit. A dry run exits 0, or 5.`,
	}
	f, r, flags := addClientFlags(cmd), new(rolloutFlags), cmd.Flags()
	r.addFlags(cmd)
	r.addWaveFlags(cmd)
	flags.StringVar(&r.id, "id", "", "the change's `ID`, from ledgerlock id")
	addRateFlag(cmd, &r.rate)
	flags.BoolVar(&r.dryRun, "dry-run", false, "say what would be committed, and change nothing")
	flags.StringVar(&r.verdicts, "verdicts", "", "write each object's verdict and proof to this `file`, one a line")
	cobra.CheckErr(cmd.MarkFlagRequired("id"))
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if flags.Changed("from") {
			return arguments()(cmd, args)
		}
		return arguments("FILE")(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := parseID(r.id)
		if err = cmp.Or(err, r.check(cmd, args), checkRate(cmd, r.rate)); err != nil {
			return err
		}
		plan := ledgerlock.Rollout{ID: id, Prefix: r.prefix, Match: r.match, Rate: r.rate, DryRun: r.dryRun, Patience: f.timeout}
		plan.IncludeReports, plan.IncludeDeleted, plan.MaxFailed = r.objects != "", r.create, r.maxFailed
		if plan.Waves, err = r.parseWaves(cmd); err != nil {
			return err
		}
		if r.from != "" {
			plan.ContentsOf = r.contentsOf(cmd)
		} else if plan.Contents, err = r.contents.read(cmd, args[0]); err != nil {
			return err
		}
		list, err := r.readList(cmd)
		if err != nil {
			return err
		}
		return f.withClient(cmd, func(c *invocation) error {
			if plan.Objects, err = r.choose(c, list); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			return r.run(c, plan)
		})
	}
	return cmd
}

func addRateFlag(cmd *cobra.Command, rate *float64) {
	cmd.Flags().Float64Var(rate, "rate", 0, "start at most this `number` of commits a second (default: no limit)")
}

func checkRate(cmd *cobra.Command, rate float64) error {
	if cmd.Flags().Changed("rate") && !(rate > 0) || math.IsInf(rate, 0) {
		return usageErrorf("--rate must be a positive number")
	}
	return nil
}

// rolloutResult is what a run prints.
type rolloutResult struct {
	Outcome string        `json:"outcome"`
	ID      ledgerlock.ID `json:"id"`
	Prefix  string        `json:"prefix"`
	DryRun  bool          `json:"dry_run"`
	ledgerlock.RolloutCounts
	MovedObjects []string     `json:"moved_objects"`
	Waves        *wavesResult `json:"waves,omitzero"`

	named map[ledgerlock.Outcome][]ledgerlock.Verdict // This holds the first few verdicts of each outcome.
}

func (r *rolloutFlags) run(c *invocation, plan ledgerlock.Rollout) error {
	record, finish, err := r.openVerdicts()
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	bar := newProgressBar(c.cmd)
	result := rolloutResult{ID: plan.ID, Prefix: r.prefix, DryRun: r.dryRun, MovedObjects: []string{}, named: map[ledgerlock.Outcome][]ledgerlock.Verdict{}}
	plan.Moved = func(object string) { result.MovedObjects = append(result.MovedObjects, object) }
	plan.Each = func(v ledgerlock.Verdict) {
		record(v)
		if moved := len(result.MovedObjects); len(result.named[v.Outcome]) < maxNamed && (moved == 0 || result.MovedObjects[moved-1] != v.Object) {
			result.named[v.Outcome] = append(result.named[v.Outcome], v)
		}
	}
	waves := &wavesResult{Of: len(plan.Waves), FailedObjects: []ledgerlock.RolloutStatus{}}
	plan.Reported = waves.add
	plan.Progress = func(n ledgerlock.RolloutCounts) {
		switch {
		case n.Asked < n.Objects || r.dryRun:
			bar.show("checking", n.Asked, n.Objects)
		case n.Waiting:
			bar.show(fmt.Sprintf("wave %d of %d: waiting for reports", n.Wave, waves.Of), n.Applied+n.Failed, n.Applied+n.Failed+n.Silent)
		default:
			bar.show("committing", n.Objects-n.Unsent, n.Objects)
		}
	}
	result.RolloutCounts, err = c.Rollout(c.ctx, plan)
	bar.clear()
	if err := finish(); err != nil { // The error changes no verdict, so it must not change the exit code.
		note(c.cmd, "--verdicts is incomplete, and running this again writes it anew: %v", err)
	}
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	if result.Outcome = result.RolloutCounts.Outcome().String(); waves.Of > 0 && !r.dryRun {
		result.setWaves(waves)
	} else if waves.Of > 0 {
		noteWaves(c.cmd, plan.Waves, result.Objects)
	}
	slices.Sort(result.MovedObjects)
	r.print(c, result)
	return r.advise(c, result)
}

func (r *rolloutFlags) openVerdicts() (record func(ledgerlock.Verdict), finish func() error, err error) {
	if r.verdicts == "" {
		return func(ledgerlock.Verdict) {}, func() error { return nil }, nil
	}
	file, err := os.OpenFile(r.verdicts, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	buffered := bufio.NewWriterSize(file, 64<<10) // Its Flush returns the first error.
	lines := json.NewEncoder(buffered)
	return func(v ledgerlock.Verdict) { _ = lines.Encode(v) }, func() error { return cmp.Or(buffered.Flush(), file.Close()) }, err
}

func (r *rolloutFlags) print(c *invocation, n rolloutResult) {
	text := fmt.Sprintf("%s: %s under %s, ID %s: %d committed (%d earlier), %d closed, %d reused, %d unknown (%d not sent)",
		n.Outcome, plural(n.Objects, "object"), quote(r.prefix), n.ID, n.Committed, n.Earlier, n.Closed, n.Reused, n.Unknown, n.Unsent)
	if w := n.Waves; w != nil {
		text += fmt.Sprintf("; wave %d of %d: %d applied, %d failed, %d silent", w.Wave, w.Of, w.Applied, w.Failed, w.Silent)
	}
	if r.dryRun && !n.ContentsChanged {
		text = fmt.Sprintf("dry run: %s under %s, ID %s: %d to commit, %d committed earlier, %d closed, %d reused, %d to close",
			plural(n.Objects, "object"), quote(r.prefix), n.ID, n.Unsent, n.Committed, n.Closed, n.Reused, n.Unknown-n.Unsent-n.TooOld-n.Halted)
		if n.Halted > 0 {
			text += fmt.Sprintf(", %d on a halted shard", n.Halted)
		}
	}
	if n.TooOld > 0 {
		text += fmt.Sprintf("; the ID is too old for %d", n.TooOld)
	}
	if err := c.print(c.cmd, n, text); err != nil {
		note(c.cmd, "%v\n%s", err, text)
	}
	if n.Deleted > 0 {
		note(c.cmd, "skipping %s, which --create would make again", plural(n.Deleted, "deleted object"))
	}
	if n.Reports > 0 {
		note(c.cmd, "skipping %s that agents report to", plural(n.Reports, "object"))
	}
	for _, object := range n.MovedObjects[:min(n.Moved, maxNamedMoved)] {
		note(c.cmd, "moved: %q has changed since the rollout began, and is left alone", object)
	}
	stopped := n.Outcome == outcomeStopped // The objects that it has not reached need no mention.
	for _, v := range slices.Concat(n.named[ledgerlock.Reused], n.named[ledgerlock.Closed], n.named[ledgerlock.Unknown]) {
		if r.dryRun && errors.Is(v.Cause, ledgerlock.ErrNoVerdict) {
			note(c.cmd, "to commit: %q", v.Object)
		} else if v.Outcome != ledgerlock.Unknown || !n.ContentsChanged && !stopped {
			note(c.cmd, "%s", v)
		}
	}
	if r.verdicts == "" && !stopped && (max(n.Reused, n.Closed-n.Moved, n.Unknown) > maxNamed || n.Moved > maxNamedMoved) {
		note(c.cmd, "and more: --verdicts FILE lists every object")
	}
}

// advise says what to do next, and returns the exit code.
func (r *rolloutFlags) advise(c *invocation, n rolloutResult) error {
	again := suggest(c.cmd, "rollout", c.cmd.Flags().Args(), slices.Concat(r.given(c.cmd), givenFlags(c.cmd, "id", "rate", "verdicts", "waves", "max-failed"))...)
	if n.Waves != nil {
		n.Waves.mention(c.cmd)
	}
	if n.TooOld > 0 {
		note(c.cmd, "the ID is too old to commit on %s, and no run can change that: those that lack the change need a new ID", plural(n.TooOld, "object"))
	}
	switch {
	case n.Outcome == outcomeStopped:
		r.adviseStopped(c, n, again)
		return exitStopped
	case n.ContentsChanged:
		note(c.cmd, "the ID belongs to a rollout of other contents, so nothing was sent: a new change needs a new ID, which ledgerlock id makes")
	case r.dryRun && n.Reused == 0:
		return nil
	case n.Unknown > n.TooOld && !r.dryRun:
		note(c.cmd, "to finish, with the same contents:\n  %s", again)
	case n.Stopped != "":
		note(c.cmd, "it ended before the last reports were in. To wait for them:\n  %s", again)
		return exitUnknown
	case n.Closed+n.Reused > 0:
		note(c.cmd, "the closed and reused objects can only take this change under a new ID: name them with --objects")
	}
	return exitFor(n.RolloutCounts.Outcome())
}
