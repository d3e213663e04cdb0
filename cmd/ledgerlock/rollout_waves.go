package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// A rollout in waves that stops for its appliances has an outcome and an exit code of its own.
const (
	outcomeStopped          = "stopped"
	exitStopped    exitCode = 6
)

const noReports = "no appliance has reported on this rollout. Each agent needs --report OBJECT, and this profile must be able to read those objects"

type waveFlags struct {
	waves     string
	maxFailed int
}

func (w *waveFlags) addWaveFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&w.waves, "waves", "", "commit in these `steps`, such as 1%,10%,100% or 3,50%,100%, and wait for the agents' reports after each")
	cmd.Flags().IntVar(&w.maxFailed, "max-failed", 0, "with --waves, stop once more than this `number` of appliances have failed (default 0)")
}

func (w *waveFlags) parseWaves(cmd *cobra.Command) ([]ledgerlock.RolloutWave, error) {
	switch given := cmd.Flags().Changed; {
	case w.maxFailed < 0:
		return nil, usageErrorf("--max-failed can't be negative")
	case !given("waves") && given("max-failed"):
		return nil, usageErrorf("--max-failed needs --waves, such as --waves 1%%,10%%,100%%")
	case !given("waves"):
		return nil, nil
	}
	waves, err := fleet.ParseWaves(w.waves)
	if err != nil {
		return nil, usageErrorf("--waves %s: %w", quote(w.waves), err)
	}
	return waves, nil
}

func noteWaves(cmd *cobra.Command, waves []ledgerlock.RolloutWave, objects int) {
	var sizes []string
	for _, w := range waves {
		sizes = append(sizes, fmt.Sprint(w.Size(objects)))
	}
	note(cmd, "the waves would end at these numbers of objects: %s", strings.Join(sizes, ", "))
}

// wavesResult is what a run in waves adds to its result.
type wavesResult struct {
	Wave    int                    `json:"wave"`
	Of      int                    `json:"of"`
	Applied int                    `json:"applied"`
	Failed  int                    `json:"failed"`
	Silent  int                    `json:"silent"`
	Stopped ledgerlock.RolloutStop `json:"stopped,omitzero"`
	// FailedObjects are the first few. rollouts show lists them all.
	FailedObjects []ledgerlock.RolloutStatus `json:"failed_objects"`

	silent []string // These are the first few too.
}

func (w *wavesResult) add(o ledgerlock.RolloutStatus) {
	if o.Report == ledgerlock.RolloutFailed && len(w.FailedObjects) < maxNamed {
		w.FailedObjects = append(w.FailedObjects, o)
	} else if o.Report == ledgerlock.RolloutSilent && len(w.silent) < maxNamed {
		w.silent = append(w.silent, o.Object)
	}
}

func (n *rolloutResult) setWaves(w *wavesResult) {
	n.WaveResult, w.Wave, w.Of, w.Applied, w.Failed, w.Silent, w.Stopped = w, n.Wave, n.Waves, n.Applied, n.Failed, n.Silent, n.Stopped
	if n.Stopped == ledgerlock.StoppedFailed || n.Stopped == ledgerlock.StoppedSilent {
		n.Outcome = outcomeStopped
	}
}

func (w *wavesResult) mention(cmd *cobra.Command) {
	for _, o := range w.FailedObjects {
		note(cmd, "%s", failure(o))
	}
	for _, object := range w.silent {
		note(cmd, "silent: %q", object)
	}
}

// failure quotes the reason, which is an appliance's own text.
func failure(o ledgerlock.RolloutStatus) string {
	return fmt.Sprintf("failed: %q: %q", o.Object, o.Error)
}

func (r *rolloutFlags) adviseStopped(c *invocation, n rolloutResult, again string) {
	switch {
	case n.Stopped == ledgerlock.StoppedFailed:
		note(c.cmd, "stopped, since %d failed and --max-failed is %d", n.Failed, n.MaxFailed)
	case n.Applied+n.Failed == 0:
		note(c.cmd, "stopped, since %s. No --max-failed passes that: if these appliances will never report, "+
			"use a new ID, and put others first with --objects", noReports)
	default:
		note(c.cmd, "stopped, since %d failed, %d sent no report for %s (--timeout), and --max-failed is %d", n.Failed, n.Silent, c.timeout, n.MaxFailed)
	}
	rollouts := func(verb string, flags ...string) string {
		return suggest(c.cmd, "rollouts", []string{verb, n.ID.String()}, flags...)
	}
	undo := rollouts("revert", append(c.compressFlag(), "--id", "NEW")...)
	note(c.cmd, "to see every appliance:\n  %s\nTo undo it, with a new ID for NEW:\n  %s\n"+
		"To carry on, once they have been mended or with --waves and a higher --max-failed:\n  %s", rollouts("show", "--list"), undo, again)
}
