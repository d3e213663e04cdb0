package scrub

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A split or a move ends without a replica that is down, and takes placeholders for the contents that only that one has.
// They are then in no store of the group's. But they are still at the same position in one of a shard that this one
// was split from, or in a store that some node has kept of a former replica.

// search is how far a replica has come in looking for a chunk's damaged contents.
type search struct {
	// These say whether all who may have them could answer at the last attempt.
	peersAnswered, othersAnswered bool
	// A kept store never changes, so each node is asked only until it has answered, and again after each scrub.
	begun   bool
	keepers []uint32 // These nodes have yet to answer. Chunks share the slice, so it is never changed.
}

// MendFromOtherStores asks those stores for the contents that Mend has just sought in vain.
func (sc *Scrubber) MendFromOtherStores(ctx context.Context, m *pb.ClusterMap) {
	sc.mu.Lock()
	due := slices.DeleteFunc(slices.Clone(sc.unmended), func(u unmended) bool { return u.count == 0 || u.askedAt <= sc.searchedAt })
	sc.mu.Unlock()
	if len(due) == 0 {
		return
	}
	sc.searchedAt = sc.Runtime.Elapsed()
	round := searchRound{Scrubber: sc, store: sc.Replica.Store(), asker: sc.Replica.NewAsker(), due: due}
	defer round.asker.Close()
	lineage := sc.lineage(m)
	for _, shard := range lineage {
		for _, member := range shard.Members {
			if shard.Id != sc.ShardID {
				round.askReplica(ctx, member.Node, shard.Id)
			}
		}
	}
	var keepers []uint32
	for _, node := range m.Nodes {
		awaited := func(u unmended) bool { return !u.begun || slices.Contains(u.keepers, node.Id) }
		if slices.ContainsFunc(due, awaited) && !round.askKeeper(ctx, node.Id, lineage) {
			keepers = append(keepers, node.Id)
		}
	}
	if round.mended > 0 {
		sc.syncMended(round.store)
		sc.Logger.Warn("found damaged contents", "mended_from_other_stores", round.mended)
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	sc.counts.mended += uint64(round.mended)
	for i := range sc.unmended {
		if u := &sc.unmended[i]; slices.ContainsFunc(due, func(asked unmended) bool { return asked.chunk == u.chunk }) {
			u.othersAnswered, u.begun, u.keepers = !round.unsure, true, keepers
		}
	}
}

// lineage returns the replica's shard, and those that it was split from.
func (sc *Scrubber) lineage(m *pb.ClusterMap) []*pb.ShardInfo {
	first := sc.Replica.Shard().First
	return slices.DeleteFunc(slices.Clone(m.Shards), func(s *pb.ShardInfo) bool {
		return s.Id != sc.ShardID && (first <= s.Last || s.AsMade().Last < first)
	})
}

// searchRound is one call of MendFromOtherStores.
type searchRound struct {
	*Scrubber
	store  *store.Store
	asker  Asker
	due    []unmended
	mended int
	unsure bool // Some node may have more than it has sent.
}

// askReplica asks a node's replica of an ancestor.
func (s *searchRound) askReplica(ctx context.Context, node, shard uint32) {
	for _, u := range s.due {
		frame, err := s.asker.Ask(ctx, node, &pb.TransferRequest{Promise: &pb.Promise{Shard: shard}, Chunk: uint64(u.chunk), Unhurried: true})
		if err != nil {
			s.unsure = true
			return
		}
		s.take(u.chunk, frame)
	}
}

// askKeeper reports whether it has searched all stores that a node has kept of some shards.
func (s *searchRound) askKeeper(ctx context.Context, node uint32, shards []*pb.ShardInfo) bool {
	for _, shard := range shards {
		promise := &pb.Promise{Shard: shard.Id, Replica: shard.MemberOn(node).GetReplica()}
	stores:
		for number := uint32(pb.FirstKept); ; number++ {
			for _, u := range s.due {
				frame, err := s.asker.Ask(ctx, node, &pb.TransferRequest{Promise: promise, Chunk: uint64(u.chunk), Aside: number, Unhurried: true})
				if err != nil {
					s.unsure = true
					return false
				}
				if !s.take(u.chunk, frame) {
					return false
				}
				if frame.Offer == nil { // It has no store with that number.
					break stores
				}
			}
		}
	}
	return true
}

// take mends a chunk with an answer, and reports whether there is no need to ask again.
func (s *searchRound) take(chunk store.Chunk, frame *pb.Transfer) (done bool) {
	mended, err := s.store.MendFromAncestor(chunk, frame.Rows)
	if s.Note(s.store, err, false); mended > 0 && err == nil {
		s.mended += mended
		s.toMend(unmended{chunk: chunk}) // Mend counts again what is left.
	}
	done = err == nil && !frame.Unsure
	s.unsure = s.unsure || !done
	return done
}
