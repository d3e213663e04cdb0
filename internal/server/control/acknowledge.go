package control

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The control group has a row for each name that has acknowledged a loss, with that loss's epoch. Epochs rise with each loss
// of any shard, so one number covers all of a name's objects. No backup has the rows, since a restore starts an epoch above them all.

func acknowledgementName(name string) string { return "acknowledged/" + name }

// Records reports whether a call needs to be in the log.
func Records(call *pb.Acknowledgements) bool {
	return slices.ContainsFunc(call.GetEpochs(), func(epoch uint32) bool { return epoch > 0 })
}

// Acknowledge applies a call, given the group's map.
func Acknowledge(s *store.Store, m *pb.ClusterMap, call *pb.Acknowledgements) (*pb.Acknowledged, error) {
	answer := new(pb.Acknowledged)
	answer.Latest, answer.Pending = latestFinalLoss(m)
	for i, name := range call.Names[:min(len(call.Names), len(call.Epochs))] {
		row, err := s.Value(acknowledgementName(name))
		if err != nil {
			return nil, err
		}
		stored, _ := binary.Uvarint(row)
		epoch := max(uint32(stored), min(call.Epochs[i], answer.Latest))
		if epoch > uint32(stored) {
			s.SetValue(acknowledgementName(name), binary.AppendUvarint(nil, uint64(epoch)))
		}
		answer.Epochs = append(answer.Epochs, epoch)
	}
	return answer, nil
}

// latestFinalLoss returns the highest epoch that a name may acknowledge, and why it may acknowledge no later loss, if there is one.
// Until a loss has been released, its old shard may go on showing versions that will be lost, even to a name that has acknowledged a later one.
func latestFinalLoss(m *pb.ClusterMap) (epoch uint32, pending string) {
	if m == nil || m.Settings.GetProvisional() {
		return 0, "the cluster is starting"
	}
	if epoch, pending = latestReleasedLoss(m); epoch <= m.AcknowledgedByAll() {
		epoch = 0
	}
	return epoch, pending
}

// latestReleasedLoss returns the epoch up to which every loss has been released, and names the next, if there is one.
func latestReleasedLoss(m *pb.ClusterMap) (epoch uint32, pending string) {
	epoch, _ = LatestLoss(m)
	for _, s := range m.Shards {
		if s.Loss != nil && ReleaseOf(m, s.Id) == nil && s.Loss.Epoch <= epoch {
			epoch, pending = s.Loss.Epoch-1, fmt.Sprintf("the loss of shard %d has yet to be accepted in full: run accept-loss again if it has stopped", s.Loss.Lost)
		}
	}
	return epoch, pending
}
