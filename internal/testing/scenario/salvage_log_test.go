package scenario

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These tests are about the entries that follow a store whose heads a salvage has to remake.

// putOnlyInLog gives some sites their next versions, which node a's store never gets. It then stops every machine.
func (c *chronicle) putOnlyInLog(sites ...int) {
	c.stopWithShortLogs()
	each(c.servers(), (*server).start)
	c.RunFor(time.Minute)
	c.a.stopCheckpoints()
	c.put(sites...)
	c.RunFor(time.Second)
	each(c.servers(), (*server).kill)
	c.a.tableErr.Store(nil)
}

// A commit that an Open has turned back would commit if it were replayed without that Open.
func TestASalvageReplaysNoCommitWithoutItsOpeners(t *testing.T) {
	c := newChronicle(t)
	c.put(1, 2, 3)
	k := c.newClient()
	get(k, func(ctx context.Context) (*ledgerlock.Session, error) { return k.Open(ctx, site(17)) })
	c.put(4, 5, 6)
	before := c.verdicts[17]
	c.putOnlyInLog(1, 17)
	c.a.rotInStore([]byte(proof.Opener(site(17), applianceID.Name))[2:]) // This is in the Open's record, and in the opener's key.
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, namesGap(b.Parts[0], "its log from entry"), true)
	c.switchTo(c.writeFolders(d, b))
	k = c.newClient()
	must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(17)) }), before.Receipt.Head())
}

// An entry meets the damaged head, so the node sets its store aside. The entries before it need nothing that is damaged.
func TestASalvageKeepsTheLogOfAStoreThatIsAside(t *testing.T) {
	c := newChronicle(t)
	damaged := c.verdicts[17]
	pieces := [][]byte{inRecord(damaged.Receipt), c.headRow(17)}
	c.putOnlyInLog(1, 2, 3, 17, 4, 5)
	for _, piece := range pieces {
		c.a.rotInStore(piece)
	}
	each(append(slices.Clone(c.anchors), c.a), (*server).start)
	c.RunFor(time.Minute)
	d := c.newDesk()
	b := d.backUp(true)
	c.switchTo(c.writeFolders(d, b))
	k := c.newClient()
	for _, i := range []int{1, 2, 3} {
		must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }), c.verdicts[i].Receipt.Head())
	}
}
