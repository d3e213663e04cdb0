package pb

import (
	"encoding/binary"
	"math"
)

const acknowledgedByAll = "acknowledged-by-all"

// AcknowledgedByAll is the epoch up to which no name has to be told of a loss. Below feature level 2 none has to be told of any.
func (m *ClusterMap) AcknowledgedByAll() uint32 {
	if m.LevelInUse() < Level2 {
		return math.MaxUint32
	}
	epoch, _ := binary.Uvarint(m.Value(acknowledgedByAll))
	return uint32(epoch)
}

// AcknowledgeForAll is the value that sets that epoch.
func AcknowledgeForAll(epoch uint32) *Value {
	return &Value{Name: acknowledgedByAll, Data: binary.AppendUvarint(nil, uint64(epoch))}
}

// EpochOf is the epoch that a shard serves in. It may be lower for one that was split off below feature level 2.
func (m *ClusterMap) EpochOf(shard *ShardInfo) uint32 {
	return max(shard.GetLoss().GetEpoch(), shard.GetInheritedEpoch(), m.Settings.GetFirstEpoch())
}
