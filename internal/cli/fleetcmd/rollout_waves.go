package fleetcmd

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// A rollout in waves that stops for its appliances has an outcome and an exit code of its own.
const (
	outcomeStopped              = "stopped"
	exitStopped    cli.ExitCode = 6
)

const noReports = "no appliance has reported on this rollout. Each agent needs --report OBJECT, and this profile must be able to read those objects"

type waveFlags struct {
	waves     string
	maxFailed int
	maxSilent int
	watch     time.Duration
}

func (w *waveFlags) addWaveFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&w.waves, "waves", "", "commit in these `steps`, such as 1%,10%,100% or 3,50%,100% or 'ring=1;100%', and wait for the agents' reports after each")
	cmd.Flags().IntVar(&w.maxFailed, "max-failed", 0, "with --waves, stop once more than this `number` of appliances have failed or, without --max-silent, gone silent (default 0)")
	cmd.Flags().IntVar(&w.maxSilent, "max-silent", 0, "with --waves, stop once more than this `number` of appliances have gone silent, and count none of them as failed")
	cmd.Flags().DurationVar(&w.watch, "watch", 0, "with --waves, watch each wave for this `time` once it has reported: a late failure or loss of contact counts")
}

func (w *waveFlags) parseWaves(cmd *cobra.Command) ([]ledgerlock.RolloutWave, error) {
	switch given := cmd.Flags().Changed; {
	case w.maxFailed < 0:
		return nil, cli.UsageErrorf("--max-failed can't be negative")
	case !given("waves") && given("max-failed"):
		return nil, cli.UsageErrorf("--max-failed needs --waves, such as --waves 1%%,10%%,100%%")
	case w.maxSilent < 0:
		return nil, cli.UsageErrorf("--max-silent can't be negative")
	case !given("waves") && given("max-silent"):
		return nil, cli.UsageErrorf("--max-silent needs --waves, such as --waves 1%%,10%%,100%%")
	case given("watch") && w.watch <= 0:
		return nil, cli.UsageErrorf("--watch must be a positive time, such as 10m")
	case !given("waves") && given("watch"):
		return nil, cli.UsageErrorf("--watch needs --waves, such as --waves 1%%,10%%,100%%")
	case !given("waves"):
		return nil, nil
	}
	waves, err := fleet.ParseWaves(w.waves)
	if err != nil {
		return nil, cli.UsageErrorf("--waves %s: %w", cli.Quote(w.waves), err)
	}
	return waves, nil
}

// silenceLimit returns nil if the silent count as failed.
func (w *waveFlags) silenceLimit(cmd *cobra.Command) *int {
	if !cmd.Flags().Changed("max-silent") {
		return nil
	}
	return &w.maxSilent
}

func noteWaves(cmd *cobra.Command, ends []int) {
	var sizes []string
	for _, end := range ends {
		sizes = append(sizes, fmt.Sprint(end))
	}
	cli.Note(cmd, "the waves would end at these numbers of objects: %s", strings.Join(sizes, ", "))
}

func showWave(bar *cli.ProgressBar, n ledgerlock.RolloutCounts) {
	wave := fmt.Sprintf("wave %d of %d: ", n.Wave, n.Waves)
	switch reported := n.Applied + n.Failed + n.Held; {
	case !n.Watching && n.Scheduled > 0:
		bar.Show(wave+"waiting for windows", reported, reported+n.Silent+n.Scheduled)
	case !n.Watching:
		bar.Show(wave+"waiting for reports", reported, reported+n.Silent)
	case n.Watched < n.Watch:
		bar.Show(wave+"watching", int(n.Watched.Seconds()), int(n.Watch.Seconds()))
	default:
		bar.Show(wave+"waiting for the next heartbeats", int(n.Watch.Seconds()), int(n.Watch.Seconds()))
	}
}

// reportCounts divide the appliances by what became of the change there.
type reportCounts fleet.ReportCounts

