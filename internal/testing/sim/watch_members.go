package sim

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// These follow who votes in each group, and check that:
//   - a replica is deleted only after its group has committed a log without it, or its parent has committed the cancellation of its split;
//   - the child of a cancelled split never gets its range;
//   - a replica whose deletion was anchored never returns;
//   - every step of a change survives the loss of any site that the voters before and after it survive.

// voters are a group's from one entry on.
type voters struct {
	from point
	ids  []uint64
	swap *pb.Swap // This is nil unless they are a joint configuration.
	// version is that of the shard which the change followed, and reached is set if they are what that asks for.
	version uint64
	reached bool
}

// haveQuorum reports whether those of them that count can commit.
func (v voters) haveQuorum(counts func(id uint64) bool) bool {
	for _, absent := range []uint64{v.swap.GetIncoming(), v.swap.GetOutgoing()} {
		lead := 0
		for _, id := range v.ids {
			if id != absent && counts(id) {
				lead++
			} else if id != absent {
				lead--
			}
		}
		if lead <= 0 {
			return false
		}
	}
	return true
}

type replicaName struct {
	shard uint32
	id    uint64
}

// logOf returns the log of a promise's group, which may be new.
func (s *sim) logOf(p *pb.Promise) *shardLog {
	if s.logs[p.Shard] == nil {
		var founders voters
		for _, m := range p.Members {
			founders.ids = append(founders.ids, m.Replica)
		}
		s.logs[p.Shard] = &shardLog{
			id: p.Shard, voters: []voters{founders},
			entries: map[point]*entry{}, committed: map[uint64]uint64{}, promises: map[uint64]*pb.Promise{}, firstSent: map[uint64]int{},
		}
		if p.Parent != 0 {
			s.logs[p.Shard].parent = s.logs[p.Parent]
		}
	}
	s.sawFirstPromise(p)
	return s.logs[p.Shard]
}

// sawChange notes a new entry that changes the members.
func (s *sim) sawChange(l *shardLog, at point, kind raftpb.EntryType, data []byte) {
	_, members, err := replica.DecodeChange(&raftpb.Entry{Type: &kind, Data: data})
	s.must(err)
	l.voters = append(l.voters, voters{at, members.Voters, members.Swap, members.Version, members.Reached})
	slices.SortStableFunc(l.voters, func(a, b voters) int { return cmp.Compare(a.from.index, b.from.index) })
	s.counts["changes of members"]++
}

// sawRequests notes a new entry that cancels a split.
func (s *sim) sawRequests(l *shardLog, at point, data []byte) {
	requests, err := replica.RequestsIn(&pb.Transfer_Entry{Index: at.index, Term: at.term, Data: data})
	s.must(err)
	for _, logged := range requests {
		request, err := new(pb.RequestDecoder).Decode(logged.Data)
		s.must(err)
		if split := request.GetSplit(); split.GetCancelFrom() != 0 {
			if l.cancellations == nil {
				l.cancellations = map[uint32][]point{}
			}
			l.cancellations[split.Child] = append(l.cancellations[split.Child], at)
		}
	}
}

// parentHasCancelled reports whether the parent has committed an entry that cancels this child's split.
// The frames may not have shown that commit yet, but a majority must have anchored the entry.
func (l *shardLog) parentHasCancelled() bool {
	parent := l.parent
	return slices.ContainsFunc(parent.cancellations[l.id], func(at point) bool {
		if term := parent.committed[at.index]; term != 0 {
			return term == at.term
		}
		return parent.majority(at, func(p *pb.Promise) bool { return !parent.lacks(lastOf(p), at) })
	})
}

// majority reports whether most voters of a group have made some promise, by the rule that can commit an entry:
// its leader had applied all the changes before it, or all but the last. The entry's term is 0 if it is not known.
func (l *shardLog) majority(at point, holds func(*pb.Promise) bool) bool {
	certain := 0
	for _, v := range slices.Backward(l.voters) {
		if known := l.committed[v.from.index]; v.from.index > 0 && (v.from.index >= at.index || known != 0 && known != v.from.term) {
			continue
		}
		if v.haveQuorum(func(id uint64) bool { return holds(l.promises[id]) }) {
			return true
		}
		if l.committed[v.from.index] != 0 || l.holds(at, v.from) {
			if certain++; certain == 2 {
				break
			}
		}
	}
	return false
}

// checkSites judges every finished change.
func (s *sim) checkSites() {
	for _, shard := range slices.Sorted(maps.Keys(s.logs)) {
		l := s.logs[shard]
		steps := slices.DeleteFunc(slices.Clone(l.voters), func(v voters) bool { return l.committed[v.from.index] != v.from.term })
		for end, after := range steps {
			if !after.reached || !s.hasSites {
				continue
			}
			before := slices.IndexFunc(steps, func(v voters) bool { return v.version == after.version }) - 1
			for i := range siteCount {
				left := func(id uint64) bool { return s.siteOf(int(pb.NodeOf(id))-1) != s.siteOf(i) }
				stops := slices.IndexFunc(steps[before:end], func(v voters) bool { return !v.haveQuorum(left) })
				if s.counts["changes judged by a site's loss"]++; stops > 0 && after.haveQuorum(left) {
					s.failf("shard %d would not survive the loss of %s with the voters %+v", shard, s.siteOf(i), steps[before+stops])
				}
			}
		}
	}
}

// promiseLike returns a record's promise by the same replica, or nil.
func promiseLike(record *pb.Record, p *pb.Promise) *pb.Promise {
	if i := slices.IndexFunc(record.GetPromises(), p.SameReplica); i >= 0 {
		return record.Promises[i]
	}
	return nil
}

// checkRoster compares the replicas of a record that has just been anchored with those of the one before.
func (s *sim) checkRoster(node *member, before, now *pb.Record) {
	for _, p := range now.Promises {
		if s.deleted[replicaName{p.Shard, p.Replica}] && node.newestIncarnation == now.Version.Incarnation {
			s.failf("%s has revived the replica of {%v}", node.Name, p)
		}
	}
	for _, p := range before.GetPromises() {
		if promiseLike(now, p) != nil {
			continue
		}
		s.deleted[replicaName{p.Shard, p.Replica}] = true
		s.counts["replicas deleted"]++
		l := s.logs[p.Shard]
		if l.parent != nil && l.born == 0 && p.LastIndex == 0 && s.current.Shard(p.Shard) == nil && !s.givenUp[p.Shard] && l.parentHasCancelled() {
			l.cancelled = true
			s.counts["replicas of cancelled splits deleted"]++
			continue
		}
		for _, v := range slices.Backward(l.voters) {
			if l.committed[v.from.index] == v.from.term {
				if slices.Contains(v.ids, p.Replica) && !s.givenUp[p.Shard] {
					s.failf("%s has deleted the replica of {%v}, which still votes as of entry %d", node.Name, p, v.from.index)
				}
				break
			}
		}
	}
}

// sawBequest checks that a child's replicas all start from one entry.
func (s *sim) sawBequest(at scene, child *shardLog, index uint64) {
	if child.cancelled {
		s.failf("shard %d is offered its range, though a replica was deleted as if the split had been cancelled", child.id)
	}
	if child.born != 0 && child.born != index {
		s.failf("shard %d starts from entry %d, and from entry %d", child.id, child.born, index)
	}
	child.born = index
	s.counts["bequests offered"]++
	s.reach(bequestOffered, at)
}
