package fleet

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file finds out what one report says about one version, and whether to believe it.

func (t *tally) read(ctx context.Context, s source, sweep *sweep) (reading, error) {
	if s.version == 0 {
		return t.interpret(ctx, s, nil, sweep)
	}
	contents, err := t.Client.Read(ctx, s.report, s.version)
	if sweep.holds(contents); err != nil {
		return reading{}, err
	}
	return t.interpret(ctx, s, ParseReport(contents, s.object), sweep)
}

// interpret takes whatever is not a report on the very version for silence, so no appliance can stop the count.
// A version's hash proves no right to report on it, since a client that may only follow the object knows that too. The marker does.
func (t *tally) interpret(ctx context.Context, s source, outcomes []Outcome, sweep *sweep) (reading, error) {
	if s.version > 0 && (len(outcomes) == 0 || outcomes[0].Version == 0) {
		return reading{}, nil
	}
	if !s.said().genuine || s.listed.readOf.marker != s.marker {
		if genuine, err := t.hasGenuineMarker(ctx, s.reportOn, s.marker, sweep); !genuine {
			return reading{}, err
		}
	}
	read, err := t.interpretGenuine(ctx, s, outcomes, sweep)
	read.genuine = true
	return read, err
}

func (t *tally) interpretGenuine(ctx context.Context, s source, outcomes []Outcome, sweep *sweep) (reading, error) {
	if len(outcomes) == 0 {
		return reading{lagging: true}, nil
	}
	o, newest := s.about.outcomeIn(outcomes), outcomes[0]
	if s.about.mayHaveLeft(outcomes) {
		var err error
		if o, err = t.findLastOutcome(ctx, s, sweep); err != nil {
			return reading{}, err
		}
	}
	// A later version may have overtaken one that was never confirmed, or whose hold has ended.
	if overtaken := o.Status == Confirming && o != newest || o.Status == Held && newest.Status != Held; o.Status != "" && !overtaken {
		return reading{status: State(Clip(string(o.Status))), failure: Clip(o.Error), rolledBack: o.RolledBack && o.Status == Failed}, nil
	}
	for _, later := range outcomes { // The newest may be of versions that a loss has taken.
		if later.Version <= s.about.version {
			continue
		}
		if passed, err := t.isGenuine(ctx, s.object, later); passed || err != nil {
			return reading{passed: true}, err
		}
	}
	return reading{lagging: true, namesWatches: newest.NamesWatches}, nil
}

// outcomeIn returns the version's outcome, or the zero one.
func (c *commit) outcomeIn(outcomes []Outcome) Outcome {
	if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return shortHash(o.Hash[:]) == c.hash }); i >= 0 {
		return outcomes[i]
	}
	return Outcome{}
}

// mayHaveLeft reports whether later versions fill a report, so that it may have had an outcome of this one.
func (c *commit) mayHaveLeft(outcomes []Outcome) bool {
	return len(outcomes) == maxOutcomes && outcomes[0].Version > c.version && c.outcomeIn(outcomes) == Outcome{} &&
		outcomes[maxOutcomes-2].Version > c.version // The last may be older, since news stays whatever its version is.
}

// findLastOutcome searches a report's history for what it said of the version just before later ones filled it.
func (t *tally) findLastOutcome(ctx context.Context, s source, sweep *sweep) (last Outcome, gone error) {
	for before, filled := proof.Version(0), s.version; before+1 < filled; {
		middle := before + (filled-before)/2
		contents, err := t.Client.Read(ctx, s.report, middle)
		if sweep.holds(contents); errors.Is(err, ErrDeleted) {
			err = nil
		} else if unlessGone(err) != nil {
			return Outcome{}, err
		}
		if outcomes := ParseReport(contents, s.object); s.about.mayHaveLeft(outcomes) {
			filled = middle
		} else {
			before, last, gone = middle, s.about.outcomeIn(outcomes), err
		}
	}
	return last, gone
}

// readOutcomes returns what a version of a report says, newest first. Version 0 says nothing.
func (f Fleet) readOutcomes(ctx context.Context, agent reportOn, version proof.Version, sweep *sweep) ([]Outcome, error) {
	if version == 0 {
		return nil, nil
	}
	contents, err := f.readIfKept(ctx, agent.report, version, sweep)
	return ParseReport(contents, agent.object), err
}

// hasGenuineMarker finds out whether a report's marker was made by a reader of the object.
func (f Fleet) hasGenuineMarker(ctx context.Context, agent reportOn, version proof.Version, sweep *sweep) (bool, error) {
	contents, err := f.readIfKept(ctx, agent.markerName(), version, sweep)
	if err != nil {
		return false, err
	}
	genuine, err := f.Client.MarkerContents(ctx, agent.report, agent.object)
	return err == nil && bytes.Equal(contents, genuine), err
}

// readIfKept returns nil for a version that has no contents.
func (f Fleet) readIfKept(ctx context.Context, object string, version proof.Version, sweep *sweep) ([]byte, error) {
	contents, err := f.Client.Read(ctx, object, version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) || errors.Is(err, ErrDropped) {
		err = nil
	}
	sweep.holds(contents)
	return contents, err
}

// isGenuine reports whether an outcome has the hash of a version in the object's history.
func (f Fleet) isGenuine(ctx context.Context, object string, o Outcome) (bool, error) {
	receipt, err := f.Client.Receipt(ctx, object, o.Version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
		return false, nil
	}
	return err == nil && receipt.Head.Hash == o.Hash, err
}
