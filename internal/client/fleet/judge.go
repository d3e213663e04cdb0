package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Status is the state of a rollout on one object.
type Status struct {
	Object string `json:"object"`
	State  State  `json:"state"`
	// Version is the one that the ID committed, if it did.
	Version proof.Version `json:"version,omitzero"`
	// MayHoldChange is set if a revert has found the object Moved, and neither deleted nor back at its contents from before the rollout.
	MayHoldChange bool `json:"may_hold_change,omitzero"`
	// ChangedBy is the earlier rollout whose change the object keeps after a revert.
	ChangedBy proof.ID `json:"changed_by,omitzero"`
	// Cause is why the state is unknown.
	Cause error `json:"-"`
	// Report is what the object's appliance says of that version: Applied, Failed, Scheduled, Held, Off or Silent. Only Show and waves set it.
	Report State `json:"report,omitzero"`
	// ReportObject is where it says so, and Error why it failed. That is the appliance's own text.
	ReportObject string `json:"report_object,omitzero"`
	Error        string `json:"error,omitzero"`
	// ReportAuthor is the name that wrote a ForeignReport.
	ReportAuthor string `json:"report_author,omitzero"`
	// RolledBack is set if an appliance that has failed has gone back to its last good version.
	RolledBack bool    `json:"rolled_back,omitzero"`
	Silence    Silence `json:"silence,omitzero"`
	// Appliances counts all the agents of the object. Report, and the fields that go with it, are of the one that fares worst.
	Appliances ReportCounts `json:"appliances,omitzero"`

	hash    proof.Hash    // This is that of the version.
	head    proof.Version // This was the object's head when it was asked.
	before  proof.Version // This is the version before the rollout's, in a revert.
	trial   time.Duration // This is the longest trial that any of its agents has under way.
	awaited int           // This counts its silent appliances that still owe a report.
	vouches bool          // The version is still the head, and an appliance's success with it may pass a wave.

	uncompared bool // The ID has committed the planned version, whose contents could not be compared with the plan's.
}

// outside is the state of an object that had to be asked, but that the rollout is not meant for. No report has it.
const outside State = "outside"

// judge tells the state of a rollout on an object from the ID's verdict there.
type judge struct {
	Fleet
	plan   *plan
	undone *judge // This judges the rollout that a revert undoes.
	// isKnown, if set, reports whether a version has been found to be the rollout's before.
	isKnown func(object string, hash proof.Hash) bool
	// shared is contents that many objects got, once one of them has been read.
	shared atomic.Pointer[sharedContents]
}

type sharedContents struct {
	digest   proof.Hash
	contents []byte
}

func (f Fleet) newJudge(p *plan) *judge {
	j := &judge{Fleet: f, plan: p}
	if p.undoes != nil {
		j.undone = f.newJudge(p.undoes)
	}
	return j
}

// askAll makes a call for each entry, and passes on the states in order. After an error, those that got no answer are Unknown.
func (j *judge) askAll(ctx context.Context, entries iter.Seq[entry], how idCall, tick func(done int), each func(Status)) error {
	return j.sweepEntries(ctx, entries, pacing{}, tick, each, func(ctx context.Context, _ int, e entry, s *sweep, done func(Status)) {
		done(j.status(ctx, e, how, s))
	})
}

// pacing limits how many of some jobs start in a second. The others are done first, at full speed. A rate of 0 is no limit.
type pacing struct {
	rate    float64
	applies func(ctx context.Context, place int, e entry) bool
}

// sweepEntries does a job for each entry, which gets the entry's place, and passes on the states in order.
func (f Fleet) sweepEntries(ctx context.Context, entries iter.Seq[entry], paced pacing, tick func(done int), each func(Status),
	job func(ctx context.Context, place int, e entry, s *sweep, done func(Status)),
) (err error) {
	var due time.Duration
	for before, batch := range batches(entries, batchSize) {
		statuses := make([]Status, len(batch))
		doRest := func(rate float64, putsOff func(context.Context, int, entry) bool) error {
			var rest []int
			for i := range statuses {
				if statuses[i].State == "" {
					rest = append(rest, i)
				}
			}
			s := f.contentsSweep(nil)
			if rate > 0 {
				s.rate, s.due = rate, due
			}
			if tick != nil && putsOff == nil {
				s.onTick = func(done int) { tick(before + len(batch) - len(rest) + done) }
			}
			defer func() { due = max(due, s.due) }()
			return s.runPipelined(ctx, len(rest), func(ctx context.Context, n int, done func(error)) {
				i := rest[n]
				if putsOff != nil && putsOff(ctx, before+i, batch[i]) {
					done(nil)
					return
				}
				job(ctx, before+i, batch[i], s, func(status Status) {
					statuses[i] = status
					done(fatal(status.Cause))
				})
			})
		}
		if err == nil && paced.rate > 0 {
			err = doRest(0, paced.applies)
		}
		if err == nil {
			err = doRest(paced.rate, nil)
		}
		for i, status := range statuses {
			if status.State == "" {
				status = Status{Object: batch[i].Object, State: Unknown, Cause: err}
			}
			each(status)
		}
	}
	return err
}

