package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// killWithUnstoredVersions stops all nodes while only their logs have the last of some versions. It returns the last entry.
func (c *cluster) killWithUnstoredVersions(versions int) (last uint64) {
	k := c.newClient()
	for version := range versions {
		c.ends(k.put("contents"), fmt.Sprint("v", version+1))
	}
	last = c.a.replica().Applied
	each(c.nodes, (*server).kill)
	return last
}

func TestALogThatCouldNotBeReadAtAStartIsReadAgain(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c := newCluster(t)
		c.killWithUnstoredVersions(4)
		each(c.nodes, func(s *server) { s.disk.Unreadable = true })
		each(c.nodes, (*server).start)
		c.RunFor(10 * time.Second)
		if restart {
			each(c.nodes, (*server).kill)
		}
		if each(c.nodes, func(s *server) { s.disk.Unreadable = false }); restart {
			each(c.nodes, (*server).start)
		}
		c.RunFor(30 * time.Second)
		c.ends(c.newClient().put("next"), "v5")
	}
}

// startWithoutNewestSegment runs the nodes for a while, and then stops them and puts that file back.
// It returns the last entry that they applied meanwhile.
func (c *cluster) startWithoutNewestSegment() (last uint64) {
	var putBack []func()
	for _, s := range c.nodes {
		names := slices.DeleteFunc(s.disk.Names(), func(name string) bool { return !strings.HasSuffix(name, ".log") })
		newest, whole := slices.Max(names), s.disk.Copy()
		s.disk.Delete(newest)
		putBack = append(putBack, func() { whole.CopyFile(newest, s.disk) })
	}
	each(c.nodes, (*server).start)
	c.RunFor(10 * time.Second)
	last = c.a.replica().GetApplied()
	each(c.nodes, (*server).kill)
	for _, f := range putBack {
		f()
	}
	return last
}

func TestASegmentThatWasMissingAtAStartCountsOnceItIsBack(t *testing.T) {
	c := newCluster(t)
	c.killWithUnstoredVersions(4)
	c.startWithoutNewestSegment()
	each(c.nodes, (*server).start)
	c.RunFor(30 * time.Second)
	c.ends(c.newClient().put("next"), "v5")
}

func TestASalvageReadsASegmentThatWasMissingAtAStart(t *testing.T) {
	for versions := 1; versions <= 8; versions++ { // Only some runs leave their last entry in that segment alone.
		c := newCluster(t)
		last := c.killWithUnstoredVersions(versions)
		last = max(last, c.startWithoutNewestSegment())
		each(c.anchors, (*server).kill)
		each(c.nodes, (*server).start)
		must.Equal(t, c.newDesk().backUp(true).Parts[0].Log.LastIndex, last)
	}
}

// Only b has the two versions that a lacks, and it takes too long to read one of them.
func TestContentsThatAPeerFailsToSendHoldUpNoOthers(t *testing.T) {
	for _, weak := range []int{3, 9} {
		c := newCluster(t)
		pieces := c.sealedVersions(12, 14<<10)
		c.c.kill()
		c.a.rotInLog(pieces[3])
		c.a.rotInLog(pieces[9])
		c.b.disk.WeakSector = pieces[weak]
		c.a.restart()
		c.RunFor(time.Minute)
		must.Equal(t, c.a.replica().GetStore().GetMended(), 1)
		c.b.disk.WeakSector = nil
		c.RunFor(30 * time.Second)
		must.Equal(t, c.a.replica().GetStore().GetMended(), 2)
	}
}
