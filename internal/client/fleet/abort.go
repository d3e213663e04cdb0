package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An abort is a segment of the record. But a rollout that has filled the disks or its quota leaves no room for that,
// while IDs can still be closed. The abort then closes the ID on the record's stop object, which never has a version.
// No listing shows that, so it serves only for a record that has a segment, and whoever reads such a record looks there too.

// segmentWait is how long an abort waits for its segment, before it goes on without.
const segmentWait = 3 * time.Second

// ErrPartial means that an abort or a revert has covered only the parts of its prefix that the profile may write.
var ErrPartial = errors.New("only a part of the prefix is covered")

var errAbortUnrecorded = errors.New("the ID is closed on every object, but until the abort is recorded a run could still create others")

// Abort closes the ID on every object where it has not committed. The record says so first,
// which stops later runs from committing to objects that don't exist yet.
func (f Fleet) Abort(ctx context.Context, q Query) (Report, error) {
	s, err := f.survey(ctx, q.ID, q.Prefix)
	if err != nil {
		return Report{}, err
	}
	report, err := s.abort(ctx, q)
	return report, cmp.Or(err, s.checkWhole())
}

// checkWhole returns ErrPartial unless the profile may write the whole prefix. It can't see what the rest holds.
func (s *survey) checkWhole() error {
	if s.Identity.CanWrite(s.prefix) {
		return nil
	}
	return fmt.Errorf("%w: under %q, %s may write only %q, and the rollout may go on or stay elsewhere", ErrPartial, s.prefix, s.Identity, s.homes)
}

func (s *survey) abort(ctx context.Context, q Query) (Report, error) {
	objects := s.objects()
	if len(objects) == 0 && len(s.unlisted(nil, s.Identity.CanWrite)) == 0 {
		return Report{}, fmt.Errorf("no object starts with %q", s.prefix)
	}
	for _, object := range objects {
		if !s.Identity.CanWrite(object) {
			return Report{}, fmt.Errorf("%w: %s may not write %q: give a prefix that it may write", link.ErrDenied, s.Identity, object)
		}
	}
	recorded, err := s.stopRecords(ctx)
	if err != nil {
		return Report{}, err
	}
	report, err := s.report(ctx, q, "closing", s.Identity.CanWrite, s.Client.Resolve)
	if err != nil || recorded {
		return report, err
	}
	err = s.amend(ctx, s.homes, func(ctx context.Context, r *record, answered func()) error { return r.abort(ctx, s.Client, answered) })
	if err != nil {
		return report, fmt.Errorf("%w: %w", errAbortUnrecorded, err)
	}
	return s.report(ctx, q, "closing", s.Identity.CanWrite, s.Client.Resolve)
}

// stopRecords notes the abort in the homes' records, and then in those further down, whose writers may not be able to
// read the homes'. It reports whether all of them have it.
func (s *survey) stopRecords(ctx context.Context) (bool, error) {
	err := s.sweep(maxCalls, nil).run(ctx, len(s.homes), func(ctx context.Context, i int) error {
		return s.setMark(ctx, s.homes[i]+proof.RolloutAborts)
	})
	if err != nil {
		return false, err
	}
	if err := s.stopEach(ctx, s.homes); err != nil {
		return false, err
	}
	if err := s.refresh(ctx); err != nil {
		return false, err
	}
	narrower := s.narrower(func(*record) bool { return true })
	err = s.stopEach(ctx, narrower)
	if err == nil && len(narrower) > 0 {
		err = s.refresh(ctx)
	}
	return !slices.ContainsFunc(s.homes, func(home string) bool { return !s.records[home].aborted }), err
}

func (s *survey) stopEach(ctx context.Context, prefixes []string) error {
	sweep, hurried := s.sweep(widthFor(proof.MaxContents), nil), s.Fleet
	if hurried.IdleTimeout = segmentWait; s.IdleTimeout > 0 {
		sweep.idleTimeout += segmentWait
	}
	return sweep.run(ctx, len(prefixes), func(ctx context.Context, i int) error {
		r := s.records[prefixes[i]]
		// An appliance can't hold the abort up with a record of its own that is unreadable, or that never stops growing.
		err := hurried.withIdleTimeout(ctx, func(ctx context.Context, answered func()) (err error) {
			for tries := untrustedTries; tries > 0 && !r.aborted && err == nil; tries-- {
				err = r.write(ctx, s.Client, segment{Aborted: true}, answered)
			}
			return err
		})
		if err != nil && !errors.Is(err, link.ErrOverQuota) && !errors.As(err, new(link.Timeout)) && !errors.Is(err, errBadRecord) {
			return err
		} else if r.aborted || r.segments == 0 {
			return nil
		}
		sweep.answered()
		a, err := s.Client.Resolve(ctx, r.stopName(), s.id)
		if r.aborted = err == nil && a.State != Unknown; r.aborted {
			return nil
		}
		return fmt.Errorf("noting the abort: %w", cmp.Or(err, a.Cause))
	})
}

func (r *record) stopName() string { return r.prefix + proof.RolloutSegmentMark(r.id) + "stop" }

// readStop finds out whether an abort has closed the ID on the record's stop object.
func (r *record) readStop(ctx context.Context, client Client) error {
	if r.segments == 0 || r.aborted {
		return nil
	}
	a, err := client.Lookup(ctx, r.stopName(), r.id)
	if r.aborted = err == nil && a.State != Unknown; errors.Is(err, link.ErrTooOld) { // Such an ID creates nothing.
		return nil
	}
	return err
}
