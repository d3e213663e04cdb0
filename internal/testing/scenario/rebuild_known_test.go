package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// One entry has a retry for each of the two damaged records, and the sound replica is down.
func TestTwoReplicasWithoutRoomGetPastAnEntryThatNeitherCanApply(t *testing.T) {
	for try := range 12 { // The schedule decides whether they share an entry.
		c := newCluster(t)
		verdicts := c.damagedRecords()
		c.fillUp(c.a, c.b)
		c.c.kill()
		c.b.kill()
		c.RunFor(time.Second)
		for _, i := range []int{3, 13} { // They wait for a leader together.
			c.send(applianceID, c.a, resolveRequest(verdicts[i].ID))
		}
		c.RunFor(time.Duration(try) * 7 * time.Millisecond)
		c.b.start()
		c.RunFor(time.Minute)
		c.ends(c.newClient().put("next"), "v25")
		for _, i := range []int{3, 13} {
			c.ends(c.newClient().resolve(verdicts[i].ID), fmt.Sprint("v", i+1))
		}
	}
}

func (s *server) restartUnopenableWithoutRoom() {
	s.kill()
	s.rotInStore(appliedRow)
	s.countTables()
	s.disk.Limit(diskSize, diskSize/4+diskSize/64)
	s.start()
}

func TestAReplicaWithoutRoomGivesUpAStoreThatDoesNotOpenOnceAMajorityIsWhole(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(24, 200<<10)
	c.a.kill()
	c.ends(c.newClient().put("ahead"), "v25")
	c.RunFor(time.Second)
	c.b.kill()
	c.a.restartUnopenableWithoutRoom()
	c.RunFor(time.Minute)
	must.Equal(t, slices.Contains(must.Get(c.a.store.List("store")), "shard-1.damaged"), true)
	c.b.start()
	c.RunFor(time.Minute)
	must.Equal(t, slices.Contains(must.Get(c.a.store.List("store")), "shard-1.damaged"), false)
	c.c.kill()
	c.ends(c.newClient().put("next"), "v26")
}

// The disk is as a kill leaves it once the store is gone, and the segments that held its contents are not.
func TestAReplicaThatIsKilledAsItGivesUpItsStoreStillMakesRoom(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(24, 200<<10)
	c.a.restartUnopenableWithoutRoom()
	must.Equal(t, c.RunUntil(time.Minute, func() bool { return slices.Contains(must.Get(c.a.store.List("store")), "shard-1.damaged") }), true)
	c.a.kill()
	must.Do(c.a.store.RemoveAll("store/shard-1.damaged"))
	c.a.start()
	c.RunFor(time.Minute)
	c.c.kill()
	c.ends(c.newClient().put("next"), "v25")
}

func TestTwoReplicasWithoutRoomReplaceStoresThatDoNotOpen(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(24, 200<<10)
	for _, s := range []*server{c.a, c.b} {
		s.restartUnopenableWithoutRoom()
	}
	c.RunFor(time.Minute)
	v, _ := c.newClient().put("next").wait()
	known.Issue(t, "repair-needs-room-for-a-copy", v.Cause)
}
