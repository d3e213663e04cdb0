package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/peer"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// raftWatcher checks that nothing leaves a replica before the promise behind it is anchored,
// that a replica has one vote a term, and that a term has one leader, in one process.
type raftWatcher struct {
	logs    map[uint32]*shardLog // by shard
	entries int                  // in all of them
	deleted map[replicaName]bool
	votes   map[ballot]uint64
	leaders map[ballot]*machine.Process // with no voter
	leader  *program                    // the latest to be elected, in any shard
}

type ballot struct {
	shard       uint32
	term, voter uint64
}

func (s *sim) startRaftWatcher() {
	s.votes, s.leaders = map[ballot]uint64{}, map[ballot]*machine.Process{}
	s.logs, s.deleted = map[uint32]*shardLog{}, map[replicaName]bool{}
	for _, info := range s.cluster.Shards {
		s.logOf(&pb.Promise{Shard: info.Id, Members: info.Members})
	}
}

func (s *sim) raftFrame(at scene, frame []byte) {
	if len(frame) == 0 {
		return // a ping
	}
	in := wal.NewCursor(frame)
	l, m := s.logs[uint32(in.Number())], new(raftpb.Message)
	s.must(proto.Unmarshal(in.Sized(), m))
	for in.More() {
		m.Entries = append(m.Entries, in.Entry())
	}
	s.sentEntries = append(s.sentEntries, m.Entries...)
	s.raftMessage(at, l, m)
}

// repeatedHeartbeats holds what a node repeats for its dormant replicas to the same rules as their own messages.
// A frame is checked, and kept for replaying, only if it differs from the one before.
func (s *sim) repeatedHeartbeats(at scene, l *link, frame []byte) {
	if slices.Equal(frame, l.heartbeats) {
		return
	}
	if l.heartbeats = frame; !s.calm {
		s.recorded = append(s.recorded, recording{at.actor.member, s.running[at.pipe.To].member, l.purpose, frame})
	}
	in, m := wal.NewCursor(frame), new(raftpb.Message)
	in.Number()
	s.must(proto.Unmarshal(in.Sized(), m))
	s.must(peer.Heartbeats(m.Context).Each(func(h replica.Heartbeat) { s.raftMessage(at, s.logs[h.Shard], h.Message()) }))
	s.counts["frames for dormant replicas"]++
}

func (s *sim) raftMessage(at scene, l *shardLog, m *raftpb.Message) {
	kind, term := m.GetType(), m.GetTerm()
	promise := at.actor.anchoredPromise(l.id)
	if s.deleted[replicaName{l.id, m.GetFrom()}] && promise.GetReplica() != m.GetFrom() {
		promise = l.promises[m.GetFrom()] // the message has waited in a queue
	}
	if promise == nil || promise.Stamp.GetIncarnation() != at.actor.incarnation.number {
		s.failf("%s sent %v in shard %d before it had anchored a new stamp", at.actor, kind, l.id)
		return
	}
	if kind == raftpb.MsgPreVote || kind == raftpb.MsgPreVoteResp {
		return
	}
	if kind == raftpb.MsgHeartbeat || kind == raftpb.MsgHeartbeatResp {
		s.sawHeartbeat(at, l, m)
	}
	// The promise may have moved on to a later term while the message waited.
	covered := func(inThisTerm bool) {
		if promise.Term < term || promise.Term == term && !inThisTerm {
			s.failf("%s sent {%v} in shard %d, and has anchored only {%v}", at.actor, m, l.id, promise)
		}
	}
	switch {
	case kind == raftpb.MsgVote:
		covered(promise.Vote == m.GetFrom())
		s.voted(ballot{l.id, term, m.GetFrom()}, m.GetFrom())
		s.reach(voteAsked, at)
	case kind == raftpb.MsgVoteResp && !m.GetReject():
		covered(promise.Vote == m.GetTo())
		s.voted(ballot{l.id, term, m.GetFrom()}, m.GetTo())
		s.reach(voteGranted, at)
	case kind == raftpb.MsgAppResp && !m.GetReject():
		covered(promise.LastIndex >= m.GetIndex())
		s.reach(acknowledged, at)
	case kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap || kind == raftpb.MsgTimeoutNow:
		covered(promise.Vote == m.GetFrom())
		s.led(at, l, m)
	default:
		covered(true)
	}
}

