package fleetcmd

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

const (
	// maxNamed is how many objects of each outcome a rollout names, and maxNamedMoved how many that have moved.
	// --verdicts has them all.
	maxNamed      = 5
	maxNamedMoved = 100

	outcomePlanned = "planned"
)

// rolloutFlags belong to rollout, and to rollouts plan.
type rolloutFlags struct {
	*cli.ClientFlags
	objectChoice
	waveFlags
	ids                    *cli.IDFlags
	trust                  *cli.TrustFlag
	message, verdicts      string
	rate                   float64
	dryRun, planOnly, diff bool
}

func RolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout {FILE | DIR | --from DIR} --prefix P {--id ID | --id-file PATH}",
		Short: "Commit a file to every object under a prefix",
		Long: `Commit FILE (- is standard input) to every object under the prefix, under one ID, and count the verdicts.
A directory in the place of FILE is packed as a bundle, and so is each under --from whose name fits --match.
The first run stores a plan in the cluster, with the head of each object under --prefix that fits --match. It skips
deleted objects and agents' reports, and with --from the objects that hold their file already. --objects and --list
narrow only this run. Running it again with the same ID, from any machine, finishes the job and repeats nothing.
An object that has changed since the plan is left alone: the ID is closed there, and the object is listed.
So is a hotfix under --from, unless --overwrite is given: a head that another name made outside any rollout.
--select plans only the objects of the names whose labels match, and later changes of labels don't alter that.
The name is the part of an object's that follows the last slash of --prefix, unless --template says where it is.
It gives up once no object has answered for the length of --timeout.

With --waves it takes the objects in the order of their names, or of their list. After each wave it waits for the
reports of agent --report, and stops if more than --max-failed have failed in all. If no report comes for the
length of --timeout, plus twice the --confirm-within of any agent that is confirming, the silent count as failed,
or against --max-silent if that is given.
A wave can be a selector, as in --waves 'ring=canary;site=ber,ring=early;100%', where semicolons separate all waves.
It adds just the objects that it matched when the plan was made, and the rollout stops if none of them can commit.
Appliances that were off before their wave, or that a technician holds, don't count, but a wave passes only once one
of its appliances has applied the change. It waits for those that are scheduled, whatever --timeout is.
The same command carries a stopped rollout on, from any machine.
Appliances count even if --from skips their objects as unchanged: those that have failed, and those that an unfinished
rollout still awaits. A run without --waves or --watch takes those of the first run that had any, and no run waits less
long for the silent. A run with --objects or --list stores no waves, so if it has any, the next run needs its own.
A bundle or an approved change goes nowhere while fleet status marks one of its agents as older than 0.6, unless an admin
has given that name the label agent-release=0.6.

Exit codes: 0 every object committed. Otherwise the first that applies: 6 a wave did not pass,
5 the ID belongs to another plan or other contents, 4 some object has no proof yet, 3 the ID is closed on
some object, or the rollout has been aborted or reverted. 1 means that this run sent no commit.
A dry run exits 0, or 5.` + cli.RolloutFormat,
	}
	r, flags := addRolloutFlags(cmd), cmd.Flags()
	addRateFlag(cmd, &r.rate)
	flags.BoolVar(&r.dryRun, "dry-run", false, "say what would be committed, and change nothing")
	flags.StringVar(&r.verdicts, "verdicts", "", "write each object's verdict and proof to this `file`, one a line")
	cmd.MarkFlagsOneRequired("id", "id-file")
	return cmd
}

func planRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan {FILE | DIR | --from DIR} --prefix P",
		Short: "Store a rollout's plan, to review it and run it later",
		Long: `Store the plan that rollout would, and commit to none of its objects. Without --id or --id-file it mints an ID.
It prints the command that runs the plan. That leaves alone any object that changes meanwhile.
--objects and --list name the objects that --create is to make, and that command then takes only those.

Exit codes: 0 the ID has this plan, 5 it has another, 3 it has been aborted, 1 an error: run it again with the same ID.`,
	}
	addRolloutFlags(cmd).planOnly = true
	return cmd
}

func addRolloutFlags(cmd *cobra.Command) *rolloutFlags {
	r := &rolloutFlags{ClientFlags: cli.AddClientFlags(cmd), ids: cli.AddIDFlags(cmd, "the rollout's")}
	r.AddCompressFlag(cmd)
	r.addFlags(cmd)
	r.addWaveFlags(cmd)
	r.trust = cli.AddTrustFlag(cmd, "with --diff, check approvals against the roots in")
	addMessageFlag(cmd, &r.message)
	cmd.Flags().BoolVar(&r.diff, "diff", false, "in a plan or a dry run, print how each object would change")
	cmd.RunE = r.execute
	return r
}

