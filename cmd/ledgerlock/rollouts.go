package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
)

// The states that a command counts, in the order in which it prints them.
var (
	rolloutStates = []ledgerlock.RolloutState{
		ledgerlock.RolloutCommitted, ledgerlock.RolloutClosed, ledgerlock.RolloutMoved, ledgerlock.RolloutPending,
		ledgerlock.RolloutReused, ledgerlock.RolloutTooOld, ledgerlock.RolloutUnknown,
	}
	revertStates = []ledgerlock.RolloutState{
		ledgerlock.RolloutReverted, ledgerlock.RolloutMoved, ledgerlock.RolloutCreated, ledgerlock.RolloutDropped,
		ledgerlock.RolloutDamaged, ledgerlock.RolloutClosed, ledgerlock.RolloutReused, ledgerlock.RolloutUnknown,
	}
)

// leftByRevert says why a revert has not put an object's earlier contents back.
var leftByRevert = map[ledgerlock.RolloutState]string{
	ledgerlock.RolloutMoved:   "has changed since the rollout, and is left alone",
	ledgerlock.RolloutCreated: "keeps the rollout's contents, since it has no earlier version",
	ledgerlock.RolloutDropped: "keeps the rollout's contents, since the retention has dropped the earlier ones",
	ledgerlock.RolloutDamaged: "keeps the rollout's contents, since the earlier ones are damaged on every replica",
	ledgerlock.RolloutClosed:  "keeps the rollout's contents, since the revert's ID is closed there",
	ledgerlock.RolloutReused:  "has the revert's ID for other contents",
}

func rolloutsCommand() *cobra.Command {
	return parentCommand("rollouts", "List, show, abort or revert rollouts", listRolloutsCommand(), showRolloutCommand(), abortRolloutCommand(), revertRolloutCommand())
}

func listRolloutsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [PREFIX]", Short: "Print the IDs and prefixes of the latest rollouts, newest first", Args: cobra.MaximumNArgs(1)}
	f, limit := addClientFlags(cmd), cmd.Flags().Uint16("limit", 20, "print at most this `number`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.withClient(cmd, func(c *invocation) error {
			recent, err := c.RecentRollouts(c.ctx, strings.Join(args, ""), int(*limit))
			for i := 0; err == nil && i < len(recent); i++ {
				text := fmt.Sprintf("%s  %s", recent[i].ID, quote(recent[i].Prefix))
				if reverts := recent[i].Reverts; reverts != (ledgerlock.ID{}) {
					text += fmt.Sprint("  reverts ", reverts)
				}
				err = c.list(recent[i], text)
			}
			return err
		})
	}
	return cmd
}

func showRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show ID --prefix P",
		Short: "Count a rollout's objects, and the appliances that have applied it",
		Long: `Count the objects where the rollout has committed, where its ID is closed, that have moved (another change
came first), and that are pending. It changes nothing.

Each committed object is also applied, failed or silent, by what agent --report has said about its version.
Reports are found under any name that this profile may read. --list prints each object, and why it failed.`,
	}
	r := addReportFlags(cmd, rolloutStates)
	r.countsReports = true
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return r.run(args[0], func(c *invocation, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error) {
			return c.ShowRollout(c.ctx, q)
		})
	}
	return cmd
}

func abortRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abort ID --prefix P",
		Short: "Close a rollout's ID wherever it has not committed",
		Long: `Close the ID on every object under the prefix where it has not committed, so that no run of the rollout ever does.

Exit codes: 0 the ID can commit nowhere else, 4 some object has no proof yet: run it again, 3 the profile may write
only parts of the prefix, and the rollout may go on in the rest.`,
	}
	r := addReportFlags(cmd, rolloutStates)
	var openPrefix bool
	addOpenPrefixFlag(cmd, &openPrefix)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return r.run(args[0], func(c *invocation, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error) {
			if !openPrefix {
				if err := c.checkAbortReach(q); err != nil {
					return ledgerlock.RolloutReport{}, err
				}
			}
			return c.AbortRollout(c.ctx, q)
		})
	}
	return cmd
}

func revertRolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revert ID --prefix P --id NEW",
		Short: "Abort a rollout, and put back each object's own earlier contents",
		Long: `Abort the rollout. Then commit each object's own contents from before it, under the ID NEW, wherever the rollout's
version is still the head. Running it again with the same IDs, from any machine, finishes the job and repeats nothing.

Exit codes: 0 the rollout's version is the head nowhere. Otherwise the first that applies: 5 NEW belongs to other
contents, 4 some object has no proof yet, 3 some object could not be put back, and is named, or the profile may
write only parts of the prefix.`,
	}
	r := addReportFlags(cmd, revertStates)
	var rate float64
	addRateFlag(cmd, &rate)
	var openPrefix bool
	addOpenPrefixFlag(cmd, &openPrefix)
	newID := cmd.Flags().String("id", "", "the revert's own `ID`, from ledgerlock id")
	cobra.CheckErr(cmd.MarkFlagRequired("id"))
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		r.revertID, err = parseID(*newID)
		if err = cmp.Or(err, checkRate(cmd, rate)); err != nil {
			return err
		}
		return r.run(args[0], func(c *invocation, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error) {
			if !openPrefix {
				if err := c.checkRevertReach(q.Prefix); err != nil {
					return ledgerlock.RolloutReport{}, err
				}
			}
			return c.RevertRollout(c.ctx, q, r.revertID, rate)
		})
	}
	return cmd
}

// reportFlags belong to a command that reports the states of a rollout's objects.
type reportFlags struct {
	*clientFlags
	cmd           *cobra.Command
	states        []ledgerlock.RolloutState
	prefix        string
	list          bool
	countsReports bool
	revertID      ledgerlock.ID // This is zero unless the command is a revert.
}

func addReportFlags(cmd *cobra.Command, states []ledgerlock.RolloutState) *reportFlags {
	r := &reportFlags{clientFlags: addClientFlags(cmd), cmd: cmd, states: states}
	addPrefixFlag(cmd, &r.prefix)
	cmd.Flags().BoolVar(&r.list, "list", false, "print each object with its state, before the counts")
	cmd.Args = arguments("ID")
	return r
}

func (r *reportFlags) reverts() bool { return r.revertID != ledgerlock.ID{} }

func (r *reportFlags) run(idText string, call func(*invocation, ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error)) error {
	id, err := parseID(idText)
	if err = cmp.Or(err, checkPrefix(r.prefix)); err != nil {
		return err
	}
	if id == r.revertID {
		return usageErrorf("a revert needs an ID of its own, which ledgerlock id makes")
	}
	return r.withClient(r.cmd, func(c *invocation) error {
		c.timer.Stop()
		bar := newProgressBar(r.cmd)
		report, err := call(c, ledgerlock.RolloutQuery{ID: id, Prefix: r.prefix, Patience: r.timeout, Progress: bar.show})
		bar.clear()
		switch {
		case errors.Is(err, ledgerlock.ErrIDInUse):
			note(r.cmd, "%v", err)
			return exitReused
		case err != nil && len(report.Objects) == 0 && !errors.Is(err, ledgerlock.ErrPartial):
			return err
		case err != nil:
			note(r.cmd, "%v", err)
		}
		counts := map[ledgerlock.RolloutState]int{}
		for _, o := range report.Objects {
			counts[o.State]++
			r.mention(o, counts[o.State])
			if counts[o.Report]++; o.Report == ledgerlock.RolloutFailed && counts[o.Report] <= maxNamed && !r.list {
				note(r.cmd, "%s", failure(o))
			}
		}
		if len(report.Others) > 0 {
			note(r.cmd, "left alone: %s on which the ID has committed other contents than this rollout's, such as %q", plural(len(report.Others), "object"), report.Others[0])
		}
		if r.countsReports && counts[ledgerlock.RolloutSilent] > 0 && counts[ledgerlock.RolloutApplied]+counts[ledgerlock.RolloutFailed] == 0 {
			note(r.cmd, "%s", noReports)
		}
		if err := r.printReport(id, report, counts); err != nil {
			note(r.cmd, "%v", err) // The error changes no verdict, so it must not change the exit code.
		}
		return r.exit(counts, err)
	})
}

