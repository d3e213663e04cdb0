package fleet

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"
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
	// AfterScheduling means that its agent was waiting for its window, and is out of touch now. It may have taken the change.
	AfterScheduling Silence = "after_scheduling"
	// SharedReport means that clones keep its report, so that one's success may hide another's failure.
	SharedReport Silence = "cloned"
	// Unreadable means that its report can't be read, that its agent can't write its news there, or that a loss may have taken some.
	Unreadable Silence = "unreadable"
	// ForeignReport means that its report was written by another name than the one that owns it.
	ForeignReport Silence = "foreign_report"
	// OldAgent means that its agent says it has applied the version, and is of a release that says so during a trial.
	OldAgent Silence = "old_agent"
	// Superseded means that no report on the version is to come, since its agent has gone on to a later one, or its object is deleted.
	Superseded Silence = "superseded"
)

// ReportCounts divide appliances by what has become of a version there. An object without an agent counts as one that is silent.
type ReportCounts struct {
	Applied int `json:"applied"`
	Failed  int `json:"failed"`
	// RolledBack is those of Failed that have gone back to their last good version.
	RolledBack int `json:"rolled_back"`
	Silent     int `json:"silent"`
	Off        int `json:"off"`
	Held       int `json:"held"`
	Scheduled  int `json:"scheduled"`
}

// Plus returns the sum of both.
func (n ReportCounts) Plus(m ReportCounts) ReportCounts {
	return ReportCounts{
		n.Applied + m.Applied, n.Failed + m.Failed, n.RolledBack + m.RolledBack, n.Silent + m.Silent, n.Off + m.Off, n.Held + m.Held, n.Scheduled + m.Scheduled,
	}
}

func (n *ReportCounts) add(report State, rolledBack bool) {
	switch report {
	case Applied:
		n.Applied++
	case Failed:
		n.Failed++
	case Off:
		n.Off++
	case Held:
		n.Held++
	case Scheduled:
		n.Scheduled++
	default:
		n.Silent++
	}
	if rolledBack {
		n.RolledBack++
	}
}

// contactState is what the nodes have last said of an agent.
type contactState uint8

const (
	// contactInDoubt excuses nobody. The agent is out of touch, or the nodes can't say, or they have not been asked.
	contactInDoubt contactState = iota
	contactOnline
	// contactShared means that the agent is online in two places, which keep one report.
	contactShared
	// contactOwing means that the agent has failed to bring its report up to date, or has not checked it since a loss.
	contactOwing
	// An agent that was recorded as absent has been back and left again, or is known not to have been.
	contactReturned
	contactStillOff
)

// tally finds out what appliances have reported about the versions of one rollout.
// It can be counted again and again, and then reads only the reports that have changed.
type tally struct {
	Fleet
	log      *waveLog
	origins  *origins
	contacts map[nameKey]contactState // These are keyed by the marker.
	// moved has the heads of the objects that have gone on from their commits, as of the last listing.
	moved map[string]Head
	// The vouchers are read once any reading has an oldAgent.
	vouchers      vouchers
	needsVouchers atomic.Bool
	// provenNew has the markers of those of them whose connections have shown that they are not old.
	provenNew map[nameKey]bool
}

// commit is a version with the rollout's contents. The rollout has made it, unless its stake says otherwise.
type commit struct {
	object  string
	version proof.Version
	hash    shortHash
	stake   stake
	maker   *waveLog // This has the records of the rollout that made an inherited version.
}

// searchCommits needs them sorted.
func searchCommits(commits []commit, object string) (place int, found bool) {
	return slices.BinarySearchFunc(commits, object, func(c commit, name string) int { return strings.Compare(c.object, name) })
}

func (s Status) commit() commit {
	return commit{object: s.Object, version: s.Version, hash: shortHash(s.hash[:])}
}

// reportOn is a report object, and a configuration that it is about. So it stands for one agent.
type reportOn struct{ report, object string }

func (r reportOn) markerName() string { return ReportMarker(r.report, r.object) }
func (r reportOn) key() nameKey       { return keyOfName(r.markerName()) }

