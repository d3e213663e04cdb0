package sim

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// deletions is what the applications know of deletions between them.
type deletions struct {
	// levelFromStart says that the cluster is a new one. Otherwise it was upgraded, and the first deletion puts its level in use.
	levelFromStart bool
	mayBeDeleted   map[string]bool          // Somebody has set out to delete these objects.
	isDeletion     map[ledgerlock.Head]bool // This has each version that a write was told of.
}

// mayDelete makes one new change in ten a deletion.
func (s *sim) mayDelete(made *change) {
	if !made.update && s.Chance(0.1) {
		made.Contents, s.mayBeDeleted[made.Object] = check.Deletion, true
		s.counts["deletions"]++
	}
}

// checkListed checks that a listing agrees with a head's receipt, and has a deleted object only if that was asked for.
func (s *sim) checkListed(entry ledgerlock.Entry, withDeleted bool) {
	if deleted, known := s.isDeletion[entry.Head]; known && deleted != entry.Deleted || entry.Deleted && !withDeleted {
		s.failf("a listing has %+v, and its receipt says deleted=%v", entry, deleted)
	}
}

// requireAuthors checks that no version of a new cluster lacks its author, whatever has become of its contents or its replicas.
func (s *sim) requireAuthors(ctx context.Context, c *caller, object string) {
	_ = c.History(ctx, object, 0, func(v ledgerlock.Verdict) { // The audit has reported any error.
		if v.Author != "" {
			s.counts["authors read"]++
		} else if s.levelFromStart {
			s.failf("version %d of %s has no author", v.Receipt.Version, object)
		}
	})
}
