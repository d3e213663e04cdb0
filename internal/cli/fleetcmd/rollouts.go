package fleetcmd

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// The states that a command counts, in the order in which it prints them.
var (
	rolloutStates = []ledgerlock.RolloutState{
		ledgerlock.RolloutCommitted, ledgerlock.RolloutClosed, ledgerlock.RolloutMoved, ledgerlock.RolloutPending,
		ledgerlock.RolloutReused, ledgerlock.RolloutTooOld, ledgerlock.RolloutUnknown,
	}
	revertStates = []ledgerlock.RolloutState{
		ledgerlock.RolloutReverted, ledgerlock.RolloutMoved, ledgerlock.RolloutCreated, ledgerlock.RolloutDropped,
		ledgerlock.RolloutDamaged, ledgerlock.RolloutLost, ledgerlock.RolloutClosed, ledgerlock.RolloutTooOld, ledgerlock.RolloutReused, ledgerlock.RolloutUnknown,
	}
)

// leftByRevert says why a revert has not put an object's earlier contents back.
var leftByRevert = map[ledgerlock.RolloutState]string{
	ledgerlock.RolloutMoved:   "has changed since the rollout, and is left alone",
	ledgerlock.RolloutCreated: "keeps the rollout's contents, since the rollout created it",
	ledgerlock.RolloutDropped: "keeps the rollout's contents, since the retention has dropped the earlier ones",
	ledgerlock.RolloutDamaged: "keeps the rollout's contents, since the earlier ones are damaged on every replica",
	ledgerlock.RolloutLost:    "may have had the rollout's contents before a loss, and its appliance then keeps them: commit a new version",
	ledgerlock.RolloutClosed:  "keeps the rollout's contents, since the revert's ID is closed there",
	ledgerlock.RolloutTooOld:  "keeps the rollout's contents, since the revert's ID is too old there: revert again under a new ID",
	ledgerlock.RolloutReused:  "has the revert's ID for other contents",
}

func RolloutsCommand() *cobra.Command {
	return cli.ParentCommand("rollouts", "Plan, list, show, abort or revert rollouts",
		planRolloutCommand(), listRolloutsCommand(), showRolloutCommand(), abortRolloutCommand(), revertRolloutCommand())
}

func listRolloutsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Print the latest rollouts, newest first",
		Long: `Print the ID, prefix, time, state, author and message of each of the latest rollouts.

The state is what has been recorded: planned (no run has begun), unfinished (a run is under way, was interrupted, or took
only some objects), stopped (a wave did not pass), finished, aborted, reverted or unknown.`,
		Args: cobra.MaximumNArgs(1),
	}
	f, limit := cli.AddClientFlags(cmd), cmd.Flags().Uint16("limit", 20, "print at most this `number`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			recent, err := c.RecentRollouts(c.Ctx, strings.Join(args, ""), int(*limit))
			for i := 0; err == nil && i < len(recent); i++ {
				text := fmt.Sprintf("%s  %s  %s  %s", recent[i].ID, cli.Quote(recent[i].Prefix), recent[i].Time.Format(time.RFC3339), recent[i].State)
				if reverts := recent[i].Reverts; reverts != (ledgerlock.ID{}) {
					text += fmt.Sprint("  reverts ", reverts)
				}
				if author := recent[i].Author; author != "" {
					text += "  by " + cli.Quote(author)
				}
				if message := recent[i].Message; message != "" {
					text += fmt.Sprintf("  %q", message)
				}
				err = c.PrintItem(recent[i], text)
			}
			return err
		})
	}
	return cmd
}

func showRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show ID",
		Short: "Count a rollout's objects, and the appliances that have applied it",
		Long: `Count the objects where the rollout has committed, where its ID is closed, that have moved (another change
came first), and that are pending. It changes nothing.

Each appliance of a committed object is applied, failed, held or silent, by what agent --report has said about its version,
or off if a run in waves has recorded that it was off before the change.
Reports are found under any name that this profile may read. --list prints each object, and why it failed.
The counts are followed by each run's author and waves, which may differ from the plan's, and by any hotfixes.` + cli.ShowFormat,
	}
	r := addReportFlags(cmd, rolloutStates)
	r.countsReports = true
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return r.run(args[0], func(c *cli.Invocation, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error) {
			return c.ShowRollout(c.Ctx, q)
		})
	}
	return cmd
}

func abortRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abort ID",
		Short: "Close a rollout's ID wherever it has not committed",
		Long: `Close the ID on every object of the plan where it has not committed, so that no run of the rollout ever does.
An ID that has no plan yet can't get one afterwards.

Exit codes: 0 the ID can commit nowhere else, 4 some object has no proof yet: run it again, 3 a run may still commit,
since the plan is lost and some shard can't ban the ID.`,
	}
	r := addReportFlags(cmd, rolloutStates)
	var openPrefix bool
	cli.AddOpenPrefixFlag(cmd, &openPrefix)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return r.run(args[0], func(c *cli.Invocation, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error) {
			if !openPrefix {
				if err := c.CheckQueryReach(q); err != nil {
					return ledgerlock.RolloutReport{}, err
				}
			}
			return c.AbortRollout(c.Ctx, q)
		})
	}
	return cmd
}

func revertRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert ID {--id NEW | --id-file PATH}",
		Short: "Abort a rollout, and put back each object's own earlier contents",
		Long: `Abort the rollout. Then commit each object's own contents from before it, under the ID NEW, wherever the rollout's
version is still the head. Running it again with the same IDs, from any machine, finishes the job and repeats nothing.

Exit codes: 0 the change has been undone everywhere. Otherwise the first that applies: 5 NEW belongs to other
contents, 4 some object has no proof yet, 3 some object or appliance may still hold the change, and is named, or the plan is lost.` + cli.RevertFormat,
	}
	r := addReportFlags(cmd, revertStates)
	r.NoIntents = true // A rollout that has been suspended may hold the state directory's lock.
	r.AddCompressFlag(cmd)
	var rate float64
	addRateFlag(cmd, &rate)
	var openPrefix bool
	cli.AddOpenPrefixFlag(cmd, &openPrefix)
	var message string
	addMessageFlag(cmd, &message)
	r.revertIDs = cli.AddIDFlags(cmd, "the revert's own")
	cmd.MarkFlagsOneRequired("id", "id-file")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := cmp.Or(r.revertIDs.Parse(cmd), checkRate(cmd, rate)); err != nil {
			return err
		}
		return r.run(args[0], func(c *cli.Invocation, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error) {
			if !openPrefix {
				if err := c.CheckQueryReach(q); err != nil {
					return ledgerlock.RolloutReport{}, err
				}
			}
			q.Message = message
			return c.RevertRollout(c.Ctx, q, r.revertIDs.ID, rate)
		})
	}
	return cmd
}

// reportFlags belong to a command that reports the states of a rollout's objects.
type reportFlags struct {
	*cli.ClientFlags
	cmd           *cobra.Command
	states        []ledgerlock.RolloutState
	prefix        string
	list          bool
	countsReports bool
	appliances    fleet.ReportCounts
	mayHoldChange int          // This counts the objects that have moved on, and may still hold a change that is being reverted.
	anyReport     bool         // Something is known of the agent of some object.
	revertIDs     *cli.IDFlags // This is nil unless the command is a revert.
}

func addReportFlags(cmd *cobra.Command, states []ledgerlock.RolloutState) *reportFlags {
	r := &reportFlags{ClientFlags: cli.AddClientFlags(cmd), cmd: cmd, states: states}
	cmd.Flags().StringVar(&r.prefix, "prefix", "", "only the objects whose names start with this `text` (default: all of the rollout)")
	cmd.Flags().BoolVar(&r.list, "list", false, "print each object with its state, before the counts")
	cmd.Args = cli.Arguments("ID")
	return r
}

func (r *reportFlags) reverts() bool { return r.revertIDs != nil }

