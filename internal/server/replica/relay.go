package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A follower's answers also go to its leader through the anchors, where that saves time (anchor/relay.go).

// relaysOf returns the answers that are worth sending through the anchors, among some that wait only for those.
func (w *logWriter) relaysOf(answers ...*raftpb.Message) (relays []*pb.Relay) {
	if !w.Log.RelaysPay() {
		return nil
	}
	for _, answer := range answers {
		to := w.Map().Node(pb.NodeOf(answer.GetTo()))
		if to == nil || answer.GetTo() == w.id || !acknowledges(answer) && !vouchesForReads(answer) {
			continue
		}
		w.space.tellSpace(answer)
		if encoded, err := proto.Marshal(answer); err == nil {
			relays = append(relays, &pb.Relay{To: to.Name, Shard: w.shard, Message: encoded})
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
