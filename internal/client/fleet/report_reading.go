package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file finds out what one report says about one version, and whether to believe it.

// interpretation is a reading, and what the report's marker said. A reading has no owner, so that many reports can share one.
type interpretation struct {
	reading unique.Handle[reading]
	owner   nameKey
}

func (t *tally) read(ctx context.Context, s source, sweep *sweep) (interpretation, error) {
	if s.version == 0 {
		return t.interpret(ctx, s, Authored{}, sweep)
	}
	report, err := t.Client.ReadAuthored(ctx, s.report, s.version)
	if sweep.holds(report.Contents); err != nil {
		return interpretation{}, err
	}
	return t.interpret(ctx, s, report, sweep)
}

// interpret takes whatever is not a report on the very version for silence, so no appliance can stop the count.
// A version's hash proves no right to report on it, since a client that may only follow the object knows that too. The marker does.
func (t *tally) interpret(ctx context.Context, s source, report Authored, sweep *sweep) (interpretation, error) {
	nothing := interpretation{reading: unique.Make(reading{})}
	parsed := parseReport(report.Contents, s.object)
	outcomes := parsed.outcomes()
	if s.version > 0 && (len(outcomes) == 0 || outcomes[0].Version == 0) {
		return nothing, nil
	}
	owner := s.listed.owner
	if !s.said().genuine || s.listed.readOf.marker != s.marker {
		name, genuine, err := t.readMarker(ctx, s.reportOn, s.marker, sweep)
		if !genuine {
			return nothing, err
		}
		owner = keyOfName(name)
		if s.enlisted != 0 && s.enlisted < s.marker { // Whoever has taken the report over since does not own it in this rollout.
			marker, err := t.readIfKept(ctx, s.markerName(), s.enlisted, sweep)
			if err != nil {
				return nothing, err
			}
			owner = keyOfName(marker.Author)
		}
	}
	read, err := foreignReading(report.Author), error(nil)
	if s.version == 0 || keyOfName(report.Author) == owner {
		read, err = t.interpretGenuine(ctx, s, outcomes, owner, sweep)
	}
	awaited := s.about.stake == ownCommit || s.about.stake == inherited
	if err == nil && awaited && read.status == Applied && outcomes[0].Version == s.about.version && !parsed.isNew() {
		var doubted bool
		doubted, err = t.mayBeOnTrial(ctx, s, sweep)
		if doubted {
			read.oldAgent = report.Author
			t.needsVouchers.Store(true)
		}
	}
	if err == nil && awaited && (read.status == Held || read.lagging) {
		err = t.noteEarlierFailure(ctx, s, outcomes, &read, sweep)
	}
	read.genuine = true
	return interpretation{unique.Make(read), owner}, err
}

func foreignReading(author string) reading { return reading{foreign: true, author: author} }

func (t *tally) interpretGenuine(ctx context.Context, s source, outcomes []Outcome, owner nameKey, sweep *sweep) (reading, error) {
	if len(outcomes) == 0 {
		return reading{lagging: true}, nil
	}
	o, newest := s.about.outcomeIn(outcomes), outcomes[0]
	if s.about.mayHaveLeft(outcomes) {
		last, err := t.findLastMention(ctx, s, sweep)
		if err != nil {
			return reading{}, err
		}
		o = s.about.outcomeIn(ParseReport(last.Contents, s.object))
		if o.Status != "" && keyOfName(last.Author) != owner {
			return foreignReading(last.Author), nil
		}
	}
	if o.Status == Applied && o == newest {
		if state, _ := stateOnHead(outcomes, 0, o.Version); state != Current {
			return reading{lagging: true, namesWatches: newest.NamesWatches}, nil
		}
	}
	// A later version may have overtaken one that was never installed or confirmed, or whose hold has ended.
	if overtaken := (o.Status == Confirming || o.Status == Scheduled) && o != newest || o.Status == Held && newest.Status != Held; o.Status != "" && !overtaken {
		return reading{status: State(Clip(string(o.Status))), failure: Clip(o.Error), rolledBack: o.RolledBack && o.Status == Failed, trial: o.trial()}, nil
	}
	for _, later := range outcomes { // The newest may be of versions that a loss has taken.
		if later.Version <= s.about.version {
			continue
		}
		if passed, err := t.isGenuine(ctx, s.object, later); passed || err != nil {
			return reading{passed: true}, err
		}
	}
	return reading{lagging: true, namesWatches: newest.NamesWatches, trial: newest.trial()}, nil
}