func (n reportCounts) String() string {
	unlessNone := func(format string, count int) string {
		if count == 0 {
			return ""
		}
		return fmt.Sprintf(format, count)
	}
	return fmt.Sprintf("%d applied, %d failed, %d silent", n.Applied, n.Failed, n.Silent) +
		unlessNone(", %d off", n.Off) + unlessNone(", %d held", n.Held) + unlessNone(", %d scheduled", n.Scheduled) +
		unlessNone(" (%d of the failed rolled back)", n.RolledBack)
}

// wavesResult is what a run in waves adds to its result.
type wavesResult struct {
	Wave int `json:"wave"`
	Of   int `json:"of"`
	reportCounts
	Stopped ledgerlock.RolloutStop `json:"stopped,omitzero"`
	// FailedObjects are the first few. rollouts show lists them all.
	FailedObjects []ledgerlock.RolloutStatus `json:"failed_objects"`

	silent, off, held []ledgerlock.RolloutStatus // These are the first few too.
}

func (w *wavesResult) add(o ledgerlock.RolloutStatus) {
	var first *[]ledgerlock.RolloutStatus
	switch o.Report {
	case ledgerlock.RolloutFailed:
		first = &w.FailedObjects
	case ledgerlock.RolloutSilent:
		first = &w.silent
	case ledgerlock.RolloutOff:
		first = &w.off
	case ledgerlock.RolloutHeld:
		first = &w.held
	default:
		return
	}
	if len(*first) < maxNamed {
		*first = append(*first, o)
	}
}

func (n *rolloutResult) setWaves(w *wavesResult) {
	n.WaveResult, w.Wave, w.Of, w.Stopped = w, n.Wave, n.Waves, n.Stopped
	w.reportCounts = reportCounts{Applied: n.Applied, Failed: n.Failed, RolledBack: n.RolledBack, Silent: n.Silent, Off: n.Off, Held: n.Held, Scheduled: n.Scheduled}
	if n.Stopped != "" && n.Stopped != ledgerlock.StoppedUnfinished {
		n.Outcome = outcomeStopped
	}
}

func (w *wavesResult) mention(cmd *cobra.Command) {
	for _, o := range w.FailedObjects {
		cli.Note(cmd, "%s", failure(o))
	}
	for _, o := range slices.Concat(w.silent, w.off, w.held) {
		cli.Note(cmd, "%s: %q%s", o.Report, o.Object, remark(o))
	}
}

// failure quotes the reason, which is an appliance's own text.
func failure(o ledgerlock.RolloutStatus) string {
	return fmt.Sprintf("failed: %q: %q%s", o.Object, o.Error, remark(o))
}

// remark says what else is known of an appliance that has failed or is silent.
func remark(o ledgerlock.RolloutStatus) string {
	text := remarkOnWorst(o)
	if n := o.Appliances; n.Applied+n.Failed+n.Silent+n.Off+n.Held+n.Scheduled > 1 {
		text += fmt.Sprintf(" (of its appliances, %s)", reportCounts(n))
	}
	if o.State == ledgerlock.RolloutUnchanged {
		text += " (its object held these contents already)"
	}
	return text
}

func remarkOnWorst(o ledgerlock.RolloutStatus) string {
	switch {
	case o.RolledBack:
		return " (rolled back)"
	case o.MayHoldChange:
		return " (it may still hold the change)"
	case o.Silence == fleet.Unconfirmed:
		return " (it took the change, and has not confirmed it)"
	case o.Silence == fleet.AfterApplying:
		return " (it applied the change, and then lost contact)"
	case o.Silence == fleet.MaybeOff:
		return " (it is not known whether it has been off ever since before its wave)"
	case o.Silence == fleet.AfterHold:
		return " (it was held, and then lost contact)"
	case o.Silence == fleet.AfterScheduling:
		return " (it was waiting for its window, and then lost contact)"
	case o.Silence == fleet.SharedReport:
		return " (it is cloned, and its report speaks for only one copy)"
	case o.Silence == fleet.ForeignReport:
		return fmt.Sprintf(" (its report was written by %q, and not by its agent)", o.ReportAuthor)
	case o.Silence == fleet.OldAgent:
		return fmt.Sprintf(" (its agent may be of release 0.5, which says applied during a trial: upgrade it, or vouch for it with the label %s=%s)", fleet.VouchKey, fleet.VouchValue)
	case o.Silence == fleet.Superseded:
		return " (a later version has taken its place, so it counts against no limit)"
	case o.Silence == fleet.Unreadable:
		return " (its report can't be read, or its agent can't write it)"
	}
	return ""
}

