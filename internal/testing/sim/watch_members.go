package sim

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// These follow who votes in each group, and check that:
//   - a replica is deleted only after its group has committed a log without it;
//   - a replica whose deletion was anchored never returns.

// voters are a group's from one entry on.
type voters struct {
	from point
	ids  []uint64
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
	}
	s.sawFirstPromise(p)
	return s.logs[p.Shard]
}

// sawChange notes a new entry that changes the members.
func (s *sim) sawChange(l *shardLog, at point, data []byte) {
	change := new(raftpb.ConfChange)
	s.must(proto.Unmarshal(data, change))
	l.voters = append(l.voters, voters{at, decode[pb.Members](s, change.Context).Voters})
	slices.SortStableFunc(l.voters, func(a, b voters) int { return cmp.Compare(a.from.index, b.from.index) })
	s.counts["changes of members"]++
}

// majority reports whether most voters of a group have made some promise, by the rule that can commit an entry:
// its leader had applied all the changes before it, or all but the last. The entry's term is 0 if it is not known.
func (l *shardLog) majority(at point, holds func(*pb.Promise) bool) bool {
	certain := 0
	for _, v := range slices.Backward(l.voters) {
		if known := l.committed[v.from.index]; v.from.index > 0 && (v.from.index >= at.index || known != 0 && known != v.from.term) {
			continue
		}
		n := 0
		for _, id := range v.ids {
			if holds(l.promises[id]) {
				n++
			}
		}
		if n > len(v.ids)/2 {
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
	if child.born != 0 && child.born != index {
		s.failf("shard %d starts from entry %d, and from entry %d", child.id, child.born, index)
	}
	child.born = index
	s.counts["bequests offered"]++
	s.reach(bequestOffered, at)
}
