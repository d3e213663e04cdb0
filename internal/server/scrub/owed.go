package scrub

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A store keeps a replica's promise only together with the contents that it points to. If the log or the store has been put back,
// those pointers may dangle (store/suspect.go). The replica then owes those chunks:
//
//   - It stays out of its group until it has mended them, or a peer that is in the group lacks them too.
//   - No placeholder stands for them in any replica's copy of its store.
//   - They are not saved as known damage, so each start finds them again.
//
// So a group serves without some contents only if they have been damaged on a disk that kept its promise.

// owedAtOnce is how many such chunks a replica asks for side by side.
const owedAtOnce = 8

// SetLogIsOlder says whether the node's log is behind the replica's promise. While it is,
// the replica owes all contents that its store is found to lack when it is opened, and not only those whose pointers dangle.
func (sc *Scrubber) SetLogIsOlder(older bool) { sc.logIsOlder = older }

// FindOwed takes on what a store owes, and returns all its damage that should not wait for a scrub.
// Unsure says that other damage may hide more. After an error, the store must not be used.
func (sc *Scrubber) FindOwed(s *store.Store) (damaged []store.Chunk, unsure bool, _ error) {
	found, err := s.Suspect()
	noted, unread := s.NotedDamage()
	if sc.Note(s, err, false); FailedToRead(err) || unread != nil {
		return nil, true, cmp.Or(unread, err)
	}
	owed := found.Dangling
	if sc.logIsOlder {
		owed = slices.Clone(found.Damaged)
	}
	slices.Sort(noted)
	owed = slices.DeleteFunc(owed, func(chunk store.Chunk) bool { return among(noted, chunk) })
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.owed = union(sc.owed, owed)
	return union(noted, found.Damaged), err != nil, nil
}

func union(a, b []store.Chunk) []store.Chunk {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func among(sorted []store.Chunk, chunk store.Chunk) bool {
	_, found := slices.BinarySearch(sorted, chunk)
	return found
}

// Owed counts the chunks that the replica owes.
func (sc *Scrubber) Owed() int {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return len(sc.owed)
}

// OwesAny reports whether some rows have a placeholder for contents that the replica owes.
func (sc *Scrubber) OwesAny(rows []*pb.Transfer_Row) bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return slices.ContainsFunc(rows, func(row *pb.Transfer_Row) bool {
		chunk, lost := store.Lost(row)
		return lost && among(sc.owed, chunk)
	})
}

// MendOwed asks the peers once for each chunk that the replica owes. It is for the replica's goroutine.
func (sc *Scrubber) MendOwed(ctx context.Context) error {
	s, owed := sc.Replica.Store(), sc.owed
	settled, errs := make([]bool, len(owed)), make([]error, owedAtOnce)
	host.Each(sc.Runtime, owedAtOnce, min(owedAtOnce, len(owed)), func(lane int) {
		peers, asker := sc.Replica.Peers(), sc.Replica.NewAsker()
		defer asker.Close()
		for i := lane; i < len(owed) && errs[lane] == nil && ctx.Err() == nil; i += owedAtOnce {
			mended, left, heard, err := sc.mendChunk(ctx, asker, s, owed[i], &peers)
			settled[i], errs[lane] = left == 0 || heard.complete > 0, err
			sc.mu.Lock()
			sc.counts.mended += uint64(mended)
			sc.mu.Unlock()
		}
	})
	if err := cmp.Or(errs...); err != nil || !slices.Contains(settled, true) {
		return err
	}
	if err := s.SyncMended(); err != nil {
		return err
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.owed = nil
	for i, chunk := range owed {
		if !settled[i] {
			sc.owed = append(sc.owed, chunk)
		}
	}
	return nil
}
