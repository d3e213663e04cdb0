package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func segmentsOn(disk *machine.Disk) []string {
	return slices.DeleteFunc(disk.Names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })
}

// hasNoneOf checks that a node has deleted some segments.
func (s *server) hasNoneOf(segments []string) {
	s.cluster.t.Helper()
	for _, name := range segments {
		if slices.Contains(s.disk.Names(), name) {
			s.cluster.t.Errorf("%s still has %s", s.Name, name)
		}
	}
}

// loseOneOfTwelveVersions leaves node a with a placeholder for it, and returns the log in which that node had it intact.
func (c *cluster) loseOneOfTwelveVersions() *machine.Disk {
	pieces := c.sealedVersions(12, 14<<10)
	old := c.a.disk.Copy()
	c.b.rotInLog(pieces[3])
	c.c.rotInLog(pieces[3])
	c.a.restore(c.empty())
	c.RunFor(30 * time.Second)
	must.Equal(c.t, c.unreadable(12), 1)
	return old
}

func TestLostContentsAreTakenFromALogThatIsPutBack(t *testing.T) {
	for _, noted := range []bool{true, false} {
		c := newCluster(t)
		old := c.loseOneOfTwelveVersions()
		if c.a.kill(); !noted { // An earlier release has made the placeholder.
			must.Do(c.a.store.Remove("store/shard-1/UNMENDED"))
		}
		c.a.disk = old.Copy()
		c.a.start()
		c.RunFor(time.Minute)
		c.a.hasNoneOf(segmentsOn(old))
		must.Equal(t, c.unreadable(12), 0)
		c.eachHasAll(12)
	}
}

// The node is not stale, since it keeps its current segments too. It loses power as soon as it has deleted the old ones.
func TestLostContentsAreTakenFromSegmentsThatAreAddedToTheLog(t *testing.T) {
	c := newCluster(t)
	old := c.loseOneOfTwelveVersions()
	each(c.nodes, (*server).kill)
	for _, name := range segmentsOn(old) {
		old.CopyFile(name, c.a.disk)
	}
	c.a.start()
	must.Equal(t, c.eventually(func() bool { return !slices.Contains(c.a.disk.Names(), slices.Max(segmentsOn(old))) }), true)
	c.a.losePower()
	c.b.start()
	c.c.start()
	c.RunFor(30 * time.Second)
	must.Equal(t, c.unreadable(12), 0)
}

// The old log has the contents in an entry of the shard that theirs was split from.
func TestAChildTakesLostContentsFromItsParentsEntries(t *testing.T) {
	c := newCluster(t)
	old := c.loseOneOfTwelveVersions()
	c.beginSplit()
	c.RunFor(time.Minute)
	must.Equal(t, c.a.hasJoined(2), true)
	c.a.restore(data{old, c.a.store})
	c.RunFor(time.Minute)
	must.Equal(t, c.unreadable(12), 0)
}

// Node a has lost its store, and copies a placeholder while it can't read the log that has the last copy.
func TestACopyDuringReadErrorsKeepsTheLogThatItCouldNotSearch(t *testing.T) {
	for _, powerCut := range []bool{false, true} {
		c := newCluster(t)
		pieces := c.sealedVersions(12, 14<<10)
		c.a.kill()
		old := segmentsOn(c.a.disk)
		c.b.rotInLog(pieces[3])
		c.c.rotInLog(pieces[3])
		c.a.store, c.a.disk.Unreadable = c.empty().store, true
		c.a.start()
		if must.Equal(t, c.a.joins(), true); powerCut {
			c.a.losePower()
		}
		c.RunFor(time.Minute)
		must.Equal(t, c.unreadable(12), 1)

		c.a.disk.Unreadable = false
		c.RunFor(time.Minute)
		must.Equal(t, c.unreadable(12), 0)
		c.a.hasNoneOf(old)
	}
}

// No scrub and no read has found the damage yet, so no store knows that it lacks anything.
func TestSegmentsThatAreAddedToTheLogAreSearchedBeforeAnyDamageIsKnown(t *testing.T) {
	c := newCluster(t)
	pieces := c.commitSealed(1, 200)
	old := c.a.disk.Copy()
	c.fill(2, 60)
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).restart)
	c.RunFor(30 * time.Second)
	c.a.hasNoneOf(segmentsOn(old))
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.rotInStore(pieces[0]) })
	for _, name := range segmentsOn(old) {
		old.CopyFile(name, c.a.disk)
	}
	each(c.nodes, (*server).start)
	c.RunFor(time.Minute)
	c.a.hasNoneOf(segmentsOn(old))
	must.Equal(t, c.unreadable(1), 0)
}