// reading is what one version of a report says about the rollout's version.
type reading struct {
	// genuine is set if the marker proves that a reader of the object keeps the report. Otherwise the report says nothing.
	genuine bool
	// foreign is set if the report's owner did not write it, but author did. It then says nothing either.
	foreign bool
	author  string
	// status is the agent's on that version. It is empty if the report does not mention it.
	status     State
	failure    string
	rolledBack bool
	// failedBefore means that the agent has tried no version since it failed in a rollout that is unfinished. The failure is that one.
	failedBefore bool
	// trial is how long the agent tests the version that it is confirming. That may be an earlier one, for which this one waits.
	trial time.Duration
	// oldAgent is the agent's name if the status is Applied, and if it may be so old that it is still on trial.
	oldAgent string
	// passed is set if the report proves instead that its agent has gone on to a later version.
	passed bool
	// lagging is set if the agent has yet to come to the version.
	lagging bool
	// namesWatches is as in an Outcome.
	namesWatches bool
	// unreadable is set if the report, or what would prove it, could not be read. Each count tries again.
	unreadable bool
}

// source is a report on one of the rollout's objects.
type source struct {
	reportOn
	reportHeads
	listed  *listedReport
	absence absence
	contact contactState
	about   *commit
	// enlisted is the version of the marker whose author owns the report in this rollout, or 0 if none is recorded.
	enlisted proof.Version
	// isNewcomer means that the object had other agents when the rollout came to it. Any of its writers can add one, so this one vouches for nothing.
	isNewcomer bool
	vouchers   vouchers
	provenNew  bool
}

// weight orders what an agent can have made of a version, from the best to the worst.
type weight uint8

const (
	noAgent weight = iota
	agentPassed
	agentApplied
	agentOff
	agentHeld
	agentScheduled
	agentAwaited
	agentFailed
)

func (f Fleet) newTally(log *waveLog) *tally {
	return &tally{Fleet: f, log: log, origins: f.newOrigins(), moved: map[string]Head{}, provenNew: map[nameKey]bool{}}
}

// said returns the last reading of a source, or the zero one.
func (s source) said() reading {
	if read := s.listed.read; read != (unique.Handle[reading]{}) {
		return read.Value()
	}
	return reading{}
}

// note keeps a reading of the source's heads.
func (s source) note(f interpretation) {
	s.listed.read, s.listed.owner, s.listed.readOf = f.reading, f.owner, s.reportHeads
	if f.reading.Value().unreadable {
		s.listed.readOf = reportHeads{}
	}
}

// readChanged reads the reports on some commits, unless they are as they were last time.
func (t *tally) readChanged(ctx context.Context, listed reportIndex, commits []commit, tick func(done int)) (err error) {
	changed := filter(t.sourcesOf(listed, commits), func(s source) bool { return s.listed.readOf != s.reportHeads })
	for _, batch := range batches(changed, batchSize) {
		readings, sweep := make([]interpretation, len(batch)), t.contentsSweep(tick)
		err := sweep.run(ctx, len(batch), func(ctx context.Context, i int) (err error) {
			if readings[i], err = t.read(ctx, batch[i], sweep); err == nil {
				return nil
			}
			readings[i] = interpretation{reading: unique.Make(reading{unreadable: true})}
			if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
				return nil // A loss or a retention has taken the version since it was listed.
			}
			return fatal(err)
		})
		if err != nil {
			return err
		}
		for i, s := range batch {
			s.note(readings[i])
		}
	}
	if t.needsVouchers.Load() && t.vouchers.labels == nil {
		t.vouchers, err = readVouchers(ctx, t.allLabels)
	}
	return err
}

