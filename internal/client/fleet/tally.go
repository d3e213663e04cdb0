package fleet

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"unique"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Silence says more about an object that is Silent, where more is known.
type Silence string

const (
	// Unconfirmed means that its agent was about to install the version, and has not been able to confirm it.
	Unconfirmed Silence = "unconfirmed"
	// AfterApplying means that its agent had applied the version, and was not heard from when a wave had been watched.
	AfterApplying Silence = "after_applying"
	// MaybeOff means that it is not known whether its agent has been off ever since before its wave.
	MaybeOff Silence = "maybe_off"
	// AfterHold means that its agent was held, and is out of touch now. It may have been released, and have taken the change.
	AfterHold Silence = "after_hold"
	// SharedReport means that clones keep its report, so that one's success may hide another's failure.
	SharedReport Silence = "cloned"
	// Unreadable means that its report can't be read.
	Unreadable Silence = "unreadable"
)

// contactState is what the nodes have last said of an agent.
type contactState uint8

const (
	// contactInDoubt excuses nobody. The agent is out of touch, or the nodes can't say, or they have not been asked.
	contactInDoubt contactState = iota
	contactOnline
	// contactShared means that the agent is online in two places, which keep one report.
	contactShared
	// An agent that was recorded as absent has been back and left again, or is known not to have been.
	contactReturned
	contactStillOff
)

// tally finds out what appliances have reported about the versions of one rollout.
// It can be counted again and again, and then reads only the reports that have changed.
type tally struct {
	Fleet
	log      *waveLog
	contacts map[nameKey]contactState // These are keyed by the marker.
}

// commit is a version that the rollout has made.
type commit struct {
	object  string
	version proof.Version
	hash    shortHash
}

func (s Status) commit() commit { return commit{s.Object, s.Version, shortHash(s.hash[:])} }

// reportOn is a report object, and a configuration that it is about. So it stands for one agent.
type reportOn struct{ report, object string }

func (r reportOn) markerName() string { return ReportMarker(r.report, r.object) }
func (r reportOn) key() nameKey       { return keyOfName(r.markerName()) }

// reading is what one version of a report says about the rollout's version.
type reading struct {
	// status is the agent's on that version. It is empty if the report does not mention it.
	status     State
	failure    string
	rolledBack bool
	// passed is set if the report proves instead that its agent has gone on to a later version.
	passed bool
	// lagging is set if the report or its marker proves that an agent follows the object, and has yet to come to the version.
	lagging bool
	// namesWatches is as in an Outcome.
	namesWatches bool
	// unreadable is set if the report, or what would prove it, could not be read. Each count tries again.
	unreadable bool
}

// edition is all that a reading depends on.
type edition struct {
	reportHeads
	// needsProof is set if it matters whether a lagging agent is real: beside another agent, or if it was absent before its wave.
	// The object is otherwise silent anyway.
	needsProof bool
}

// source is a report on one of the rollout's objects.
type source struct {
	reportOn
	edition
	listed  *listedReport
	absence absence
	contact contactState
	about   *commit
}

// weight orders what the agents of one object can have made of a version. The highest decides.
type weight uint8

const (
	noAgent weight = iota
	agentPassed
	agentApplied
	agentOff
	agentHeld
	agentAwaited
	agentFailed
)

func (f Fleet) newTally(log *waveLog) *tally { return &tally{Fleet: f, log: log} }

// said returns the last reading of a source, or the zero one.
func (s source) said() reading {
	if read := s.listed.read; read != (unique.Handle[reading]{}) {
		return read.Value()
	}
	return reading{}
}

// note keeps a reading of the source's edition.
func (s source) note(read unique.Handle[reading]) {
	if s.listed.read, s.listed.readOf = read, s.edition; read.Value().unreadable {
		s.listed.readOf = edition{}
	}
}

// readChanged reads the reports on some commits, unless they are as they were last time.
func (t *tally) readChanged(ctx context.Context, listed reportIndex, commits []commit, tick func(done int)) error {
	changed := filter(t.sourcesOf(listed, commits), func(s source) bool { return s.listed.readOf != s.edition })
	for _, batch := range batches(changed, batchSize) {
		readings, sweep := make([]reading, len(batch)), t.contentsSweep(tick)
		err := sweep.run(ctx, len(batch), func(ctx context.Context, i int) (err error) {
			if readings[i], err = t.read(ctx, batch[i], sweep); err == nil {
				return nil
			}
			if readings[i] = (reading{unreadable: true}); errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
				return nil // A loss or a retention has taken the version since it was listed.
			}
			return fatal(err)
		})
		if err != nil {
			return err
		}
		for i, s := range batch {
			s.note(unique.Make(readings[i]))
		}
	}
	return nil
}