// noteEarlierFailure looks for a failure among the versions just before, as far back as unfinished rollouts in waves have made those.
// A revert, a hotfix or a rollout that has finished ends the search, since someone has then dealt with the failure.
func (t *tally) noteEarlierFailure(ctx context.Context, s source, outcomes []Outcome, read *reading, sweep *sweep) error {
	if !mayHaveFailedLast(outcomes) || t.log.plan.Change.Reverts != (proof.ID{}) {
		return nil
	}
	for version := s.about.version - 1; version > 0; version-- {
		receipt, err := t.Client.Receipt(ctx, s.object, version)
		if err != nil {
			return unlessGone(err)
		}
		maker, err := t.origins.of(ctx, receipt.ID)
		if err != nil || !maker.unfinished {
			return err
		}
		s.about = &commit{object: s.object, version: version, hash: shortHash(receipt.Head.Hash[:])}
		o := s.about.outcomeIn(outcomes)
		if s.about.mayHaveLeft(outcomes) {
			last, err := t.findLastMention(ctx, s, sweep)
			if err != nil {
				return unlessGone(err)
			}
			o = s.about.outcomeIn(ParseReport(last.Contents, s.object))
		}
		if o.Status == Failed {
			read.failedBefore = true
			read.failure = Clip(fmt.Sprintf("it has tried nothing since it failed in the unfinished rollout %s: %s", receipt.ID, o.Error))
		}
		if o.hasEnded() {
			break
		}
	}
	return nil
}

func (o Outcome) hasEnded() bool { return o.Status == Applied || o.Status == Failed }

// mayHaveFailedLast reports false if a report shows that the last version which its agent tried was no failure.
func mayHaveFailedLast(outcomes []Outcome) bool {
	if i := slices.IndexFunc(outcomes, Outcome.hasEnded); i >= 0 {
		return outcomes[i].Status == Failed
	}
	return len(outcomes) == maxOutcomes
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

// findLastMention searches a report's history for what it said just before later versions filled it.
func (t *tally) findLastMention(ctx context.Context, s source, sweep *sweep) (last Authored, gone error) {
	for before, filled := proof.Version(0), s.version; before+1 < filled; {
		middle := before + (filled-before)/2
		report, err := t.Client.ReadAuthored(ctx, s.report, middle)
		if sweep.holds(report.Contents); errors.Is(err, ErrDeleted) {
			err = nil
		} else if unlessGone(err) != nil {
			return Authored{}, err
		}
		if s.about.mayHaveLeft(ParseReport(report.Contents, s.object)) {
			filled = middle
		} else {
			before, last, gone = middle, report, err
		}
	}
	return last, gone
}

// readMarker returns the name that owns a report, and whether its marker was made by a reader of the object.
func (f Fleet) readMarker(ctx context.Context, agent reportOn, version proof.Version, sweep *sweep) (owner string, genuine bool, _ error) {
	marker, err := f.readIfKept(ctx, agent.markerName(), version, sweep)
	if err != nil {
		return "", false, err
	}
	proven, err := f.Client.MarkerContents(ctx, agent.report, agent.object)
	return marker.Author, err == nil && bytes.Equal(marker.Contents, proven), err
}

// readIfKept returns nothing for version 0, and for one that has no contents.
func (f Fleet) readIfKept(ctx context.Context, object string, version proof.Version, sweep *sweep) (Authored, error) {
	if version == 0 {
		return Authored{}, nil
	}
	read, err := f.Client.ReadAuthored(ctx, object, version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) || errors.Is(err, ErrDropped) {
		return Authored{}, nil
	}
	sweep.holds(read.Contents)
	return read, err
}

// isGenuine reports whether an outcome has the hash of a version in the object's history.
func (f Fleet) isGenuine(ctx context.Context, object string, o Outcome) (bool, error) {
	receipt, err := f.Client.Receipt(ctx, object, o.Version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
		return false, nil
	}
	return err == nil && receipt.Head.Hash == o.Hash, err
}
