package sim

import (
	"context"
	"errors"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// application names the part of an appliance that acts on one object's versions.
type application struct{ machine, object string }

// catchUp starts as the library's manual says. The application never acts on its own receipts, as if it were always
// killed just after them, and its record outlives whatever happens to the state directory. It must still be given
// every version once and in order, apart from those that a retention has dropped.
func (s *sim) catchUp(ctx context.Context, c *caller, session *check.Session, object string) error {
	who := application{c.process.Machine.Name, object}
	at, end := s.applied[who], session.Head()
	if at.Version > end.Version && !s.losing {
		return nil // another of its tasks has a later session
	}
	err := session.MissedSince(ctx, at, func(v ledgerlock.Verdict, err error) {
		switch gap, dropped := errors.AsType[*ledgerlock.DroppedError](err); {
		case dropped:
			at = gap.Through
		case err != nil:
		case v.Receipt.Previous != at.Hash:
			s.failf("%s has applied version %d of %s, and is given version %d", who.machine, at.Version, object, v.Receipt.Version)
		default:
			at = v.Receipt.Head()
		}
		if at.Version > s.applied[who].Version {
			s.applied[who] = at
			s.counts["versions applied"]++
		}
	})
	switch {
	case errors.Is(err, ledgerlock.ErrNotFound) && s.losing:
		delete(s.applied, who)
	case errors.Is(err, ledgerlock.ErrNotFound), err == nil && at.Version < end.Version:
		s.failf("%s is left at version %d of %s, whose head is %d: %v", who.machine, at.Version, object, end.Version, err)
	}
	return err
}