func (s *sim) voted(b ballot, candidate uint64) {
	if earlier, ok := s.votes[b]; ok && earlier != candidate {
		s.failf("%+v voted for replica %d and for replica %d", b, earlier, candidate)
	}
	s.votes[b] = candidate
}

// led follows a leader's message.
func (s *sim) led(at scene, l *shardLog, m *raftpb.Message) {
	term := ballot{shard: l.id, term: m.GetTerm()}
	leader, known := s.leaders[term]
	if known && leader != at.pipe.From {
		s.failf("term %d of shard %d has two leaders, on %s and %s", term.term, l.id, leader.Machine.Name, at.actor)
	}
	s.leaders[term] = at.pipe.From
	if m.GetType() == raftpb.MsgApp {
		last := point{m.GetIndex(), m.GetLogTerm()}
		for _, e := range m.Entries {
			next := point{e.GetIndex(), e.GetTerm()}
			seen := s.sawEntry(l, last, next, e.GetType(), e.Data)
			seen.leader, last = max(seen.leader, m.GetTerm()), next
		}
		s.sawCommit(l, last, min(m.GetCommit(), last.index))
	}
	switch {
	case !known:
		s.leader = at.actor
		s.note("leaders elected", "on", at.actor, "shard", l.id, "term", term.term)
		s.reach(elected, at)
	case m.GetType() == raftpb.MsgTimeoutNow:
		s.reach(handingOver, at)
	case m.GetType() == raftpb.MsgSnap:
		s.counts["followers told that they are behind the log"]++
	case len(m.Entries) > 0 && m.Entries[0].GetType() != raftpb.EntryNormal:
		s.reach(membersSent, at)
	case len(m.Entries) > 0:
		s.reach(entriesSent, at)
	}
}

func (s *sim) transferRequest(at scene, l *link, request *pb.TransferRequest) {
	l.shard, l.heir, l.sent = request.Source(), request.Heir.GetId(), point{index: request.Applied}
	p := request.Promise
	founder := p.Parent == 0 && slices.ContainsFunc(p.Members, func(m *pb.Member) bool { return m.Replica == p.Replica })
	if p.Stamp == nil && !founder || l.heir != 0 { // it is new, or has asked its own peers first
		s.reach(repairAsked, at)
		return
	}
	// Unless a copy was cut short, an intact disk is never stale, whatever crashes and power losses it has been through.
	node := at.actor
	if !node.damaged && !node.copying[l.shard] && request.Promise.Stamp.GetIncarnation() != node.incarnation.number {
		s.failf("%s finds its intact disk behind its promise {%v}", node, request.Promise)
	}
	node.copying[l.shard] = true
	s.reach(repairAsked, at)
}

func (s *sim) transfer(at scene, l *link, frame *pb.Transfer) {
	if o := frame.Offer; o != nil {
		if l.sent.term = o.TermAtApplied; o.StoreIndex >= l.sent.index {
			l.sent = point{o.StoreIndex, o.StoreTerm}
		}
		log := s.logs[l.shard]
		if o.Aside != 0 && log.parent != nil && log.born == 0 { // Before the split, a child's store is a copy of its parent's.
			log = log.parent
		}
		s.sawCommit(log, point{o.StoreIndex, o.StoreTerm}, o.StoreIndex)
		s.sawCommit(log, point{o.LastIndex, o.LastTerm}, o.Commit)
		if s.counts["logs offered"]++; o.Bequest {
			s.sawBequest(at, s.logs[l.heir], o.StoreIndex)
		}
		s.reach(logOffered, at)
	}
	for _, e := range frame.Entries {
		s.sawEntry(s.logs[l.shard], l.sent, point{e.Index, e.Term}, raftpb.EntryType(e.Type), e.Data)
		l.sent = point{e.Index, e.Term}
	}
	if len(frame.Rows) > 0 {
		s.counts["frames of rows sent"]++
		s.reach(rowsSent, at)
	}
}
