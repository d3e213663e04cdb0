package replica

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has what a replica does differently when most of its node's anchors are in other sites (anchor/distance.go).
// Its answers also go to the leader through the anchors (anchor/relay.go), and as a leader it keeps more batches under way.

// batchesUnderWay is how many entries may wait to be committed, or rounds of reads to be answered, before calls gather.
// Over a distance it allows for followers that can't relay, and so take two round trips.
func (m *member) batchesUnderWay() int {
	if m.Log.Distance() == 0 {
		return max(maxUncommitted, trial.Get("entries"))
	}
	return maxUncommitted + 2*anchor.BatchesPerTrip
}

// batchSpacing is the least time from one entry, or one round of reads, to the next.
func (m *member) batchSpacing() time.Duration {
	if m.Log.Pace.InStep() { // Calls come once in a round, and all shards propose them in the same turn.
		return m.Log.Distance() / anchor.BatchesPerTrip
	}
	return max(m.Log.Pace.Round(), m.Log.Distance()/anchor.BatchesPerTrip)
}

// relaysOf returns the answers that are worth sending through the anchors, among some that wait only for those.
func (m *member) relaysOf(answers ...*raftpb.Message) (relays []*pb.Relay) {
	if m.Log.Distance() == 0 {
		return nil
	}
	for _, answer := range answers {
		to := m.Map().Node(pb.NodeOf(answer.GetTo()))
		if to == nil || answer.GetTo() == m.id || !acknowledges(answer) && !vouchesForReads(answer) {
			continue
		}
		m.tellSpace(answer)
		if encoded, err := proto.Marshal(answer); err == nil {
			relays = append(relays, &pb.Relay{To: to.Name, Shard: m.shard, Message: encoded})
		}
	}
	return relays
}

// StepRelayed is Step for a message that a majority of a node's anchors has passed on.
func (r *Replica) StepRelayed(from uint32, relay *pb.Relay) {
	if message := new(raftpb.Message); proto.Unmarshal(relay.Message, message) == nil {
		r.Step(from, message)
	}
}
