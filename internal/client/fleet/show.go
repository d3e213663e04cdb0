package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrNoRollout means that nothing under a prefix shows that a rollout with the ID ever began.
var ErrNoRollout = errors.New("no rollout")

// Query names a rollout. The library's RolloutQuery describes the fields.
type Query struct {
	ID       proof.ID
	Prefix   string
	Progress func(stage string, done, total int)
}

// Report is the state of a rollout's objects, in the order of their names.
type Report struct {
	Objects []Status
	Aborted bool
	// Others are the objects that a revert leaves out, since the ID has committed other contents there than the rollout's.
	Others []string
}

// Status is the state of a rollout on one object.
type Status struct {
	Object string `json:"object"`
	State  State  `json:"state"`
	// Version is the one that the ID committed, if it did.
	Version proof.Version `json:"version,omitzero"`
	// Cause is why the state is unknown.
	Cause error `json:"-"`
	// Report is what the object's appliance says of that version: Applied, Failed or Silent. Only Show and waves set it.
	Report State `json:"report,omitzero"`
	// ReportObject is where it says so, and Error why it failed. That is the appliance's own text.
	ReportObject string `json:"report_object,omitzero"`
	Error        string `json:"error,omitzero"`

	hash    proof.Hash // This is that of the version.
	deleted bool       // The object was deleted when the reports were counted.
	heard   bool       // An agent of the object had reported on that version, or on a later one.
	lagging bool       // An agent of the object had reported only on earlier ones, or on none.
}

func (q Query) ticker(stage string, total int) func(done int) {
	if q.Progress == nil {
		return nil
	}
	return func(done int) { q.Progress(stage, done, total) }
}

// Show asks every object for the ID's verdict, and reads the appliances' reports. It changes nothing.
func (f Fleet) Show(ctx context.Context, q Query) (Report, error) {
	s, err := f.survey(ctx, q.ID, q.Prefix)
	if err != nil {
		return Report{}, err
	}
	report, err := s.report(ctx, q, "checking", f.Identity.CanRead, f.Client.Lookup)
	if err == nil && len(s.lengths) == 0 && !slices.ContainsFunc(report.Objects, func(o Status) bool { return o.State != Pending }) {
		return Report{}, s.noRollout()
	} else if err != nil {
		return report, err
	}
	if err := f.newTally().count(ctx, report.Objects, q.Progress); err != nil {
		return Report{}, fmt.Errorf("reading the reports: %w", err)
	}
	return report, nil
}

func (s *survey) noRollout() error {
	return fmt.Errorf("%w under %q has the ID %s", ErrNoRollout, s.prefix, s.id)
}

// report makes a call on every object, and sorts the answers. After an error, those that got none are Unknown.
// It also makes the call on each unlisted object that is allowed, and reports those where the ID has committed, or may have.
func (s *survey) report(ctx context.Context, q Query, stage string, allowed func(object string) bool,
	call func(context.Context, string, proof.ID) (Answer, error),
) (Report, error) {
	known := s.objects()
	objects := slices.Concat(known, s.unlisted(known, allowed))
	statuses, judge := make([]Status, len(objects)), &judge{survey: s, asking: s.contentsSweep(q.ticker(stage, len(objects)))}
	err := judge.asking.run(ctx, len(objects), func(ctx context.Context, i int) error {
		statuses[i] = judge.ask(ctx, objects[i], call)
		return fatal(statuses[i].Cause)
	})
	report := Report{Aborted: s.aborted(s.prefix)}
	for i, status := range statuses {
		if status.State == "" {
			status = Status{Object: objects[i], State: Unknown, Cause: err}
		}
		if status.State == Committed || status.State == Unknown || i < len(known) && s.aimsAt(status.Object) {
			report.Objects = append(report.Objects, status)
		}
	}
	slices.SortFunc(report.Objects, func(a, b Status) int { return cmp.Compare(a.Object, b.Object) })
	return report, err
}

