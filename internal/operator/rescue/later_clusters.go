package rescue

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A restored cluster may accept a loss that goes back beyond its restore. That gives up entries of the clusters before it.

// ActsOfRestored returns an access log's acts in the restored cluster whose nodes have some names.
func ActsOfRestored(log [][]byte, isOwn func(node string) bool) (acts []*pb.Act, _ error) {
	var state *pb.AccessState
	var within bool
	for _, encoded := range log {
		change, next, err := register.Follow(state, encoded)
		if err != nil {
			return nil, err
		}
		if isRestore(change) {
			within = slices.ContainsFunc(change.Machines.GetNodes(), func(n *pb.NodeInfo) bool { return isOwn(n.Name) })
		}
		if state = next; within {
			acts = append(acts, change.Acts...)
		}
	}
	return acts, nil
}

func isRestore(change *pb.AccessChange) bool {
	return change.Event == pb.AccessChange_RESTORE || change.Event == pb.AccessChange_UNPROVEN_RESTORE
}

// CheckGivenUpSince fails if a source has entries that a later cluster has given up. That began with some shards, and has some acts.
func CheckGivenUpSince(b *pb.Backup, restored []*pb.ShardInfo, acts []*pb.Act) error {
	for _, shard := range restored {
		for _, loss := range lossesAfter(shard, acts) {
			for _, part := range b.Parts {
				overlaps := shard.First <= part.Shard.Last && part.Shard.First <= shard.Last
				if overlaps && loss.Index < min(shard.Loss.GetIndex(), part.Log.GetLastIndex()) { // The indexes run on through a restore.
					return errGivenUp(part, loss.Loss)
				}
			}
		}
	}
	return nil
}

func errGivenUp(part *pb.Part, cut *pb.Loss) error {
	return fmt.Errorf("the source has shard %d up to entry %d, but all after entry %d was given up when the loss of shard %d was accepted. "+
		"It would bring back IDs of which clients were told that they can never commit", part.LogOf().Id, part.Log.GetLastIndex(), cut.Index, cut.Lost)
}