func addMessageFlag(cmd *cobra.Command, message *string) {
	cmd.Flags().StringVar(message, "message", "", "store this `text` in the plan, for rollouts list and show")
}

func (r *rolloutFlags) execute(cmd *cobra.Command, args []string) (err error) {
	if err := cmp.Or(r.ids.Parse(cmd), r.check(cmd, args), checkRate(cmd, r.rate)); err != nil {
		return err
	}
	switch {
	case r.diff && !r.dryRun && !r.planOnly:
		return cli.UsageErrorf("--diff goes with --dry-run, or with rollouts plan")
	case r.planOnly && r.namesObjects() && !r.create:
		return cli.UsageErrorf("a plan covers all of --prefix and --match, so it takes --objects and --list only with --create")
	}
	plan := ledgerlock.Rollout{Message: r.message, Rate: r.rate, DryRun: r.dryRun, PlanOnly: r.planOnly, Patience: r.Timeout, MaxFailed: r.maxFailed, MaxSilent: r.silenceLimit(cmd), Watch: r.watch}
	if plan.Waves, err = r.parseWaves(cmd); err != nil {
		return err
	}
	if err := r.read(cmd, args, &plan); err != nil {
		return err
	}
	return r.WithClient(cmd, func(c *cli.Invocation) error {
		c.BoundMemory()
		if plan.ID, err = c.LoadID(r.ids); err == nil && plan.ID == (ledgerlock.ID{}) {
			plan.ID, err = c.NewID(c.Ctx)
		}
		if err != nil {
			return err
		}
		if err := r.checkVerdictsFile(args); err != nil {
			return err
		}
		if err := r.checkReach(c, &plan); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		c.Timer.Stop()
		return r.run(c, plan)
	})
}

func addRateFlag(cmd *cobra.Command, rate *float64) {
	cmd.Flags().Float64Var(rate, "rate", 0, "start at most this `number` of commits a second (default: no limit)")
}

func checkRate(cmd *cobra.Command, rate float64) error {
	if cmd.Flags().Changed("rate") && !(rate > 0) || math.IsInf(rate, 0) {
		return cli.UsageErrorf("--rate must be a positive number")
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
	MovedObjects  []string                   `json:"moved_objects"`
	HotfixObjects []ledgerlock.RolloutHotfix `json:"hotfix_objects"`
	WaveResult    *wavesResult               `json:"waves,omitzero"`

	named map[ledgerlock.Outcome][]ledgerlock.Verdict // This holds the first few verdicts of each outcome.
}

func (r *rolloutFlags) run(c *cli.Invocation, plan ledgerlock.Rollout) error {
	record, finish, err := r.openVerdicts()
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	bar := cli.NewProgressBar(c.Cmd)
	result := rolloutResult{
		ID: plan.ID, Prefix: r.prefix, DryRun: r.dryRun,
		MovedObjects: []string{}, HotfixObjects: []ledgerlock.RolloutHotfix{}, named: map[ledgerlock.Outcome][]ledgerlock.Verdict{},
	}
	var listed string // This is the last object that has a line of its own.
	plan.Moved = func(object string) { result.MovedObjects, listed = append(result.MovedObjects, object), object }
	plan.Hotfix = func(object, author string) {
		result.HotfixObjects, listed = append(result.HotfixObjects, ledgerlock.RolloutHotfix{Object: object, Author: author}), object
	}
	plan.Each = func(v ledgerlock.Verdict) {
		record(v)
		if len(result.named[v.Outcome]) < maxNamed && v.Object != listed {
			result.named[v.Outcome] = append(result.named[v.Outcome], v)
		}
	}
	waves := &wavesResult{FailedObjects: []ledgerlock.RolloutStatus{}}
	plan.Reported = waves.add
	var waveEnds []int
	plan.WaveEnds = func(objects []int) { waveEnds = objects }
	boundMemory := sync.OnceFunc(c.BoundWavesMemory)
	plan.Progress = func(n ledgerlock.RolloutCounts) {
		if n.Waves > 0 {
			boundMemory()
		}
		switch {
		case n.Objects+n.Unchanged == 0:
			bar.Show("planning", n.Planned, 0)
		case n.Asked < n.Objects || r.dryRun:
			bar.Show("checking", n.Asked, n.Objects)
		case n.Waiting:
			showWave(bar, n)
		default:
			bar.Show("committing", n.Objects-n.Unsent, n.Objects)
		}
	}
	diffs := newDiffPrinter(c.Cmd, c.JSON, bar)
	if r.diff {
		if diffs.approvals, err = r.trust.Checker(c.Cmd); err != nil {
			return errors.Join(err, finish())
		}
		plan.Compare = diffs.add
	}
	result.RolloutCounts, err = c.Rollout(c.Ctx, plan)
	diffs.flush()
	bar.Clear()
	if err := finish(); err != nil { // The error changes no verdict, so it must not change the exit code.
		cli.Note(c.Cmd, "--verdicts is incomplete, and running this again writes it anew: %v", err)
	}
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", r.explain(err))
	}
	switch result.Outcome = result.RolloutCounts.Outcome().String(); {
	case r.planOnly && !result.ContentsChanged && !result.Aborted:
		result.Outcome = outcomePlanned
	case result.Waves > 0 && !r.rehearses():
		result.setWaves(waves)
	}
	if len(plan.Waves) > 0 && r.rehearses() && result.Objects > 0 {
		noteWaves(c.Cmd, waveEnds)
	}
	slices.Sort(result.MovedObjects)
	slices.SortFunc(result.HotfixObjects, func(a, b ledgerlock.RolloutHotfix) int { return cmp.Compare(a.Object, b.Object) })
	r.print(c, result)
	return r.advise(c, result)
}

