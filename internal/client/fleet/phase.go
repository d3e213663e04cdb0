package fleet

import (
	"context"
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Phase is how far a rollout has come. It follows from a few marks and records, so that a list of rollouts asks none of their objects.
// No run goes by it.
type Phase string

// The first of these that holds counts.
const (
	// PhaseReverted means that one revert has undone it everywhere, and that nobody has reverted that.
	PhaseReverted Phase = "reverted"
	PhaseAborted  Phase = "aborted"
	// PhaseFinished means that one run has taken every object to its verdict, and passed every wave.
	PhaseFinished Phase = "finished"
	// PhaseStopped means that a wave has not passed, and that no run has gone on since.
	PhaseStopped Phase = "stopped"
	// PhaseUnknown means that its ID is too old to ask about, or that a release which records no end has planned it.
	PhaseUnknown Phase = "unknown"
	// PhaseUnfinished means that a run has begun. Nothing records whether that is still alive.
	PhaseUnfinished Phase = "unfinished"
	PhasePlanned    Phase = "planned"
)

// markPhase sets a mark that is named after the plan and the phase. It gives up at any failure, since the next run sets that too.
func (f Fleet) markPhase(ctx context.Context, p *plan, phase Phase) {
	if f.IdleTimeout = tidyPatience; p.name != "" && f.Identity.CanWrite(p.name) {
		_ = f.setMark(ctx, p.name+string(phase), p.id)
	}
}

// partialMark is set on a rollout that finishes though some of its targets have moved, as when another rollout has carried it on.
const partialMark Phase = "partial"

// markFinished follows a run that has taken every object to its verdict.
func (r *run) markFinished(ctx context.Context) {
	if r.counts.Closed > r.counts.Hotfixes {
		r.markPhase(ctx, r.plan, partialMark)
	}
	r.markPhase(ctx, r.plan, PhaseFinished)
}

// restoredMark is set on a rollout whose revert is being reverted in turn, or has turned out not to work. It ends PhaseReverted.
const restoredMark Phase = "restored"

// markRestored comes before a revert's commits. Those bring back every second rollout of the chain that it undoes.
func (r *revert) markRestored(ctx context.Context) {
	for undone := r.undone.plan; !r.plan.aborted && undone != nil && undone.undoes != nil; undone = undone.undoes.undoes {
		r.markPhase(ctx, undone.undoes, restoredMark)
	}
}

// markPhases follows a revert that has come to every object.
func (r *revert) markPhases(ctx context.Context) {
	if r.undecided || r.aborts.aborted.Load() {
		return
	}
	if r.undone.under == r.plan.prefix {
		r.markPhase(ctx, r.plan, PhaseFinished)
	}
	if r.undone.under == r.undone.prefix && !r.leftChange {
		r.markPhase(ctx, r.undone.plan, PhaseReverted)
	}
	if r.unrecovered && r.undone.name != "" {
		if reverted, _ := r.hasMark(ctx, r.undone.name+string(PhaseReverted), r.undone.id); reverted {
			r.markPhase(ctx, r.undone.plan, restoredMark)
		}
	}
}

// takesAll reports whether the run has every target of the plan.
func (r *run) takesAll() bool {
	if r.All {
		return true
	}
	left := 0
	for range r.plan.targets() {
		left++
	}
	for e := range r.targets {
		if e.Skip == "" {
			left--
		}
	}
	return left == 0
}

func (f Fleet) phaseOf(ctx context.Context, p *plan, names planNames) (Phase, error) {
	aborted, err := f.askAbortMark(ctx, f.Client.Lookup, p.name, p.id)
	if err != nil {
		return PhaseUnknown, err
	} else if aborted {
		if reverted, err := f.hasMark(ctx, p.name+string(PhaseReverted), p.id); !reverted {
			return PhaseAborted, err
		}
		if restored, err := f.hasMark(ctx, p.name+string(restoredMark), p.id); restored || err != nil {
			return PhaseAborted, err
		}
		return PhaseReverted, nil
	}
	finished, err := f.ask(ctx, f.Client.Lookup, p.name+string(PhaseFinished), p.id)
	if err != nil {
		return PhaseUnknown, fatal(err)
	} else if finished.State == Closed {
		return PhaseFinished, nil
	}
	if n := names.waveRecords[p.name]; n > 0 {
		last, err := f.readIfKept(ctx, p.name+waveRecordMark+strconv.Itoa(n-1), 1, new(sweep))
		if err != nil {
			return PhaseUnknown, fatal(err)
		} else if record, _ := unpack[waveRecord](last.Contents); record.Stopped {
			return PhaseStopped, nil
		}
	}
	switch {
	case !p.Tracked:
		return PhaseUnknown, nil
	case names.hasRun[p.id] || p.Change.Reverts != (proof.ID{}):
		return PhaseUnfinished, nil
	}
	return PhasePlanned, nil
}
