package fleet

import (
	"context"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A mark tells the profiles that can't read a rollout's record one thing about it. It is the rollout's ID, closed on
// proof.RolloutWaves or on an object that ends in proof.RolloutAborts. Runs of earlier releases set none, so a missing mark
// proves nothing. A mark only ever makes a run refuse, and only where that has no record yet.

func (s *survey) setMark(ctx context.Context, object string) error {
	return s.withIdleTimeout(ctx, func(ctx context.Context, _ func()) error { return markError(s.Client.Mark(ctx, object, s.id)) })
}

// isMarked reports whether the mark is set on an object. A profile that may read every record has no use for marks, and doesn't ask.
func (s *survey) isMarked(ctx context.Context, object string) (marked bool, err error) {
	if s.Identity.CanRead("") {
		return false, nil
	}
	err = s.withIdleTimeout(ctx, func(ctx context.Context, _ func()) error {
		a, err := s.Client.Lookup(ctx, object, s.id)
		marked = err == nil && a.State == Closed
		return markError(err)
	})
	return marked, err
}

// abortsAbove returns the objects that would have the mark of an abort over a home, whose record the profile can't read.
func (s *survey) abortsAbove() (objects []string) {
	seen := map[string]bool{}
	for _, home := range s.homes {
		for end := range home {
			if p := home[:end]; !seen[p] && !s.Identity.CanRead(p) {
				seen[p], objects = true, append(objects, p+proof.RolloutAborts)
			}
		}
	}
	return objects
}

// markError lets a call go on where there can be no mark: on a node of an earlier release, or for an ID that is too old for that shard.
func markError(err error) error {
	if errors.Is(err, link.ErrDenied) {
		return nil
	}
	return fatal(err)
}