// aimsAt reports whether an object is one that the rollout is meant for, as far as its records tell.
func (s *survey) aimsAt(object string) bool {
	runs := s.runsOver(object)
	return len(runs) == 0 || slices.ContainsFunc(runs, func(r *record) bool {
		if e, listed := r.entries[object]; r.change.Digest.IsZero() {
			return listed && e.Digest.IsZero() != r.change.PerObject
		}
		return len(r.matches) == 0 || slices.ContainsFunc(r.matches, func(pattern string) bool { return Matches(pattern, object) })
	})
}

// Matches reports whether an object's name matches a pattern of path.Match. The empty pattern matches every name.
func Matches(pattern, object string) bool {
	matched, _ := path.Match(pattern, object) // A bad pattern matches nothing.
	return matched || pattern == ""
}

// judge tells the state of a rollout on an object from the ID's verdict there.
type judge struct {
	*survey
	asking *sweep
	// shared is contents that many objects got, once one of them has been read.
	shared atomic.Pointer[sharedContents]
}

type sharedContents struct {
	digest   proof.Hash
	contents []byte
}

func (j *judge) ask(ctx context.Context, object string, call func(context.Context, string, proof.ID) (Answer, error)) Status {
	a, err := call(ctx, object, j.id)
	a.Cause = cmp.Or(err, a.Cause)
	status := Status{Object: object, State: a.State}
	switch {
	case errors.Is(a.Cause, link.ErrTooOld):
		status.State = TooOld
	case a.Cause != nil:
		status.State, status.Cause = Unknown, a.Cause
	case a.State == Committed:
		if own, err := j.isOwn(ctx, object, a); err != nil {
			status.State, status.Cause = Unknown, err
		} else if !own {
			status.State = Reused
		} else {
			status.Version, status.hash = a.Version, a.Hash
		}
	case a.State == Closed && a.Version > j.start(object), a.State == Unknown && j.head(object) > j.start(object):
		status.State = Moved
	case a.State == Unknown && j.aborted(object) && j.head(object) == 0:
		status.State = Closed
	case a.State == Unknown:
		status.State = Pending
	}
	return status
}

// isOwn reports whether a commit with the ID was the rollout's, since an appliance may use the ID on its own objects.
func (j *judge) isOwn(ctx context.Context, object string, a Answer) (bool, error) {
	runs := j.runsOver(object)
	for _, r := range runs {
		if own, err := j.isWorkOf(ctx, r, object, a); own || err != nil {
			return own, err
		}
	}
	if head := j.listed(object); len(runs) == 0 && head.Deleted && head.Version == a.Version {
		return j.mayBeARevertsDeletion(ctx, object, a.Version)
	}
	return len(runs) == 0, nil // With no record, there is nothing to compare.
}

// mayBeARevertsDeletion goes by the history alone. A revert deletes only an object that had been deleted before the version that it undoes.
func (j *judge) mayBeARevertsDeletion(ctx context.Context, object string, deletion proof.Version) (bool, error) {
	if deletion <= 2 {
		return false, nil
	}
	earlier, err := j.Client.Receipt(ctx, object, deletion-2)
	if errors.Is(err, ErrDropped) {
		return true, nil
	}
	return err == nil && earlier.Deletes(), err
}

// isWorkOf reports whether a commit has the contents that one record gives the object.
func (j *judge) isWorkOf(ctx context.Context, run *record, object string, a Answer) (bool, error) {
	c := run.change
	if shared := j.shared.Load(); shared != nil && shared.digest == c.Digest {
		return a.Verdict.Matches(shared.contents), nil
	}
	digest := cmp.Or(c.Digest, run.entries[object].Digest)
	// The head may have been listed before the commit, so only the records count here.
	onStart := j.covered(object, func(r *record) bool {
		e, listed := r.entries[object]
		return listed && e.Start+1 == a.Version
	})
	if digest.IsZero() {
		return onStart && !c.PerObject, nil
	}
	contents, err := j.Client.Read(ctx, object, a.Version)
	if c.PerObject {
		j.asking.holds(contents)
	}
	switch {
	case errors.Is(err, ErrDropped) || errors.Is(err, link.ErrDamaged):
		return onStart, nil
	case errors.Is(err, ErrDeleted):
		return false, nil
	}
	own := err == nil && sha256.Sum256(contents) == digest
	if own && !c.PerObject {
		j.shared.Store(&sharedContents{digest, contents})
	}
	return own, err
}
