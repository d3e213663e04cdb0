package control

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// While a fleet joins, the map has a new version about 30 times a second, and a distant admin could never name the current one.
// No change of the map depends on who has joined, or on the ticket keys. So one that names a version also holds for those that only such changes have made since.

// Rebased returns a change that was made for one version of the map, for a later one with the same layout.
func Rebased(change *pb.MapChange, version uint64) *pb.MapChange {
	change = change.CloneVT()
	for _, shard := range change.Shards {
		if shard.Loss.GetDeletedAt() == change.GetIfVersion()+1 {
			shard.Loss.DeletedAt = version + 1
		}
	}
	change.IfVersion = &version
	return change
}

func acrossJoins(state *pb.ControlState, change *pb.MapChange) *pb.MapChange {
	if named, now := change.IfVersion, state.Map.Version; named != nil && *named < now && now-*named <= state.JoinVersions {
		return Rebased(change, now)
	}
	return change
}

// countJoinVersions completes a call, which found a map as it was before.
func countJoinVersions(state *pb.ControlState, before *pb.ClusterMap, likeJoin bool) {
	switch {
	case state.Map.GetVersion() == before.GetVersion():
	case likeJoin:
		state.JoinVersions++
	default:
		state.JoinVersions = 0
	}
}
