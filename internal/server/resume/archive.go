package resume

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An archive has only committed entries, so one that reaches beyond the anchors proves a rollback, as a client's proof does.
// The admin's command has verified it. A false one could only refuse that admin's own word.

var errEarlierArchive = errors.New("the archive is of the cluster that this one has replaced, so it can show nothing. Leave it out")

// checkArchive refuses an archive that would pass for evidence, and is none.
func (v *survey) checkArchive(reach *pb.ArchiveReach) error {
	if reach != nil && reach.Epoch < v.Settings.FirstEpoch && !v.neverServed() {
		return errEarlierArchive
	}
	return nil
}

// behindArchive describes what an archive, which may be nil, has and the anchors lack. It names each shard once.
func (v *survey) behindArchive(all anchored, reach *pb.ArchiveReach) (found []string) {
	// A restored cluster's date is an entry of the control group, which the anchors may have although no node's map does.
	latest, _ := control.LatestLoss(v.ClusterMap)
	if reach.GetEpoch() > latest && (v.neverServed() || !v.Settings.Provisional && v.Version >= all.mapVersion) {
		return []string{fmt.Sprintf("the archive has the later epoch %d. Either a restore has replaced this cluster, or it has gone back past an accepted loss or its first start", reach.Epoch)}
	}
	named := map[uint32]bool{}
	for _, l := range reach.GetLogs() {
		if l.Epoch >= v.Settings.FirstEpoch && !named[l.Shard] && v.isBeyond(all, l.Shard, l.Index) {
			named[l.Shard] = true
			found = append(found, fmt.Sprintf("shard %d has gone back: the archive has entry %d, and the anchors know only of entry %d", l.Shard, l.Index, all.shards[l.Shard]))
		}
	}
	return found
}