func (r *reportFlags) run(idText string, call func(*cli.Invocation, ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error)) error {
	id, err := cli.ParseID(idText)
	if err = cmp.Or(err, cli.RefuseEmpty(r.cmd, "prefix")); err != nil {
		return err
	}
	return r.WithClient(r.cmd, func(c *cli.Invocation) error {
		if c.BoundMemory(); r.reverts() {
			if own, err := c.LoadID(r.revertIDs); err != nil {
				return err
			} else if own == id {
				return cli.UsageErrorf("a revert needs an ID of its own, which ledgerlock id makes")
			}
		}
		c.Timer.Stop()
		out := bufio.NewWriterSize(r.cmd.OutOrStdout(), 64<<10) // Its Flush returns the first error.
		r.cmd.SetOut(out)
		defer r.cmd.SetOut(nil)
		bar, counts, objects := cli.NewProgressBar(r.cmd), map[ledgerlock.RolloutState]int{}, 0
		report, err := call(c, ledgerlock.RolloutQuery{ID: id, Prefix: r.prefix, Patience: r.Timeout, Progress: bar.Show, Each: func(o ledgerlock.RolloutStatus) {
			objects++
			r.take(o, counts, bar)
		}})
		bar.Clear()
		switch {
		case errors.Is(err, ledgerlock.ErrIDInUse):
			cli.Note(r.cmd, "%v", err)
			return cli.ExitReused
		case err != nil && objects == 0 && !errors.Is(err, ledgerlock.ErrPartial):
			return err
		case err != nil:
			cli.Note(r.cmd, "%v", err)
		case objects == 0 && report.Prefix == "" && !r.reverts():
			cli.Note(r.cmd, "no rollout had this ID. It is closed now, so none can begin with it")
		}
		if report.NoPlan && counts[ledgerlock.RolloutPending] > 0 {
			cli.Note(r.cmd, "the rollout has lost its plan, or never had one, so no new run will commit to the pending objects, and some may have changed since it began")
		}
		if counts[ledgerlock.RolloutUncompared] > 0 {
			cli.Note(r.cmd, "uncompared: the ID has committed there, but perhaps with other contents than the rollout's. Those are gone, or this is an operator's profile")
		}
		if report.Unstored {
			cli.Note(r.cmd, "the cluster could not store a plan for this revert, so rollouts list lacks it, and a command about it needs --prefix")
		}
		if len(report.Others) > 0 {
			cli.Note(r.cmd, "left alone: %s on which the ID has committed other contents than this rollout's, such as %q", cli.Plural(len(report.Others), "object"), report.Others[0])
		}
		if r.countsReports && counts[ledgerlock.RolloutSilent] > 0 && !r.anyReport {
			cli.Note(r.cmd, "%s", noReports)
		}
		if r.mayHoldChange > 0 {
			cli.Note(r.cmd, "%s may still hold the change, under a later version: roll the right contents out to each", cli.Plural(r.mayHoldChange, "object"))
		}
		r.mentionUnrecovered(report.Unrecovered)
		r.printSummary(id, report, objects, counts)
		if err := out.Flush(); err != nil {
			cli.Note(r.cmd, "%v", err) // The error changes no verdict, so it must not change the exit code.
		}
		return r.exit(counts, err)
	})
}

// take counts one object, and prints it if need be.
func (r *reportFlags) take(o ledgerlock.RolloutStatus, counts map[ledgerlock.RolloutState]int, bar *cli.ProgressBar) {
	counts[o.State]++
	r.appliances = r.appliances.Plus(o.Appliances)
	if o.MayHoldChange {
		r.mayHoldChange++
	}
	r.anyReport = r.anyReport || o.Report != "" && (o.Report != ledgerlock.RolloutSilent || o.Silence != "")
	if counts[o.Report]++; counts[o.State] <= maxNamedMoved+1 {
		bar.Clear()
	}
	if r.mention(o, counts[o.State]); r.list {
		_ = r.Print(r.cmd, o, statusLine(o))
	} else if o.Report == ledgerlock.RolloutFailed && counts[o.Report] <= maxNamed {
		cli.Note(r.cmd, "%s", failure(o))
	}
}

