package replica

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// No one disk tells a salvage where the committed log ends. A disk learns that an entry is committed only with a later
// write, and damage may cut its log short. So the salvage gathers the entries that any replica has left, and the ends
// of the logs that each has had, and counts as committed:
//
//   - what one of those logs holds up to its own commit index, and
//   - what a majority of the voters held in a way that no later leader could have undone.
//
// Any other entry may be a deposed leader's, whose IDs the group has closed since, and must never be applied.

// ServeRemains answers an admin's request for pieces.
func (r *Replica) ServeRemains(ctx context.Context, conn *transport.Conn, request *pb.TransferRequest) error {
	if r.former != nil && r.former.Failure != nil {
		return r.former.Failure
	}
	progress, stop := r.watch(ctx, conn)
	defer stop()
	joined := r.Status().Joined
	return r.servePieces(conn, request, func(frame *pb.Transfer) error {
		if progress(sourceTimeout); frame.Offer != nil {
			frame.Remains = &pb.Remains{Replica: r.id, Joined: joined || r.Status().Joined, Voters: r.votersAt(frame.Offer)}
			for _, fragment := range r.fragments() {
				frame.Remains.Logs = append(frame.Remains.Logs, fragment.Promise)
			}
		}
		conn.Send(frame)
		return conn.Drain(ctx, 2*transferFrame)
	})
}

// votersAt returns the voters as of an offer's commit index, or nil if they can't be read.
func (r *Replica) votersAt(log *pb.Offer) []uint64 {
	members, err := r.membersInStore()
	if err != nil {
		return nil
	}
	voters := cmp.Or(members, r.founders()).Voters
	_, entries, _ := r.tail.after(store.Point{Index: log.StoreIndex, Term: log.StoreTerm})
	for _, e := range entries {
		if e.GetIndex() <= log.Commit && e.GetType() != raftpb.EntryNormal {
			voters = votersAfter(e)
		}
	}
	return voters
}

// votersAfter returns the voters that a change of the members leaves, or nil if it is malformed.
func votersAfter(e *raftpb.Entry) []uint64 {
	change, members := new(raftpb.ConfChange), new(pb.Members)
	if proto.Unmarshal(e.Data, change) != nil || members.UnmarshalVT(change.Context) != nil {
		return nil
	}
	return members.Voters
}

// Remains is what a group's replicas have left after an entry that is known to be committed.
type Remains struct {
	after  uint64
	pieces pieces
	logs   []pastLog
	voters [][]uint64 // Any of these may have decided what was committed after that entry.
}

// pastLog is a log that a replica once had.
type pastLog struct {
	*pb.Promise
	durable bool // It was read from a disk.
	latest  bool // It is the last that its replica is known to have had.
	entries map[uint64]*pb.Transfer_Entry
}

// NewRemains starts after a committed entry.
func NewRemains(after uint64) *Remains { return &Remains{after: after, pieces: pieces{}} }

// Add takes a frame of a replica's answer to a request for pieces.
func (rs *Remains) Add(frame *pb.Transfer) {
	rs.pieces.add(frame.Pieces)
	log, left := frame.Offer, frame.Remains
	if log == nil {
		return
	}
	end := &pb.Promise{Replica: left.GetReplica(), Term: log.Term, Commit: log.Commit, LastIndex: log.LastIndex, LastTerm: log.LastTerm}
	rs.logs = append(rs.logs, pastLog{Promise: end, durable: left != nil && !left.Joined, latest: true})
	for _, p := range left.GetLogs() {
		rs.logs = append(rs.logs, pastLog{Promise: p, durable: true})
	}
	if log.Commit >= rs.after && len(left.GetVoters()) > 0 {
		rs.voters = append(rs.voters, left.Voters)
	}
}

// Ends returns the ends of the logs that the replicas have had.
func (rs *Remains) Ends() (ends []*pb.Promise) {
	for _, log := range rs.logs {
		ends = append(ends, log.Promise)
	}
	return ends
}

// Committed returns the unbroken run of committed entries that follows. A replica has recorded as much for those up to an index.
func (rs *Remains) Committed() (entries []*pb.Transfer_Entry, recorded uint64) {
	newestFirst := slices.SortedFunc(maps.Values(rs.pieces), func(a, b *pb.Transfer_Entry) int {
		return cmp.Or(cmp.Compare(b.Index, a.Index), cmp.Compare(b.Term, a.Term))
	})
	committed := map[uint64]*pb.Transfer_Entry{}
	for i, log := range rs.logs {
		rs.logs[i].entries = logEndingAt(log.LastIndex, log.LastTerm, newestFirst)
		for index, e := range rs.logs[i].entries {
			if index <= log.Commit {
				committed[index] = e
			}
		}
	}
	recorded = rs.after
	for committed[recorded+1] != nil {
		recorded++
	}
	voters := slices.Clone(rs.voters)
	for _, e := range newestFirst {
		if e := fromTransfer(e); e.GetType() != raftpb.EntryNormal {
			voters = append(voters, votersAfter(e))
		}
	}
	last := slices.IndexFunc(newestFirst, func(e *pb.Transfer_Entry) bool {
		return len(rs.voters) > 0 && !slices.ContainsFunc(voters, func(set []uint64) bool { return !rs.settles(set, e) })
	})
	if last >= 0 {
		maps.Copy(committed, logEndingAt(newestFirst[last].Index, newestFirst[last].Term, newestFirst))
	}
	for e := committed[rs.after+1]; e != nil; e = committed[e.Index+1] {
		entries = append(entries, toTransfer(fromTransfer(e)))
	}
	return entries, recorded
}

// logEndingAt returns the pieces that are known to be in a log, by their index. It gets past an entry that is missing,
// since an earlier one of the same term was made by the same leader.
func logEndingAt(index, term uint64, newestFirst []*pb.Transfer_Entry) map[uint64]*pb.Transfer_Entry {
	log := map[uint64]*pb.Transfer_Entry{}
	for _, e := range newestFirst {
		if e.Index <= index && e.Term == term {
			log[e.Index] = e
			index, term = e.Index-1, cmp.Or(e.PreviousTerm, term)
		}
	}
	return log
}

// settles reports whether some voters have committed an entry. That is Raft's rule, if a majority held it in the term
// in which it was made. One that has moved on to a later term may have got it only then, after voting for a leader
// without it. So it counts only if every voter shows that no such leader has left an entry.
func (rs *Remains) settles(voters []uint64, e *pb.Transfer_Entry) bool {
	holds := func(log pastLog) bool { return log.entries[e.Index] == e }
	if slices.ContainsFunc(rs.logs, func(log pastLog) bool { return log.LastTerm > e.Term && !holds(log) }) {
		return false
	}
	count := func(fits func(pastLog) bool) (n int) {
		for _, voter := range voters {
			if slices.ContainsFunc(rs.logs, func(log pastLog) bool { return log.Replica == voter && log.durable && fits(log) }) {
				n++
			}
		}
		return n
	}
	if count(func(log pastLog) bool { return holds(log) && log.Term == e.Term }) > len(voters)/2 {
		return true
	}
	var newestTerm uint64
	for _, log := range rs.logs {
		newestTerm = max(newestTerm, log.Term)
	}
	return count(holds) > len(voters)/2 &&
		count(func(log pastLog) bool { return holds(log) || log.latest && log.Term == newestTerm }) == len(voters)
}
