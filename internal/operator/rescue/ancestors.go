package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// If nothing is left of a shard's own copies, a salvage turns to the shards that had its range before. A parent's store has that range
// until their split has ended, and the nodes keep the stores of a shard whose loss was accepted.

// ancestor is such a shard, with the copies of it that a later one may go on from.
type ancestor struct {
	*pb.ShardInfo
	view     view // Its map has the ancestor, even if that has been replaced.
	copies   []offer
	before   uint64   // A loss has given up its log from this entry on. It is 0 if none has.
	unusable []string // These copies have applied such entries, or may be on a node that is silent.
}

// findAncestor asks every node for its copies of one of a shard's earlier owners.
func (a *Admin) findAncestor(ctx context.Context, v view, shard, owner *pb.ShardInfo) ancestor {
	from := ancestor{ShardInfo: v.Map.Shard(owner.Id), view: v}
	if from.ShardInfo == nil { // Its stores tell how much of its range it has kept.
		from.ShardInfo = &pb.ShardInfo{Id: owner.Id, First: owner.First, Last: owner.First, Origin: &pb.Origin{Last: owner.Last}, Loss: owner.Loss}
		from.view = view{v.CloneVT()}
		from.view.Map.Shards = append(from.view.Map.Shards, from.ShardInfo)
		for _, node := range v.Map.Nodes {
			if !v.answers(node.Id) {
				from.unusable = append(from.unusable, fmt.Sprintf("%s, which does not answer, and may have kept a store of shard %d", node.Name, from.Id))
			}
		}
	}
	if cut := cutOf(v.Map, shard, from.Id, math.MaxUint64); cut != nil && cut.Shard != from.Id {
		return ancestor{ShardInfo: from.ShardInfo, view: from.view} // All of its epoch has been given up.
	} else if cut != nil {
		from.before = cut.Index + 1
	}
	for _, o := range a.withAsides(ctx, from.view, from.ShardInfo, a.offers(ctx, v.Map, from.ShardInfo)) {
		if from.before != 0 && o.StoreIndex >= from.before {
			from.unusable = append(from.unusable, fmt.Sprintf("%s, which has shard %d beyond entry %d, where its loss was accepted", o, from.Id, from.before-1))
		} else {
			from.copies = append(from.copies, o)
		}
	}
	return from
}

// earlierOwners is ownersOf without the shard itself, and without those of a cluster that this one was restored from.
func earlierOwners(m *pb.ClusterMap, shard *pb.ShardInfo) []*pb.ShardInfo {
	owners := ownersOf(m, shard)
	if i := slices.IndexFunc(owners, func(s *pb.ShardInfo) bool { return s.Loss != nil && s.Loss.Epoch <= m.Settings.FirstEpoch }); i >= 0 {
		owners = owners[:i+1]
	}
	return slices.DeleteFunc(owners, func(s *pb.ShardInfo) bool { return s.Id == shard.Id })
}

// withPredecessors adds, to the copies of a shard that are all empty, those of the replaced shards that a salvage would turn to.
func (a *Admin) withPredecessors(ctx context.Context, v view, shard *pb.ShardInfo, copies []offer) []offer {
	if len(copies) > 0 && copies[0].Commit > 0 {
		return copies
	}
	for _, owner := range earlierOwners(v.Map, shard) {
		if v.Map.Shard(owner.Id) != nil {
			continue
		}
		from := a.findAncestor(ctx, v, shard, owner)
		for _, o := range from.copies {
			if o.Kept == nil || o.Kept.Last >= shard.Last {
				last := min(o.Commit, cmp.Or(from.before, math.MaxUint64)-1)
				copies = append(copies, offer{o.node, &pb.Offer{Commit: last, LastIndex: last}})
			}
		}
	}
	return copies
}

// salvageUnseeded improves on the empty part of a shard that has replaced another, if it can.
func (s *search) salvageUnseeded(ctx context.Context, now view, empty *pb.Part) (*pb.Part, error) {
	cause := fmt.Errorf("no replica has the backup from which shard %d was to start", empty.Shard.Id)
	saved, unusable, err := s.salvageAncestor(ctx, now, cause)
	if saved == nil && err == nil { // The search may have replaced the file.
		saved, err = s.saveNothing(cause)
	}
	if err != nil {
		return nil, err
	}
	if saved.Unread = slices.Concat(saved.Unread, unusable, empty.Unread); empty.Reached > saved.Log.LastIndex {
		saved.Reached = empty.Reached
	}
	return saved, nil
}

// salvageAncestor takes a shard's range from the latest of its earlier owners that has it. If none has, it names the copies that it could not use.
func (s *search) salvageAncestor(ctx context.Context, now view, cause error) (_ *pb.Part, unusable []string, _ error) {
	for _, owner := range earlierOwners(now.Map, s.part.Shard) {
		from := s.findAncestor(ctx, now, s.part.Shard, owner)
		saved, failed, err := s.salvageFrom(ctx, from)
		if unusable = slices.Concat(unusable, from.unusable, failed); err != nil {
			return nil, nil, err
		} else if saved != nil {
			taken := fmt.Sprintf("%v. It is taken from shard %d, which has nothing that followed the split or the loss", cause, from.Id)
			saved.Unread = slices.Concat([]string{taken}, saved.Unread, unusable)
			return saved, nil, nil
		}
	}
	return nil, unusable, context.Cause(ctx)
}

// salvageFrom saves the best of an ancestor's copies that has the shard's range, or returns nil. It names those that it has failed to read.
func (s *search) salvageFrom(ctx context.Context, from ancestor) (_ *pb.Part, failed []string, _ error) {
	shard, copies := s.part.Shard, from.copies
	inner := search{copier: s.newCopier(s.dir, s.start, shard.Id, from.ShardInfo)}
	for inner.before = from.before; len(copies) > 0; {
		saved, err := inner.bestOf(ctx, from.view, copies, true)
		if errors.As(err, new(sourceError)) {
			failed, copies = append(failed, link.Printable(fmt.Sprintf("shard %d: %v", from.Id, err))), copies[1:]
			continue
		} else if err != nil {
			return nil, nil, err
		}
		saved.Shard, saved.Source, saved.Halted, saved.Reached = shard, from.ShardInfo, false, 0
		census, err := verify(s.dir, saved, func() { s.Progress(fmt.Sprintf("shard %d: looking for it in shard %d", shard.Id, from.Id)) })
		if err == nil && saved.Log.LastIndex > 0 && census.holds(saved, shard) && (from.before == 0 || saved.Log.LastIndex < from.before) {
			s.lacks = inner.lacks
			return saved, failed, nil
		}
		// The store may still have the rows that its log goes on to give up.
		if end := census.lastSplitEnd(); end != 0 && (inner.before == 0 || end < inner.before) {
			inner.before = end
		} else {
			copies = copies[1:]
		}
	}
	return nil, slices.Compact(failed), nil
}
