package fleet

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// mark tells the profiles that can't read a rollout's record one thing about it. It is an ID that is closed on
// proof.RolloutsBegun. Any writer can set one, so a mark only ever makes a run refuse, and only where that has no record yet.
type mark string

const (
	markBegun   mark = "begun"
	markWaves   mark = "waves"
	markAborted mark = "aborted" // It does not say under which prefix.
)

// of returns the mark's ID for a rollout. That has the rollout's date, so the two grow too old together.
func (m mark) of(id proof.ID) proof.ID {
	if m != markBegun {
		sum := sha256.Sum256(append(id[:], m...))
		copy(id[9:], sum[:])
	}
	return id
}

func (s *survey) setMark(ctx context.Context, m mark) error {
	return s.withIdleTimeout(ctx, func(ctx context.Context, _ func()) error { return markError(s.Client.Mark(ctx, m.of(s.id))) })
}

// readMark returns Closed if the mark is set, Unknown if it is not, and the empty state if there can be none.
// A profile that may read every record has no use for marks, and doesn't ask.
func (s *survey) readMark(ctx context.Context, m mark) (State, error) {
	if s.Identity.CanRead("") {
		return "", nil
	}
	a, err := s.lookUpMark(ctx, m)
	return a.State, err
}

// lookUpMark returns the zero Answer if there can be no mark.
func (s *survey) lookUpMark(ctx context.Context, m mark) (found Answer, err error) {
	err = s.withIdleTimeout(ctx, func(ctx context.Context, _ func()) error {
		a, err := s.Client.Lookup(ctx, proof.RolloutsBegun, m.of(s.id))
		if err == nil {
			found = a
		}
		return markError(err)
	})
	return found, err
}

// markError lets a call go on where there can be no mark: on a node of an earlier release, or for an ID that is too old for that shard.
func markError(err error) error {
	if errors.Is(err, link.ErrDenied) {
		return nil
	}
	return fatal(err)
}
