package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// stillOut says why a node's replica is out of its group, or returns nil.
func (s *server) stillOut() error {
	if s.joins() {
		return nil
	}
	return fmt.Errorf("the replica on %s stays out: %s", s.Name, s.replica().GetProblem())
}

func TestHeadsWhoseSessionsHaveChangedBetweenTheStoresAreRebuilt(t *testing.T) {
	c := newSites(t)
	c.busyHeads(func() {
		c.putAll()
		k := c.newClient()
		for i := range c.verdicts {
			get(k, func(ctx context.Context) (*ledgerlock.Session, error) { return k.Open(ctx, site(i)) })
		}
	})
	c.RunFor(time.Minute)
	known.Issue(t, "heads-reopened-on-every-replica", c.a.stillOut())
}

func TestAReplicaRepairsARecordWithoutRoomForASecondStore(t *testing.T) {
	c := newCluster(t)
	c.b.countTables()
	verdicts := c.damagedRecords()
	c.leave(diskSize/4+diskSize/64+c.b.tableBytes.Load(), c.b)
	c.send(applianceID, c.c, resolveRequest(verdicts[13].ID)).wait()
	c.RunFor(time.Minute)
	known.Issue(t, "repair-needs-room-for-a-copy", c.b.stillOut())
}

func TestAHoleInEveryManifestLosesNothing(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.rewrite(s.manifest("store/shard-1"), func(b []byte) []byte { clear(b[len(b)*(i+1)/5:][:16]); return b })
	}
	each(c.nodes, (*server).start)
	known.Issue(t, "manifests-damaged-on-every-replica", c.a.stillOut())
}