// mention names the first few objects of each state that needs attention.
func (r *reportFlags) mention(o ledgerlock.RolloutStatus, nth int) {
	why, left := leftByRevert[o.State]
	if o.MayHoldChange {
		why += ", though it may still hold the change"
	}
	switch {
	case o.State == ledgerlock.RolloutUnknown && nth <= maxNamed:
		cli.Note(r.cmd, "unknown: %q: %v", o.Object, o.Cause)
	case !left || !r.reverts() || r.list:
	case nth <= maxNamedMoved:
		cli.Note(r.cmd, "%s: %q %s", o.State, o.Object, why)
	case nth == maxNamedMoved+1:
		cli.Note(r.cmd, "and more: --list prints every object")
	}
}

// mentionUnrecovered counts and names the objects on which a change that has been reverted may still be in effect.
func (r *reportFlags) mentionUnrecovered(objects []ledgerlock.RolloutStatus) {
	r.mayHoldChange += len(objects)
	for _, o := range objects[:min(len(objects), maxNamedMoved)] {
		switch {
		case o.ChangedBy != ledgerlock.ID{}:
			cli.Note(r.cmd, "%s: %q keeps the change of rollout %s, which this rollout carried on: revert that too, or roll the right contents out", o.State, o.Object, o.ChangedBy)
		case o.Report == ledgerlock.RolloutFailed:
			cli.Note(r.cmd, "failed: an appliance of %q rejects the earlier contents: %q", o.Object, o.Error)
		case o.Report == ledgerlock.RolloutHeld:
			cli.Note(r.cmd, "held: an appliance of %q keeps the change until a technician releases it", o.Object)
		default:
			cli.Note(r.cmd, "silent: an appliance of %q has never applied the earlier contents, and has yet to report on them", o.Object)
		}
	}
	if len(objects) > 0 {
		cli.Note(r.cmd, "the appliances of %s may still run the change: roll out contents that they take, or run this again once they have recovered", cli.Plural(len(objects), "object"))
	}
}

func statusLine(o ledgerlock.RolloutStatus) string {
	line := strings.TrimSpace(fmt.Sprintf("%s %s %s", o.State, cli.Quote(o.Object), o.Report))
	if o.Error != "" {
		line += fmt.Sprintf(" %q", o.Error)
	}
	return line + remark(o)
}