func (r *rolloutFlags) adviseStopped(c *cli.Invocation, n rolloutResult, again string) {
	const widen = "No --max-failed passes that: wait for them, or give --waves in which this wave has more appliances"
	const tolerating = ", once they have been mended or with --waves and a higher --max-failed"
	var how string
	explained := slices.ContainsFunc(n.WaveResult.silent, func(o ledgerlock.RolloutStatus) bool { return o.Silence != "" })
	switch {
	case n.Stopped == ledgerlock.StoppedWithdrawn:
		cli.Note(c.Cmd, "stopped, since a later rollout has given some of its objects their earlier contents back. If the change is still wanted, use a new ID")
		return
	case n.Stopped == ledgerlock.StoppedFailed:
		how = tolerating
		cli.Note(c.Cmd, "stopped, since %d failed and --max-failed is %d", n.Failed, n.MaxFailed)
	case n.Stopped == ledgerlock.StoppedEmptyWave:
		how = ", once a run has committed in that wave, or with --waves of shares or numbers"
		cli.Note(c.Cmd, "stopped, since no object of wave %d has committed, so nothing there has tried the change", n.Wave)
	case n.Stopped == ledgerlock.StoppedSilent && n.Applied+n.Failed+n.Held+n.Scheduled == 0 && !explained:
		cli.Note(c.Cmd, "stopped, since %s. %s", noReports, widen)
	case n.Stopped == ledgerlock.StoppedSilent && n.MaxSilent != nil && n.Silent > *n.MaxSilent:
		how = ", once they are back or with --waves and a higher --max-silent"
		cli.Note(c.Cmd, "stopped, since %d stayed silent for %s (--timeout), and --max-silent is %d", n.Silent, n.Timeout, *n.MaxSilent)
	case n.Stopped == ledgerlock.StoppedSilent && n.MaxSilent == nil && n.Failed+n.Silent > n.MaxFailed:
		how = tolerating + ", or a --max-silent for the silent"
		cli.Note(c.Cmd, "stopped, since %d failed, %d stayed silent for %s (--timeout), and --max-failed is %d", n.Failed, n.Silent, n.Timeout, n.MaxFailed)
	case n.Unsent == 0:
		cli.Note(c.Cmd, "no object is left, but the last wave has not passed, since none of its appliances has applied the change")
	default:
		cli.Note(c.Cmd, "stopped, since no appliance of wave %d has applied the change. %s", n.Wave, widen)
		cli.Note(c.Cmd, "an appliance does not count for that if its object has changed since, or if it has taken another's place during this rollout: those need a new ID")
	}
	if n.Scheduled > 0 {
		cli.Note(c.Cmd, "%s will still install the change in a later window, unless you revert it", cli.Plural(n.Scheduled, "scheduled appliance"))
	}
	rollouts := func(verb string, flags ...string) string {
		return cli.Suggest(c.Cmd, "rollouts", []string{verb, n.ID.String()}, flags...)
	}
	undo := rollouts("revert", append(c.CompressFlag(), "--id", "NEW")...)
	cli.Note(c.Cmd, "to see every appliance:\n  %s\nTo undo it, with a new ID for NEW:\n  %s\n"+
		"To carry on%s:\n  %s", rollouts("show", "--list"), undo, how, again)
}
