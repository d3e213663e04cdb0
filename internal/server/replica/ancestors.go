package replica

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A split ends without a replica that is down, and takes placeholders for the contents that only that one has.
// They are then in no store of the child's, but still in one of the shard that it was split from, at the same position.

// MendFromAncestors asks the shards that once held this one's range for the contents that Mend has just sought in vain.
func (r *Replica) MendFromAncestors(ctx context.Context, m *pb.ClusterMap) {
	r.scrubbing.Lock()
	due := slices.DeleteFunc(slices.Clone(r.unmended), func(u unmended) bool { return u.count == 0 || u.askedAt <= r.ancestorsAskedAt })
	r.scrubbing.Unlock()
	if len(due) == 0 {
		return
	}
	r.ancestorsAskedAt = r.Runtime.Elapsed()
	s, first, mended := r.store.Load(), r.Shard().First, 0
	for _, ancestor := range m.Shards {
		if first <= ancestor.Last || ancestor.AsMade().Last < first {
			continue
		}
		for _, member := range ancestor.Members {
			mended += r.mendFrom(ctx, s, member.Node, ancestor.Id, due)
		}
	}
	if mended > 0 {
		r.syncMended(s)
		r.Logger.Warn("found damaged contents", "mended_from_parent", mended)
	}
}

// mendFrom asks a node's replica of another shard for some chunks, until it fails to answer. It counts the contents that it has mended.
func (r *Replica) mendFrom(ctx context.Context, s *store.Store, node, shard uint32, due []unmended) (all int) {
	for _, u := range due {
		source, err := r.ask(ctx, node, &pb.TransferRequest{Promise: &pb.Promise{Shard: shard}, Chunk: uint64(u.chunk), Unhurried: true})
		if err != nil {
			break
		}
		source.close()
		mended, err := s.MendFromAncestor(u.chunk, source.first.Rows)
		if r.note(s, err, false); err != nil || mended == 0 {
			continue
		}
		all += mended
		r.toMend(unmended{chunk: u.chunk}) // Mend counts again what is left.
		r.scrubbing.Lock()
		r.counts.mended += uint64(mended)
		r.scrubbing.Unlock()
	}
	return all
}
