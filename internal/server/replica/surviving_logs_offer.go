package replica

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// This file has the facts that a replica records and offers, from which a salvage tells what was committed (surviving_logs.go).

// withoutEarlierAcks drops, from the responses to a write, the acknowledgements to leaders of terms before the write's own.
// The disk will not show that the replica held those entries in the leader's term, so no commit may depend on them.
func withoutEarlierAcks(responses []*raftpb.Message, term uint64) []*raftpb.Message {
	return slices.DeleteFunc(responses, func(r *raftpb.Message) bool { return r.GetType() == raftpb.MsgAppResp && r.GetTerm() < term })
}

// ServeSurvivingLog answers an admin's request for pieces.
func (r *Replica) ServeSurvivingLog(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest) error {
	if r.former != nil && r.former.Failure != nil {
		return r.former.Failure
	}
	progress, stop := r.watch(ctx, conn)
	defer stop()
	joined := r.Status().Joined
	return r.servePieces(conn, request, func(frame *pb.Transfer) error {
		if progress(sourceTimeout); frame.Offer != nil {
			frame.Remains = &pb.Remains{Replica: r.id, Joined: joined || r.Status().Joined, VoterSets: r.voterSets(frame.Offer)}
			for _, fragment := range r.fragments() {
				frame.Remains.Logs, frame.Remains.Ends = append(frame.Remains.Logs, fragment.Promise), append(frame.Remains.Ends, fragment.Ends...)
			}
			if r.former == nil {
				frame.Remains.Ends = append(frame.Remains.Ends, r.Log.WAL.Ends(r.shard)...)
			}
		}
		conn.Send(frame)
		return conn.Drain(ctx, 2*transferFrame)
	})
}

// voterSets returns the voters as of an offer's store, and after each change in its log. It returns nil if the former can't be read.
func (r *Replica) voterSets(log *pb.Offer) []*pb.VoterSet {
	members, err := r.membersInStore()
	if err != nil {
		return nil
	}
	_, entries, _ := r.tail.after(store.Point{Index: log.StoreIndex, Term: log.StoreTerm})
	return appendChanges(storedVoterSets(cmp.Or(members, r.founders())), entries...)
}

// storedVoterSets returns the voters before and after the last change in a store. Either may have committed the entries that follow.
func storedVoterSets(members *pb.Members) []*pb.VoterSet {
	if len(members.FormerVoters) == 0 {
		return []*pb.VoterSet{{Voters: members.Voters, Swap: members.Swap}}
	}
	return []*pb.VoterSet{{Voters: members.FormerVoters, Swap: members.FormerSwap}, {Voters: members.Voters, Swap: members.Swap}}
}

// appendChanges appends the voters that each change of the members among some entries leaves. A malformed one leaves none.
func appendChanges(sets []*pb.VoterSet, entries ...*raftpb.Entry) []*pb.VoterSet {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryNormal {
			continue
		}
		_, members, _ := DecodeChange(e)
		sets = append(sets, &pb.VoterSet{Index: e.GetIndex(), Term: e.GetTerm(), Voters: members.GetVoters(), Swap: members.GetSwap()})
	}
	return sets
}

// votersThrough returns a copy of the sets that were made at or before an index.
func votersThrough(sets []*pb.VoterSet, index uint64) []*pb.VoterSet {
	return slices.DeleteFunc(slices.Clone(sets), func(set *pb.VoterSet) bool { return set.Index > index })
}