// rehearses reports whether the command commits to no object.
func (r *rolloutFlags) rehearses() bool { return r.dryRun || r.planOnly }

// checkVerdictsFile keeps --verdicts from replacing a file that a repeat of the command needs.
func (r *rolloutFlags) checkVerdictsFile(args []string) error {
	output, err := os.Stat(r.verdicts)
	for _, path := range append([]string{r.ids.File, r.objects, r.list.Path, r.Profile}, args...) {
		if input, missing := os.Stat(path); err == nil && missing == nil && output.Mode().IsRegular() && os.SameFile(input, output) {
			return cli.UsageErrorf("--verdicts would replace %s, which the command reads", cli.Quote(path))
		}
	}
	return nil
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

func (r *rolloutFlags) print(c *cli.Invocation, n rolloutResult) {
	text := fmt.Sprintf("%s: %s under %s, ID %s: %d committed (%d earlier), %d closed, %d reused, %d unknown (%d not sent)",
		n.Outcome, cli.Plural(n.Objects, "object"), cli.Quote(r.prefix), n.ID, n.Committed, n.Earlier, n.Closed, n.Reused, n.Unknown, n.Unsent)
	if w := n.WaveResult; w != nil {
		text += fmt.Sprintf("; wave %d of %d: %s", w.Wave, w.Of, w.reportCounts)
	}
	switch title := "dry run"; {
	case n.ContentsChanged:
		text = fmt.Sprintf("%s: ID %s belongs to another plan: %s", n.Outcome, n.ID, n.Difference)
	case r.rehearses():
		if r.planOnly {
			title = n.Outcome
		}
		text = fmt.Sprintf("%s: %s under %s, ID %s: %d to commit, %d committed earlier, %d closed, %d reused, %d to close",
			title, cli.Plural(n.Objects, "object"), cli.Quote(r.prefix), n.ID, n.Unsent, n.Committed, n.Closed, n.Reused, n.Unknown-n.Unsent-n.TooOld-n.Halted)
		if n.Halted > 0 {
			text += fmt.Sprintf(", %d on a halted shard", n.Halted)
		}
	}
	if n.Unchanged > 0 {
		text += fmt.Sprintf("; %d unchanged", n.Unchanged)
	}
	if n.TooOld > 0 {
		text += fmt.Sprintf("; the ID is too old for %d", n.TooOld)
	}
	if err := c.Print(c.Cmd, n, text); err != nil {
		cli.Note(c.Cmd, "%v\n%s", err, text)
	}
	if n.Deleted > 0 {
		cli.Note(c.Cmd, "skipping %s, which a plan with --create would make again", cli.Plural(n.Deleted, "deleted object"))
	}
	if n.NoContents > 0 {
		cli.Note(c.Cmd, "skipping %s with no file under %s", cli.Plural(n.NoContents, "object"), cli.Quote(r.from))
	}
	if n.Reports > 0 {
		cli.Note(c.Cmd, "skipping %s that agents report to", cli.Plural(n.Reports, "object"))
	}
	for _, object := range n.MovedObjects[:min(n.Moved, maxNamedMoved)] {
		cli.Note(c.Cmd, "moved: %q has changed since the plan was made, and is left alone", object)
	}
	for _, h := range n.HotfixObjects[:min(n.Hotfixes, maxNamedMoved)] {
		if h.Author == "" {
			cli.Note(c.Cmd, "hotfix: %q is left alone, since it is not known who last changed it", h.Object)
		} else {
			cli.Note(c.Cmd, "hotfix: %q was last changed by %q outside a rollout, and is left alone", h.Object, h.Author)
		}
	}
	stopped := n.Outcome == outcomeStopped // The objects that it has not reached need no mention.
	for _, v := range slices.Concat(n.named[ledgerlock.Reused], n.named[ledgerlock.Closed], n.named[ledgerlock.Unknown]) {
		if r.rehearses() && errors.Is(v.Cause, ledgerlock.ErrNoVerdict) {
			cli.Note(c.Cmd, "to commit: %q", v.Object)
		} else if v.Outcome != ledgerlock.Unknown || !n.ContentsChanged && !stopped {
			cli.Note(c.Cmd, "%s", v)
		}
	}
	switch {
	case r.verdicts != "" || stopped || n.ContentsChanged || max(n.Reused, n.Closed-n.Moved-n.Hotfixes, n.Unknown) <= maxNamed && max(n.Moved, n.Hotfixes) <= maxNamedMoved:
	case r.planOnly:
		cli.Note(c.Cmd, "and more: rollouts show --list lists every object")
	default:
		cli.Note(c.Cmd, "and more: --verdicts FILE lists every object")
	}
}

// advise says what to do next, and returns the exit code.
func (r *rolloutFlags) advise(c *cli.Invocation, n rolloutResult) error {
	flags := append(r.given(c.Cmd), "--id", n.ID.String())
	if !r.planOnly {
		flags = append(flags, cli.GivenFlags(c.Cmd, "rate", "verdicts", "waves", "max-failed", "max-silent", "watch", "timeout")...)
	}
	again := cli.Suggest(c.Cmd, "rollout", c.Cmd.Flags().Args(), append(flags, c.CompressFlag()...)...)
	if n.WaveResult != nil {
		n.WaveResult.mention(c.Cmd)
	}
	if n.TooOld > 0 {
		cli.Note(c.Cmd, "the ID is too old to commit on %s, and no run can change that: those that lack the change need a new ID", cli.Plural(n.TooOld, "object"))
	}
	if n.Reverted > 0 {
		cli.Note(c.Cmd, "the rollout has been reverted on %s, which can take the change again only under a new ID", cli.Plural(n.Reverted, "object"))
	}
	if n.Hotfixes > 0 {
		cli.Note(c.Cmd, "to keep a hotfix, copy it to its file under %s. To replace it, use a new ID and --overwrite", cli.Quote(r.from))
	}
	if n.Reused > 0 && len(n.named[ledgerlock.Reused]) == 0 {
		cli.Note(c.Cmd, "the ID has committed outside the plan on %s, which rollouts show --list calls reused", cli.Plural(n.Reused, "object"))
	}
	switch {
	case n.Outcome == outcomeStopped:
		r.adviseStopped(c, n, again)
		return exitStopped
	case n.ContentsChanged:
		cli.Note(c.Cmd, "nothing was sent, since the ID belongs to another plan: %s. A new change needs a new ID", n.Difference)
	case r.planOnly && n.Aborted:
		cli.Note(c.Cmd, "the ID has been aborted, so no run will commit")
		return cli.ExitClosed
	case r.planOnly:
		cli.Note(c.Cmd, "to run it, with the same contents:\n  %s", again)
		return nil
	case r.dryRun && n.Reused == 0:
		return nil
	case n.Unknown > n.TooOld && !r.dryRun:
		cli.Note(c.Cmd, "to finish, with the same contents:\n  %s", again)
	case n.Stopped != "":
		cli.Note(c.Cmd, "it ended before it had the last reports and heads. To wait for them:\n  %s", again)
		return cli.ExitUnknown
	case n.Aborted:
		cli.Note(c.Cmd, "the rollout has been aborted, so no run will commit: the change needs a new ID")
	case n.Closed+n.Reused > n.Hotfixes:
		cli.Note(c.Cmd, "the closed and reused objects can only take this change under a new ID: name them with --objects")
	}
	return cli.ExitFor(n.RolloutCounts.Outcome())
}
