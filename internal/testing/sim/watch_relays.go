package sim

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// relayWatcher checks that a node relays an acknowledgement only with a record that covers it, and an answer to a round of reads
// only with a confirmation. To the other watchers a relay that is passed on is the anchor's answer to that request.
// So they check the anchor's side, and that a leader commits and reads only once a majority has answered.
type relayWatcher struct {
	relays map[relayName]sentRelay
}

type relayName struct {
	through       *machine.Process
	nonce, serial uint64
}

// sentRelay is the first request that took a relay to an anchor.
type sentRelay struct {
	node    *program
	process *machine.Process
	sentAt  time.Duration
	write   recordWrite // This has no record for a confirmation.
	round   readRound
}

// sawRelays follows a record or a confirmation on its way to an anchor.
func (s *sim) sawRelays(at scene, request *pb.AnchorRequest) {
	for _, relay := range request.Relays {
		m := new(raftpb.Message)
		s.must(proto.Unmarshal(relay.Message, m))
		p := promiseLike(request.Record, &pb.Promise{Shard: relay.Shard, Replica: m.GetFrom()})
		covered := p.GetTerm() > m.GetTerm() || p.GetTerm() == m.GetTerm() && p.GetLastIndex() >= m.GetIndex()
		if kind := m.GetType(); (kind != raftpb.MsgAppResp || !covered) && (kind != raftpb.MsgHeartbeatResp || !request.Confirm) {
			s.failf("%s relayed {%v} in shard %d, with the promise {%v}", at.actor, m, relay.Shard, p)
		}
		name := relayName{at.pipe.To, request.Nonce, relay.Serial}
		if _, again := s.relays[name]; !again {
			round := readRound{relay.Shard, m.GetTerm(), string(m.Context)}
			s.relays[name] = sentRelay{at.actor, at.pipe.From, s.Now(), recordWrite{at.actor.incarnation, request.Record}, round}
		}
	}
}

// relaysPassed follows what an anchor passes on, in the life that it has described on that link.
func (s *sim) relaysPassed(at scene, life *pb.AnchorLife, passed []*pb.Relayed) {
	if len(passed) == 0 {
		return
	}
	if life.GetState() != pb.AnchorLifeState_LIFE_WARM {
		s.failf("%s relayed to %s in the life {%v}", at.actor, at.other, life)
	}
	for _, p := range passed {
		for _, relay := range p.Relays {
			switch sent, known := s.relays[relayName{at.pipe.From, p.Nonce, relay.Serial}]; {
			case !known || sent.node.Name != p.From || relay.To != at.other.Name:
				s.failf("%s passed {%v} to %s, which %s has not asked it to", at.actor, relay, at.other, p.From)
			case sent.write.record != nil:
				s.counts["acknowledgements relayed"]++
				s.sawStored(scene{at.actor, sent.node, at.pipe}, life, sent.write)
			case sent.process == sent.node.process:
				s.counts["reads relayed"]++
				sent.node.noteConfirmed(at.actor, sent.sentAt)
				if l, began := s.logs[relay.Shard], s.rounds[sent.round]; sent.node.confirmedSince(began) {
					l.readRound = max(l.readRound, began)
				}
			default: // The process has ended, and with it the watchers' count of its confirmations.
				s.logs[relay.Shard].readRound = max(s.logs[relay.Shard].readRound, s.rounds[sent.round])
			}
		}
	}
	s.reach(relayPassed, at)
}