func (j *judge) status(ctx context.Context, e entry, how idCall, s *sweep) Status {
	a, err := how(ctx, e.Object, j.plan.id)
	switch err = cmp.Or(err, a.Cause); {
	case errors.Is(err, link.ErrTooOld):
		return Status{Object: e.Object, State: TooOld}
	case err != nil:
		return Status{Object: e.Object, State: Unknown, Cause: err}
	case a.State == Committed:
		own, err := j.isOwn(ctx, e, a, s)
		if gone := isGone(err); own || gone {
			return Status{Object: e.Object, State: Committed, Version: a.Version, hash: a.Hash, head: a.Head, uncompared: gone || j.isOperator()}
		} else if err != nil {
			return Status{Object: e.Object, State: Unknown, Cause: err}
		}
		return Status{Object: e.Object, State: Reused}
	case j.plan.old != nil && !j.plan.old.aimsAt(e.Object):
		return Status{Object: e.Object, State: outside}
	case j.undone != nil: // A revert starts from the version that it undoes.
		undone := j.undone.status(ctx, e, j.Client.Lookup, s)
		if undone.State == Unknown {
			return undone
		} else if undone.State != Committed {
			return Status{Object: e.Object, State: outside}
		}
		e.Start = undone.Version
	}
	switch {
	case a.State == Closed && a.Version > e.Start, a.State == Unknown && a.Head > e.Start:
		return Status{Object: e.Object, State: Moved}
	case a.State == Closed:
		return Status{Object: e.Object, State: Closed}
	}
	return Status{Object: e.Object, State: Pending}
}

// isOwn reports whether a commit with the ID is the planned one, since any writer of an object may use the ID there.
// It fails if the cluster no longer has what it would compare.
func (j *judge) isOwn(ctx context.Context, e entry, a Answer, s *sweep) (bool, error) {
	switch p := j.plan; {
	case j.isKnown != nil && j.isKnown(e.Object, a.Hash):
		return true, nil
	case p.old != nil:
		return j.isRecorded(ctx, e.Object, a, s)
	case p.Change.Reverts != proof.ID{}:
		return j.isRevertOf(ctx, p.Change.Reverts, e.Object, a, s)
	case !e.owns(a.Version):
		return false, nil
	default:
		return j.hasDigest(ctx, e.Object, a, cmp.Or(e.Digest, p.Change.Digest), s)
	}
}

// isRecorded is isOwn for a rollout without a plan. Where it has no record either, it made every version with its ID but a deletion.
func (j *judge) isRecorded(ctx context.Context, object string, a Answer, s *sweep) (own bool, err error) {
	runs := j.plan.old.runsOver(object)
	if len(runs) == 0 {
		return !a.Deletes, nil
	}
	for _, r := range runs {
		if digest := cmp.Or(r.change.Digest, r.entries[object].Digest); !digest.IsZero() {
			own, err = j.hasDigest(ctx, object, a, digest, s)
		} else if r.change.Reverts != (proof.ID{}) {
			own, err = j.isRevertOf(ctx, r.change.Reverts, object, a, s)
		}
		if own || err != nil {
			break
		}
	}
	return own, err
}

// hasDigest reports whether a commit's contents have a digest.
func (j *judge) hasDigest(ctx context.Context, object string, a Answer, digest proof.Hash, s *sweep) (bool, error) {
	if shared := j.shared.Load(); shared != nil && shared.digest == digest {
		return a.Verdict.Matches(shared.contents), nil
	}
	if a.Deletes {
		return false, nil
	}
	if j.isOperator() { // It has no more to go by than if the contents had been dropped.
		return true, nil
	}
	contents, err := j.Client.Read(ctx, object, a.Version)
	own := err == nil && sha256.Sum256(contents) == digest
	if own && digest == j.plan.Change.Digest || own && j.plan.old != nil {
		j.shared.Store(&sharedContents{digest, bytes.Clone(contents)})
	}
	if j.plan.Change.Digest.IsZero() {
		s.holds(contents)
	}
	return own, err
}

// isRevertOf reports whether a commit follows a version of a rollout, and repeats the one before that.
func (j *judge) isRevertOf(ctx context.Context, undone proof.ID, object string, a Answer, s *sweep) (bool, error) {
	if a.Version <= 2 {
		return false, nil
	}
	replaced, err := j.Client.Receipt(ctx, object, a.Version-1)
	if err != nil || replaced.ID != undone {
		return false, err
	}
	if j.isOperator() {
		return true, nil
	}
	earlier, err := j.Client.Read(ctx, object, a.Version-2)
	if s.holds(earlier); errors.Is(err, ErrDeleted) {
		return a.Deletes, nil
	}
	return err == nil && a.Verdict.Matches(earlier), err
}

// isGone reports whether an error says that no replica has a version's contents any more.
func isGone(err error) bool { return errors.Is(err, ErrDropped) || errors.Is(err, link.ErrDamaged) }

func unlessGone(err error) error {
	if isGone(err) {
		return nil
	}
	return err
}
