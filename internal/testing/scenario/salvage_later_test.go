package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// attemptOn returns a first attempt that follows a version, in the object's first session.
func (c *cluster) attemptOn(version uint64) *pb.Request {
	keys := must.Get(seal.KeysOf(c.send(applianceID, c.a, &pb.Request{Object: object, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}).wait().Keys))
	id := c.newID()
	t := &pb.Transaction{Id: id[:], Attempt: 1, Expected: &pb.Head{Version: version}, Replaces: new(pb.Writer), Writer: &pb.Writer{Number: 1, Nonce: 1}}
	keys.Seal(t, object, nil, new(seal.Scratch))
	return &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: t}}
}

// The later store has dropped a refusal, without which the earlier one's log would commit an ID that is closed.
func TestASalvageBorrowsNoRecordsThatALaterStoreHasThinned(t *testing.T) {
	c := newSites(t)
	early := c.attemptOn(1)
	refusal := c.send(applianceID, c.a, early).statement()
	must.Equal(t, refusal.Kind, proof.Refusal)
	c.RunFor(30 * time.Second)
	each(c.nodes[1:], (*server).stopCheckpoints)
	receipt := c.send(applianceID, c.a, c.attemptOn(0)).statement()
	must.Equal(t, c.send(applianceID, c.a, early).statement(), refusal)
	must.Equal(t, c.send(applianceID, c.a, resolveRequest(refusal.ID)).statement().Kind, proof.Closure)
	c.RunFor(30 * time.Second)
	c.ends(c.beginPut(c.newClient(), 99), "v1") // Its checkpoint makes the drop durable.
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).kill)
	each(c.anchors, (*server).kill)
	c.a.rotShard(1, []byte("shard"))
	each(c.nodes[1:], func(s *server) { s.rotShard(1, refusal.Binding[:]) })
	each(c.nodes, (*server).start)

	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, b.Parts[0].NeedsNewEpoch(), true)
	c.switchTo(c.writeFolders(d, b))
	must.Equal(t, must.Get(c.newClient().head()), receipt.Head)
}