// statusOf returns what the last readings say of a commit. The gate and Show both go by it.
func (t *tally) statusOf(listed reportIndex, c commit) Status {
	status, worst := Status{Object: c.object, State: Committed, Version: c.version, Report: Silent}, noAgent
	if c.stake != ownCommit {
		status.State = Unchanged
	}
	head, moved := t.moved[c.object]
	count := func(s source, said reading, weight weight, report State, silence Silence) {
		if head.Deleted && (weight == agentAwaited || weight == agentScheduled) {
			weight, report, silence = agentPassed, Silent, Superseded
		}
		status.Appliances.add(report, said.rolledBack)
		if weight == agentAwaited {
			status.awaited++
			status.trial = max(status.trial, said.trial)
		}
		status.vouches = status.vouches || weight == agentApplied && !moved && !s.isNewcomer
		if weight > worst {
			worst, status.Report, status.Silence = weight, report, silence
			status.ReportObject, status.ReportAuthor = s.report, said.author
			status.Error, status.RolledBack = said.failure, said.rolledBack
			if said.failedBefore && report != Failed {
				status.Error = ""
			}
		}
	}
	for s := range t.sourcesOf(listed, []commit{c}) {
		if weight, report, silence := s.weigh(); weight != noAgent {
			count(s, s.said(), weight, report, silence)
		}
	}
	if worst == noAgent && c.stake == ownCommit {
		count(source{}, reading{}, agentAwaited, Silent, "")
	}
	return status
}

// weigh tells what the agent has made of the version, as far as that counts for the rollout's stake in the object.
func (s source) weigh() (weight, State, Silence) {
	said := s.said()
	if s.provenNew || s.vouchers.cover(said.oldAgent) {
		said.oldAgent = ""
	}
	weight, report, silence := weigh(said, s.absence, s.contact)
	switch stake := s.about.stake; {
	case stake == settled && weight != agentFailed && weight != agentApplied:
		return noAgent, Silent, ""
	case stake == settledCanary && weight == agentAwaited && s.contact == contactInDoubt && said.status != Confirming:
		return agentOff, Off, ""
	case stake == inherited && silence == MaybeOff && s.absence.mayExcuse():
		// The maker may never finish, so its record must outlast the nodes' memory. Only a return that they have seen ends it.
		weight, report, silence = agentOff, Off, ""
	}
	outOfAction := weight == agentHeld || weight == agentOff || silence == AfterHold || silence == MaybeOff
	if said.failedBefore && outOfAction { // This version may still have what it failed on.
		return agentFailed, Failed, ""
	}
	return weight, report, silence
}

// absenceOf returns what is recorded of an agent: by this rollout, or else by the one that made an inherited version.
func (t *tally) absenceOf(agent nameKey, c *commit) absentee {
	absent, recorded := t.log.absences[agent]
	if !recorded && c.maker != nil {
		return c.maker.absences[agent]
	}
	return absent
}

// weigh tells what one agent has made of the version. Its own report stands over the record that it was off.
func weigh(said reading, absent absence, contact contactState) (weight, State, Silence) {
	switch isExcuse := said.status == Held || said.status == Scheduled || said.status == Applied; {
	case said.status == Failed:
		return agentFailed, Failed, ""
	case said.foreign:
		return agentAwaited, Silent, ForeignReport
	case said.unreadable:
		return agentAwaited, Silent, Unreadable
	case contact == contactOwing && isExcuse:
		return agentAwaited, Silent, Unreadable
	case contact == contactShared && isExcuse:
		return agentAwaited, Silent, SharedReport
	case said.status == Held && contact == contactOnline:
		return agentHeld, Held, ""
	case said.status == Held:
		return agentAwaited, Silent, AfterHold
	case said.status == Scheduled && contact == contactOnline:
		return agentScheduled, Scheduled, ""
	case said.status == Scheduled:
		return agentAwaited, Silent, AfterScheduling
	case said.status == Confirming:
		return agentAwaited, Silent, Unconfirmed
	case said.oldAgent != "":
		return agentAwaited, Silent, OldAgent
	case said.status == Applied && absent == lostInWatch:
		return agentAwaited, Silent, AfterApplying
	case said.status == Applied:
		return agentApplied, Applied, ""
	case said.passed:
		return agentPassed, Silent, Superseded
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
			reports, log := listed.on(c.object), t.log
			for j, r := range reports {
				key := r.key()
				s := source{
					reportOn: reportOn{r.name, c.object}, reportHeads: r.reportHeads, listed: &reports[j], about: &commits[i],
					absence: t.absenceOf(key, &commits[i]).Absence, contact: t.contacts[key], enlisted: log.owners[key], vouchers: t.vouchers, provenNew: t.provenNew[key],
				}
				s.isNewcomer = s.enlisted == 0 && len(reports) > 1 && log.hasEnlisted(reports)
				if !r.deleted && !yield(s) {
					return
				}
			}
		}
	}
}