// mention names the first few objects of each state that needs attention.
func (r *reportFlags) mention(o ledgerlock.RolloutStatus, nth int) {
	why, left := leftByRevert[o.State]
	switch {
	case o.State == ledgerlock.RolloutUnknown && nth <= maxNamed:
		note(r.cmd, "unknown: %q: %v", o.Object, o.Cause)
	case !left || !r.reverts() || r.list:
	case nth <= maxNamedMoved:
		note(r.cmd, "%s: %q %s", o.State, o.Object, why)
	case nth == maxNamedMoved+1:
		note(r.cmd, "and more: --list prints every object")
	}
}

func statusLine(o ledgerlock.RolloutStatus) string {
	line := strings.TrimSpace(fmt.Sprintf("%s %s %s", o.State, quote(o.Object), o.Report))
	if o.Error != "" {
		line += fmt.Sprintf(" %q", o.Error)
	}
	return line
}

func (r *reportFlags) printReport(id ledgerlock.ID, report ledgerlock.RolloutReport, counts map[ledgerlock.RolloutState]int) error {
	out := bufio.NewWriterSize(r.cmd.OutOrStdout(), 64<<10) // Its Flush returns the first error.
	r.cmd.SetOut(out)
	for i := 0; r.list && i < len(report.Objects); i++ {
		o := report.Objects[i]
		_ = r.print(r.cmd, o, statusLine(o))
	}
	summary := map[string]any{"id": id, "prefix": r.prefix, "aborted": report.Aborted, "objects": len(report.Objects)}
	var parts []string
	for i, state := range r.states {
		if summary[string(state)] = counts[state]; i < 4 || counts[state] > 0 { // The states after the fourth are rare.
			parts = append(parts, fmt.Sprintf("%d %s", counts[state], strings.ReplaceAll(string(state), "_", " ")))
		}
	}
	if r.countsReports {
		applied, failed, silent := counts[ledgerlock.RolloutApplied], counts[ledgerlock.RolloutFailed], counts[ledgerlock.RolloutSilent]
		summary["applied"], summary["failed"], summary["silent"] = applied, failed, silent
		parts[len(parts)-1] += fmt.Sprintf("; of the committed, %d applied, %d failed, %d silent", applied, failed, silent)
	}
	title := fmt.Sprint("rollout ", id)
	if r.reverts() {
		summary["id"], summary["reverts"] = r.revertID, id
		title = fmt.Sprintf("revert %s of %s", r.revertID, title)
	} else if report.Aborted {
		title += " (aborted)"
	}
	_ = r.print(r.cmd, summary, fmt.Sprintf("%s: %s under %s: %s", title, plural(len(report.Objects), "object"), quote(r.prefix), strings.Join(parts, ", ")))
	return out.Flush()
}

func (r *reportFlags) exit(counts map[ledgerlock.RolloutState]int, err error) error {
	has := func(states ...ledgerlock.RolloutState) bool {
		return slices.ContainsFunc(states, func(s ledgerlock.RolloutState) bool { return counts[s] > 0 })
	}
	partial := errors.Is(err, ledgerlock.ErrPartial)
	unfinished := has(ledgerlock.RolloutUnknown) || err != nil && !partial
	if unfinished {
		note(r.cmd, "to finish, run the same command again")
	}
	switch {
	case r.reverts() && has(ledgerlock.RolloutReused):
		return exitReused
	case unfinished:
		return exitUnknown
	case partial, r.reverts() && has(ledgerlock.RolloutCreated, ledgerlock.RolloutDropped, ledgerlock.RolloutDamaged, ledgerlock.RolloutClosed):
		return exitClosed
	}
	return nil
}
