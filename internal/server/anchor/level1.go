package anchor

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// judgeLevel1 returns the evidence of a directory that was last used at feature level 1, given that of its witness.
// The first start after an upgrade looks just like a snapshot from before it, so such a disk is never DISK_OWN.
func judgeLevel1(dir host.Dir, state *pb.AnchorState, witnessed pb.DiskEvidence) (pb.DiskEvidence, error) {
	names, err := dir.List()
	isLaterCounter := func(name string) bool { // Release 0.3 has the newest sequence number in the name of a file.
		var sequence uint64
		_, err := fmt.Sscanf(name, "counter-%d-", &sequence)
		return err == nil && sequence > state.Sequence
	}
	isMarked := func(n *pb.AnchorState_Node) bool { return n.Copies > 0 }
	if witnessed != pb.DiskEvidence_DISK_OWN || slices.ContainsFunc(names, isLaterCounter) || slices.ContainsFunc(state.Nodes, isMarked) {
		return pb.DiskEvidence_DISK_COPY, err
	}
	return pb.DiskEvidence_DISK_LEVEL_1, err
}
