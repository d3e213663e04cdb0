package sim

import (
	"bytes"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// deletions is what the applications know of deletions between them.
type deletions struct {
	deletionIDs map[string][]ledgerlock.ID // Somebody has set out to delete each object under these.
	isDeletion  map[ledgerlock.Head]bool   // This has each version that a write was told of.
	omissions   []omission
}

// omission is an object that a listing lacked. Only its final chain can show whether it was deleted then.
type omission struct {
	object    string
	confirmed ledgerlock.Version // This had been confirmed before the listing began.
	ids       []ledgerlock.ID    // These deletions had been begun when it ended.
}

// mayDelete makes one new change in ten a deletion.
func (s *sim) mayDelete(made *change) {
	if !made.update && s.Chance(0.1) {
		made.Contents = check.Deletion
		s.counts["deletions"]++
	}
}

// noteDeletion comes before a change is sent.
func (s *sim) noteDeletion(made *change) {
	if bytes.Equal(made.Contents, check.Deletion) {
		s.deletionIDs[made.Object] = append(s.deletionIDs[made.Object], made.ID)
	}
}

// checkListed checks that a listing agrees with a head's receipt, and has a deleted object only if that was asked for.
func (s *sim) checkListed(entry ledgerlock.Entry, withDeleted bool) {
	if deleted, known := s.isDeletion[entry.Head]; known && deleted != entry.Deleted || entry.Deleted && !withDeleted {
		s.failf("a listing has %+v, and its receipt says deleted=%v", entry, deleted)
	}
}

// postponeOmission reports whether a deletion may explain why a listing lacks an object. If so, checkFinalChain will judge that.
func (s *sim) postponeOmission(object string, confirmed ledgerlock.Version) bool {
	ids := s.deletionIDs[object]
	if len(ids) > 0 {
		s.omissions = append(s.omissions, omission{object, confirmed, ids})
	}
	return len(ids) > 0
}

// checkFinalChain checks that no version of a new cluster lacks its author, whatever has become of its contents or its replicas,
// and that each listing which lacked the object could have found a deletion at its head.
func (s *sim) checkFinalChain(ctx context.Context, c *caller, object string) {
	var chain []ledgerlock.Verdict
	err := c.History(ctx, object, 0, func(v ledgerlock.Verdict) {
		if chain = append(chain, v); v.Author != "" {
			s.counts["authors read"]++
		} else {
			s.failf("version %d of %s has no author", v.Receipt.Version, object)
		}
	})
	if err != nil || len(chain) == 0 { // The audit has reported any error.
		return
	}
	for _, o := range s.omissions {
		if o.object != object || o.confirmed < chain[0].Receipt.Version { // A retention may have dropped the deletion.
			continue
		}
		s.counts["omissions from listings checked"]++
		if !slices.ContainsFunc(chain, func(v ledgerlock.Verdict) bool {
			return v.Receipt.Deleted && v.Receipt.Version >= o.confirmed && slices.Contains(o.ids, v.ID)
		}) {
			s.failf("a listing lacked %s, which was not deleted between version %d and that listing's end", object, o.confirmed)
		}
	}
}
