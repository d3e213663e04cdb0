package scenario

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Node b's disk has the last commit, but not the index that says so. The disk that acknowledged it too is lost.
func TestASalvageKeepsACommitThatOnlyTheAnchorsShowToBeAcknowledged(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 3)
	each([]*server{c.b, c.c}, (*server).kill)
	c.b.start()
	c.RunFor(patience)
	unaided, d := c.newDesk(), c.newDesk()
	unaided.admin = pki.Identity{Role: pki.Admin, Name: "alice", Named: true} // The anchors serve only the first admin.
	without := unaided.salvage(1).Parts[0]
	must.Equal(t, without.Reached > without.Log.LastIndex, true)
	must.Equal(t, d.salvage(1).Parts[0].Reached, 0)
	must.Do(d.acceptLoss())
	c.holds(3)
}

func TestASalvageOfADiskThatWasPutBackNamesWhatTheAnchorsKnowOf(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.recordCommits()
	old := c.a.save()
	c.fill(2, 3)
	each(c.servers(), (*server).kill)
	c.anchors[0].start() // One anchor is too few for the node to learn that it is stale.
	c.a.restore(old)
	part := c.newDesk().backUp(true).Parts[0]
	must.Equal(t, part.Reached > part.Log.LastIndex, true)
}

func TestASalvageSaysWhenOnlyTheDisksVouchForItsLastEntries(t *testing.T) {
	for gone := range 4 {
		c := newCluster(t, shardOnBAndC)
		c.fill(1, 3)
		last := c.ends(c.newClient().put("v4"), "v4")
		each([]*server{c.b, c.c}, (*server).kill)
		each(c.anchors[:gone], (*server).kill)
		for _, s := range []*server{c.b, c.c} {
			each(c.anchors, func(anchor *server) { c.BlockDials(s.Machine, anchor.Machine) })
			s.start()
		}
		d := c.newDesk()
		b := d.backUp(true)
		must.Equal(t, b.Parts[0].Inferred > 0, true)
		must.Equal(t, b.Parts[0].Unanchored, gone > 1)
		var unproven []rescue.Request
		if gone > 1 {
			unproven = append(unproven, rescue.Request{Object: object, ID: last.ID})
		}
		must.Equal(t, fmt.Sprint(d.census(b).Unproven), fmt.Sprint(unproven))
	}
}
