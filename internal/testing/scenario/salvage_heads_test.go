package scenario

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// The anchors are lost, so no replica runs, and none can rebuild its store.
func TestASalvageMergesStoresWhoseHeadsAreDamaged(t *testing.T) {
	for _, apart := range []bool{false, true} {
		c := newSites(t)
		damaged := [][]byte{c.headRow(7), c.headRow(17), c.headRow(27)}
		if apart { // Each store is then at another entry, and a damaged head has changed in between.
			for i, s := range c.nodes[:2] {
				s.stopCheckpoints()
				c.verdicts[7+10*i] = c.ends(c.beginPut(c.newClient(), 7+10*i), "v2")
				c.RunFor(30 * time.Second)
			}
		}
		each(c.anchors, (*server).kill)
		c.restartWith(damaged)
		d := c.newDesk()
		b := d.backUp(true)
		must.Equal(t, len(b.Parts[0].Unread), 0)
		c.switchTo(c.writeFolders(d, b))
		k := c.newClient()
		for i, v := range c.verdicts {
			must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }), v.Receipt.Head())
		}
	}
}

// A parent's store still has the heads of its child, and a peer's must not bring them into the parent's part.
func TestASalvageTakesNoHeadOfAChildFromAPeer(t *testing.T) {
	c := newSites(t)
	c.beginSplit()
	c.RunFor(time.Minute)
	each(c.anchors, (*server).kill)
	c.restartWith([][]byte{c.headRow(7), c.headRow(17), c.headRow(27)})
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, d.census(b).Objects+d.census(&pb.Backup{Parts: b.Parts[1:]}).Objects, len(c.verdicts))
}

// One disk is left, and a head is damaged there. Its log has a commit to a sound object, and then perhaps one to that.
func TestASalvageRemakesAHeadThatNoStoreCanRead(t *testing.T) {
	for _, test := range []struct{ logged, complete bool }{{false, false}, {true, false}, {true, true}} {
		c := newSites(t, func(m *pb.ClusterMap) {
			if !test.complete {
				beingUpgraded(m)
			}
		})
		k, damaged := c.newClient(), c.headRow(17)
		each(c.nodes, (*server).stopCheckpoints)
		if c.verdicts[3] = c.ends(c.beginPut(k, 3), "v2"); test.logged {
			if v := c.ends(c.beginPut(k, 17), "v2"); test.complete {
				c.verdicts[17] = v
			}
		}
		c.ends(c.beginPut(k, 99), "v1") // It tells the disk that those are committed.
		each(c.servers(), (*server).kill)
		c.a.tableErr.Store(nil)
		c.a.rotInStore(damaged)
		c.a.start()
		d := c.newDesk()
		b := d.backUp(true)
		must.Equal(t, slices.ContainsFunc(b.Parts[0].Unread, func(line string) bool { return strings.HasPrefix(line, "its log from entry") }), test.logged && !test.complete)
		d.Do(adminID, patience, func(p *machine.Process) {
			must.Equal(t, errors.Is(rescue.Seed(backup.InDir(p.Dir(d.disk)), b.Parts[0], backup.InDir(p.Dir(d.disk)), 1), backup.ErrRemade), !test.complete)
		})
		c.switchTo(c.writeFolders(d, b))
		k = c.newClient()
		for i, v := range c.verdicts {
			must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }), v.Receipt.Head())
		}
		c.putAll()
	}
}

// At feature level 1 a session may have moved the fence since the last record, so the shard that lives on must not take such a head.
func TestRemadeHeadsSeedNoRepair(t *testing.T) {
	c := newSites(t, beingUpgraded)
	each(c.nodes, (*server).kill)
	c.a.rotInStore(c.headRow(17))
	c.a.start()
	c.RunFor(patience)
	d := c.newDesk()
	must.Equal(t, d.backUp(true).Parts[0].RemadeHeads, true)
	c.a.kill()
	c.b.restore(d.seeded(1, 1))
	c.RunFor(patience)
	must.Equal(t, c.b.replica().GetLast(), 0)
}
