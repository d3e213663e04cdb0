package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestLastCopyOfAShardOutlivesAMissingSegment(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	for version := range 12 { // large enough to stay in the log's segments
		c.ends(k.put(strings.Repeat("x", 14<<10)), fmt.Sprint("v", version+1))
	}
	segment, saved := c.a.middleSegment(), c.a.disk.Copy()
	c.a.disk.Delete(segment)
	c.b.restore(c.empty())
	c.c.restore(c.empty())
	c.a.restart()
	c.RunFor(30 * time.Second) // for repairs and a checkpoint
	c.refuses()

	c.a.kill()
	saved.CopyFile(segment, c.a.disk)
	c.a.start()
	c.awaitLeader(c.nodes...)
	c.RunFor(30 * time.Second) // for the others to mend theirs
	must.Equal(t, c.unreadable(12), 0)
}

// undoRot undoes rotInLog.
func (s *server) undoRot(piece []byte) { s.rotInLog(append([]byte{piece[0] ^ 1}, piece[1:]...)) }

// The last copy of a version is in the parent on node c, and can be read only once every replica of the child has been made.
func TestASplitStrandsNoLastCopy(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	must.Equal(t, proof.Locate(object) >= 1<<63, true)
	c.beginSplit()
	c.RunFor(30 * time.Second)
	must.Equal(t, c.a.hasJoined(2), true)
	must.Equal(t, c.unreadable(12), 1)

	c.c.start()
	c.RunFor(30 * time.Second)
	c.c.undoRot(pieces[3])
	c.RunFor(30 * time.Second)
	must.Equal(t, c.unreadable(12), 0)
}

// The anchors are lost before node c returns, so no replica of the child runs to ask its parent.
func TestASalvageTakesAChildsContentsFromItsParent(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	c.a.rotInLog(pieces[3])
	c.b.rotInLog(pieces[3])
	c.beginSplit()
	c.RunFor(30 * time.Second)
	each(c.servers(), (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	census := d.census(&pb.Backup{Parts: d.backUp(true).Parts[1:]})
	must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{12, 0})
}

// Node c has the last intact copy of a version, and is down while its object moves to a new shard.
func TestASplitStrandsNoLastCopyOnANodeThatWasDown(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	c.a.rotInLog(pieces[3])
	c.b.rotInLog(pieces[3])
	must.Equal(t, proof.Locate(object) >= 1<<63, true)
	c.beginSplit()
	c.RunFor(30 * time.Second)
	must.Equal(t, c.a.hasJoined(2), true)
	must.Equal(t, c.unreadable(12), 1)

	c.c.start()
	c.RunFor(30 * time.Second)
	must.Equal(t, c.unreadable(12), 0)
}

// middleSegment is dense enough for a store to point into. The first ones may not be, and the node's map comes before them.
func (s *server) middleSegment() string {
	names := s.disk.Names()
	return names[len(names)-4]
}
