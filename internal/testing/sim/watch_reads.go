package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// readWatcher checks that a read shows all that was committed before it was sent, and that this is no luck:
//   - It is answered at an entry that came after it; or else
//   - the leader's anchors have confirmed its incarnation since, and a follower has answered a round of heartbeats that began since.
//   - A follower answers such a round only once its own anchors have confirmed it, after the round began.
type readWatcher struct {
	reads    map[proof.ID]sentRead // These are keyed by nonce.
	rounds   map[readRound]time.Duration
	answered map[string]bool // This has each answer's nonce and signature, since a forwarded one is seen twice.
}

// sentRead is how things stood when a read was first sent.
type sentRead struct {
	at        time.Duration
	entries   int
	committed map[uint32]uint64 // This is each shard's highest committed index.
}

type readRound struct {
	shard   uint32
	term    uint64
	context string
}

func (s *sim) startReadWatcher() {
	s.reads, s.rounds, s.answered = map[proof.ID]sentRead{}, map[readRound]time.Duration{}, map[string]bool{}
}

func (s *sim) sawRead(nonce proof.ID) {
	if _, again := s.reads[nonce]; again {
		return
	}
	read := sentRead{s.Now(), s.entries, map[uint32]uint64{}}
	for id, l := range s.logs {
		read.committed[id] = l.highest
	}
	s.reads[nonce] = read
}

// confirmedSince reports whether a majority of a node's anchors has accepted a confirmation that it sent at a time or later.
func (p *program) confirmedSince(at time.Duration) bool {
	count := 0
	for _, sentAt := range p.confirmed {
		if sentAt >= at {
			count++
		}
	}
	return count > len(p.set.anchors)/2
}

func (s *sim) sawHeartbeat(at scene, l *shardLog, m *raftpb.Message) {
	round := readRound{l.id, m.GetTerm(), string(m.Context)}
	began, known := s.rounds[round]
	switch {
	case round.context == "":
	case m.GetType() == raftpb.MsgHeartbeat && !known:
		s.rounds[round] = s.Now()
	case m.GetType() == raftpb.MsgHeartbeatResp:
		if l.readRound = max(l.readRound, began); !at.actor.confirmedSince(began) {
			s.failf("%s vouched for a read in shard %d, and its anchors have not confirmed it since", at.actor, l.id)
		}
	}
}

// sawAnswer checks a statement, if it answers a read or an Open.
func (s *sim) sawAnswer(at scene, stated *proof.Statement, p *pb.Proof) {
	read, ok := s.reads[stated.ID]
	key := string(stated.ID[:]) + string(p.Signature)
	if !ok || s.answered[key] {
		return
	}
	s.answered[key] = true
	l := s.logs[stated.Shard]
	alone := slices.ContainsFunc(l.voters, func(v voters) bool { return len(v.ids) == 1 })
	switch sent := l.firstSent[stated.Index]; {
	case stated.Index < read.committed[l.id]:
		s.failf("%s answered a read at entry %d of shard %d, and entry %d was committed before", at.actor, stated.Index, l.id, read.committed[l.id])
	case sent == 0 || sent > read.entries:
	case !at.actor.confirmedSince(read.at) || l.readRound < read.at && !alone:
		s.failf("%s answered a read at entry %d of shard %d, with no entry or confirmed round since the read was sent", at.actor, stated.Index, l.id)
	default:
		s.counts["reads that wrote nothing"]++
	}
}
