package rescue

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A child whose stores are gone makes no offer, though it may still have its logs. Until its split has ended,
// a store of its parent has the split snapshot that those logs follow.

// salvageLogs saves that snapshot, with the child's committed entries. It returns nil if it can read no snapshot, or no entry that follows one.
func (s *search) salvageLogs(ctx context.Context, now view, copies []offer) (*pb.Part, error) {
	child := now.Map.Shard(s.part.Shard.Id)
	if child.Parent == 0 {
		return nil, nil
	}
	for _, m := range now.Map.Shard(child.Parent).GetMembers() {
		node := now.Map.Node(m.Node)
		p, log, err := s.ask(ctx, node, asHeir(&pb.TransferRequest{Promise: committedTo(child.Id, math.MaxUint64)}, child))
		if err != nil {
			continue
		}
		if p.close(); !log.Bequest {
			continue
		}
		remains := s.newSurvivingLogs(ctx, now.Map, child.Id, copies, log.Commit)
		unread := s.readLogs(ctx, child.Id, copies, log.Commit, func(frame *pb.Transfer) {
			if frame.Offer != nil && child.Unborn { // A replica without a store names the founders, who are the voters as of the split.
				frame.Offer.Commit = max(frame.Offer.Commit, log.Commit)
			}
			remains.Add(frame)
		})
		var end ending
		if end.entries, end.recorded = remains.Committed(); len(end.entries) == 0 {
			break
		}
		source := offer{node, log}
		s.part.Current, s.part.Halted = false, false
		saved, err := s.copyFrom(ctx, source, log.Commit, s.newMender(now, child.Id, copies, source), end)
		if errors.As(err, new(sourceError)) {
			continue
		} else if err != nil {
			return nil, err
		}
		saved.Unread = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.unopened(now, child, copies), unread, saved.Unread))))
		saved.Reached = reached(saved, copies, remains.Ends())
		return saved, nil
	}
	return nil, nil
}

// asHeir turns a request for a child's store into one for its split snapshot.
func asHeir(request *pb.TransferRequest, child *pb.ShardInfo) *pb.TransferRequest {
	request.Promise.Parent, request.Heir = child.Parent, &pb.ShardInfo{Id: child.Id, First: child.First, Last: child.AsMade().Last}
	return request
}

// hasLog reports whether any disk has a log of a shard that is being split off. None has before its parent has given the range up.
func (a *Admin) hasLog(ctx context.Context, v view, child *pb.ShardInfo) bool {
	copies := a.withAsides(ctx, v, child, a.offers(ctx, v.Map, child))
	found := slices.ContainsFunc(copies, func(o offer) bool { return o.Commit > 0 })
	if !found && !a.uselessLogs[child.Id] {
		(&copier{Admin: a, start: v}).readLogs(ctx, child.Id, copies, 0, func(frame *pb.Transfer) { found = found || len(frame.Pieces) > 0 })
		a.onlyLogs[child.Id] = found
	}
	return found
}

var errUselessLogs = errors.New("a child's logs follow no snapshot that can be read")

// givesUpLogs reports whether a child was given a part only for logs that the part, which may be nil, does not have.
// The next attempt then leaves its range in its parent's part, for which stores are merged and heads are remade.
func (a *Admin) givesUpLogs(child uint32, part *pb.Part) bool {
	if !a.onlyLogs[child] || part.GetLog().GetLastIndex() > 0 && part.Source == nil {
		return false
	}
	a.onlyLogs[child], a.uselessLogs[child] = false, true
	return true
}
