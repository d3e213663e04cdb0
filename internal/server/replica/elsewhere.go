package replica

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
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

// MendFromElsewhere asks those stores for the contents that Mend has just sought in vain.
func (r *Replica) MendFromElsewhere(ctx context.Context, m *pb.ClusterMap) {
	r.scrubbing.Lock()
	due := slices.DeleteFunc(slices.Clone(r.unmended), func(u unmended) bool { return u.count == 0 || u.askedAt <= r.searchedAt })
	r.scrubbing.Unlock()
	if len(due) == 0 {
		return
	}
	r.searchedAt = r.Runtime.Elapsed()
	round := searchRound{Replica: r, store: r.store.Load(), due: due}
	first := r.Shard().First
	lineage := slices.DeleteFunc(slices.Clone(m.Shards), func(s *pb.ShardInfo) bool {
		return s.Id != r.shard && (first <= s.Last || s.AsMade().Last < first)
	})
	for _, shard := range lineage {
		for _, member := range shard.Members {
			if shard.Id != r.shard {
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
		r.syncMended(round.store)
		r.Logger.Warn("found damaged contents", "mended_from_other_stores", round.mended)
	}
	r.scrubbing.Lock()
	defer r.scrubbing.Unlock()
	r.counts.mended += uint64(round.mended)
	for i := range r.unmended {
		if u := &r.unmended[i]; slices.ContainsFunc(due, func(asked unmended) bool { return asked.chunk == u.chunk }) {
			u.othersAnswered, u.begun, u.keepers = !round.unsure, true, keepers
		}
	}
}

// searchRound is one call of MendFromElsewhere.
type searchRound struct {
	*Replica
	store  *store.Store
	due    []unmended
	mended int
	unsure bool // Some node may have more than it has sent.
}

// askReplica asks a node's replica of an ancestor.
func (s *searchRound) askReplica(ctx context.Context, node, shard uint32) {
	for _, u := range s.due {
		source, err := s.ask(ctx, node, &pb.TransferRequest{Promise: &pb.Promise{Shard: shard}, Chunk: uint64(u.chunk), Unhurried: true})
		if err != nil {
			s.unsure = true
			return
		}
		source.close()
		s.take(u.chunk, source.first)
	}
}

// askKeeper reports whether it has searched all stores that a node has kept of some shards.
func (s *searchRound) askKeeper(ctx context.Context, node uint32, shards []*pb.ShardInfo) bool {
	for _, shard := range shards {
		promise := &pb.Promise{Shard: shard.Id, Replica: shard.MemberOn(node).GetReplica()}
	stores:
		for number := uint32(FirstKept); ; number++ {
			for _, u := range s.due {
				source, err := s.ask(ctx, node, &pb.TransferRequest{Promise: promise, Chunk: uint64(u.chunk), Aside: number, Unhurried: true})
				if err != nil {
					s.unsure = true
					return false
				}
				if source.close(); !s.take(u.chunk, source.first) {
					return false
				}
				if source.first.Offer == nil { // It has no store with that number.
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
	if s.note(s.store, err, false); mended > 0 && err == nil {
		s.mended += mended
		s.toMend(unmended{chunk: chunk}) // Mend counts again what is left.
	}
	done = err == nil && !frame.Unsure
	s.unsure = s.unsure || !done
	return done
}

// ServeKeptContents answers askKeeper from a kept store, which is nil if there is none with that number.
// Settled says that the node knows which stores those are.
func ServeKeptContents(conn *transport.Conn, request *pb.TransferRequest, kept *store.Config, settled bool) error {
	frame := &pb.Transfer{Unsure: !settled}
	if kept != nil {
		s, err := store.OpenReadOnly(*kept)
		if err == nil {
			frame.Rows, err = s.Contents(store.Chunk(request.Chunk))
			_ = s.Close() // It was only read.
		}
		frame.Offer, frame.Unsure = &pb.Offer{Aside: request.Aside}, err != nil && !store.IsDamage(err)
	}
	return sendLast(conn, frame)
}