// statusOf returns what the last readings say of a commit.
func (t *tally) statusOf(listed reportIndex, c commit) Status {
	status := Status{Object: c.object, State: Committed, Version: c.version, Report: Silent}
	for s := range t.sourcesOf(listed, []commit{c}) {
		said := s.said()
		if weight, report, silence := weigh(said, s.absence, s.contact); weight > status.weight {
			status.weight, status.Report, status.Silence = weight, report, silence
			status.ReportObject, status.Error, status.RolledBack = s.report, said.failure, said.rolledBack
		}
	}
	return status
}

// weigh tells what one agent has made of the version. Its own report stands over the record that it was off.
func weigh(said reading, absent absence, contact contactState) (weight, State, Silence) {
	switch {
	case said.status == Failed:
		return agentFailed, Failed, ""
	case said.unreadable:
		return agentAwaited, Silent, Unreadable
	case contact == contactShared && (said.status == Held || said.status == Applied):
		return agentAwaited, Silent, SharedReport
	case said.status == Held && contact == contactOnline:
		return agentHeld, Held, ""
	case said.status == Held:
		return agentAwaited, Silent, AfterHold
	case said.status == Confirming:
		return agentAwaited, Silent, Unconfirmed
	case said.status == Applied && absent == lostInWatch:
		return agentAwaited, Silent, AfterApplying
	case said.status == Applied:
		return agentApplied, Applied, ""
	case said.passed:
		return agentPassed, Silent, ""
	case !said.lagging:
		return noAgent, Silent, ""
	case contact == contactStillOff && said.namesWatches: // Any other agent can get a version unseen.
		return agentOff, Off, ""
	case absent != inTouch && (contact == contactInDoubt || contact == contactStillOff):
		return agentAwaited, Silent, MaybeOff
	}
	return agentAwaited, Silent, ""
}

// sourcesOf yields the reports on the objects of some commits.
func (t *tally) sourcesOf(listed reportIndex, commits []commit) iter.Seq[source] {
	return func(yield func(source) bool) {
		for i, c := range commits {
			reports := listed.on(c.object)
			for j, r := range reports {
				agent, key := reportOn{r.name, c.object}, r.key()
				absent := t.log.absences[key].Absence
				if !yield(source{agent, edition{r.reportHeads, len(reports) > 1 || absent != inTouch}, &reports[j], absent, t.contacts[key], &commits[i]}) {
					return
				}
			}
		}
	}
}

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
func (t *tally) interpret(ctx context.Context, s source, outcomes []Outcome, sweep *sweep) (reading, error) {
	for i, o := range outcomes {
		// A later version may have overtaken one that was never confirmed, or whose hold has ended.
		overtaken := i > 0 && o.Status == Confirming || o.Status == Held && outcomes[0].Status != Held
		if shortHash(o.Hash[:]) == s.about.hash && !overtaken {
			return reading{status: State(Clip(string(o.Status))), failure: Clip(o.Error), rolledBack: o.RolledBack && o.Status == Failed}, nil
		}
	}
	if s.version > 0 && (len(outcomes) == 0 || outcomes[0].Version == 0 || outcomes[0].Version < s.about.version && !s.needsProof) {
		return reading{}, nil
	}
	if !s.needsProof {
		outcomes = outcomes[:min(len(outcomes), 1)]
	}
	// The newest may be of versions that a loss or a retention has taken. Their agent is still to be waited for.
	for _, o := range outcomes {
		if genuine, err := t.isGenuine(ctx, s.object, o, s.about.version); err != nil {
			return reading{}, err
		} else if genuine {
			return reading{passed: o.Version > s.about.version, lagging: o.Version <= s.about.version, namesWatches: outcomes[0].NamesWatches}, nil
		}
	}
	if !s.needsProof {
		return reading{}, nil
	}
	follows, err := t.hasGenuineMarker(ctx, s.reportOn, s.marker, sweep)
	return reading{lagging: follows}, err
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

// isGenuine reports whether an outcome has its version's hash, which only a reader of the object can know.
// Kept is a version whose receipt is likely to be there.
func (f Fleet) isGenuine(ctx context.Context, object string, o Outcome, kept proof.Version) (bool, error) {
	version := o.Version
	if version == 0 {
		return false, nil
	} else if version+1 == kept { // A retention may have dropped that one, but the next names its hash.
		version++
	}
	receipt, err := f.Client.Receipt(ctx, object, version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
		return false, nil
	} else if version != o.Version {
		return err == nil && receipt.Previous == o.Hash, err
	}
	return err == nil && receipt.Head.Hash == o.Hash, err
}