func (r *reportFlags) printSummary(id ledgerlock.ID, report ledgerlock.RolloutReport, objects int, counts map[ledgerlock.RolloutState]int) {
	summary := map[string]any{"id": id, "prefix": report.Prefix, "aborted": report.Aborted, "no_plan": report.NoPlan, "objects": objects}
	var parts []string
	states := r.states
	if counts[ledgerlock.RolloutUncompared] > 0 {
		if states = append(slices.Clone(states), ledgerlock.RolloutUncompared); counts[states[0]] == 0 { // Nothing is known of how many have committed.
			states = slices.Concat(states[len(states)-1:], states[1:len(states)-1])
		}
	}
	for i, state := range states {
		if summary[string(state)] = counts[state]; i < 4 || counts[state] > 0 { // The states after the fourth are rare.
			parts = append(parts, fmt.Sprintf("%d %s", counts[state], strings.ReplaceAll(string(state), "_", " ")))
		}
	}
	if r.countsReports {
		n := reportCounts(r.appliances)
		maps.Copy(summary, map[string]any{
			"applied": n.Applied, "failed": n.Failed, "rolled_back": n.RolledBack, "silent": n.Silent, "off": n.Off, "held": n.Held, "scheduled": n.Scheduled,
		})
		parts[len(parts)-1] += fmt.Sprintf("; of the %s, %s", states[0], n.String())
	}
	title := fmt.Sprint("rollout ", id)
	if r.reverts() {
		summary["id"], summary["reverts"], summary["may_hold_change"] = r.revertIDs.ID, id, r.mayHoldChange
		title = fmt.Sprintf("revert %s of %s", r.revertIDs.ID, title)
	} else if report.Aborted {
		title += " (aborted)"
	}
	text := fmt.Sprintf("%s: %s under %s: %s", title, cli.Plural(objects, "object"), cli.Quote(report.Prefix), strings.Join(parts, ", "))
	if report.Author != "" {
		summary["author"], summary["message"] = report.Author, report.Message
		if summary["match"] = report.Match; report.Match != "" {
			text += "; --match " + cli.Quote(report.Match)
		}
		if report.Select != "" {
			summary["select"] = report.Select
			text += fmt.Sprintf("; --select %q", report.Select)
		}
		if len(report.Waves) > 0 {
			terms := fleet.Terms{Waves: report.Waves, MaxFailed: report.MaxFailed, MaxSilent: report.MaxSilent, Watch: report.Watch, Timeout: report.Timeout}
			addTerms(summary, terms)
			text += fmt.Sprint("; ", terms)
		}
		if report.Overwrite {
			summary["overwrite"] = true
			text += "; --overwrite"
		}
		if text += "; planned by " + cli.Quote(report.Author); report.Message != "" {
			text += fmt.Sprintf(": %q", report.Message)
		}
	}
	runs := []map[string]any{}
	for _, run := range report.Runs {
		runs = append(runs, addTerms(map[string]any{"author": run.Author, "began": run.Began, "objects": run.Objects}, run.Terms))
		text += fmt.Sprintf("\nrun by %s at %s, on %s: %s", cli.Quote(run.Author), run.Began.Format(time.RFC3339), cli.Plural(run.Objects, "object"), run.Terms)
	}
	if len(report.Hotfixes) > 0 {
		summary["hotfix_objects"] = report.Hotfixes
	}
	for i, h := range report.Hotfixes {
		if i == maxNamedMoved && !r.list {
			text += fmt.Sprintf("\nand %d more, which --list names", len(report.Hotfixes)-i)
			break
		}
		author := "an unknown name"
		if h.Author != "" {
			author = cli.Quote(h.Author)
		}
		text += fmt.Sprintf("\nhotfix by %s, left alone: %s", author, cli.Quote(h.Object))
	}
	if len(report.Unchanged) > 0 {
		summary["unchanged_objects"] = report.Unchanged
	}
	for i, o := range report.Unchanged {
		if i == maxNamedMoved && !r.list {
			text += fmt.Sprintf("\nand %d more, which --list names", len(report.Unchanged)-i)
			break
		}
		text += "\n" + statusLine(o)
	}
	if len(report.Unrecovered) > 0 {
		summary["unrecovered_objects"] = report.Unrecovered
	}
	if r.countsReports {
		summary["runs"] = runs
	}
	_ = r.Print(r.cmd, summary, text)
}

func addTerms(fields map[string]any, t fleet.Terms) map[string]any {
	if len(t.Waves) > 0 {
		fields["waves"], fields["max_failed"] = fleet.FormatWaves(t.Waves), t.MaxFailed
	}
	if t.MaxSilent != nil {
		fields["max_silent"] = *t.MaxSilent
	}
	if t.Watch > 0 {
		fields["watch_seconds"] = t.Watch.Seconds()
	}
	if t.Timeout > 0 {
		fields["timeout_seconds"] = t.Timeout.Seconds()
	}
	return fields
}

func (r *reportFlags) exit(counts map[ledgerlock.RolloutState]int, err error) error {
	has := func(states ...ledgerlock.RolloutState) bool {
		return slices.ContainsFunc(states, func(s ledgerlock.RolloutState) bool { return counts[s] > 0 })
	}
	partial := errors.Is(err, ledgerlock.ErrPartial)
	unfinished := has(ledgerlock.RolloutUnknown) || err != nil && !partial
	if unfinished {
		cli.Note(r.cmd, "to finish, run the same command again")
	}
	switch {
	case r.reverts() && has(ledgerlock.RolloutReused):
		return cli.ExitReused
	case unfinished:
		return cli.ExitUnknown
	case partial, r.mayHoldChange > 0, r.reverts() && has(ledgerlock.RolloutCreated, ledgerlock.RolloutDropped, ledgerlock.RolloutDamaged, ledgerlock.RolloutLost, ledgerlock.RolloutClosed, ledgerlock.RolloutTooOld):
		return cli.ExitClosed
	}
	return nil
}
