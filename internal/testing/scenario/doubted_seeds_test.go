package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// restoreEdited goes on from a backup of one shard as restore does, with some unsure cuts.
func (c *cluster) restoreEdited(d *desk, b *pb.Backup, unsure rescue.History) {
	census := d.census(b)
	d.Do(adminID, patience, func(p *machine.Process) {
		must.Get(rescue.SeedEdit{Part: b.Parts[0], Census: &census, Unsure: unsure}.Rewrite(backup.InDir(p.Dir(d.disk))))
	})
	b.Parts[0] = census.Proven(b.Parts[0])
	c.switchTo(c.writeFolders(d, b))
}

// doubts checks that an ID is too old to tell and that the head is not given, even after a restart, while an earlier ID keeps its receipt.
// It then commits on a version.
func (c *cluster) doubts(kept, doubted ledgerlock.Verdict, head ledgerlock.Head) {
	c.t.Helper()
	for range 2 {
		k := c.newClient()
		must.Equal(c.t, c.ends(k.resolve(kept.ID), fmt.Sprint("v", kept.Receipt.Head().Version)).Receipt.Head(), kept.Receipt.Head())
		must.Equal(c.t, errors.Is(c.ends(k.resolve(doubted.ID), "unknown").Cause, ledgerlock.ErrTooOld), true)
		_, err := k.head()
		must.Equal(c.t, errors.Is(err, ledgerlock.ErrDamaged), true)
		audited := get(k, func(ctx context.Context) (ledgerlock.AuditCounts, error) {
			return k.Audit(ctx, ledgerlock.Audit{Objects: []string{object}, Each: func(ledgerlock.Finding) {}})
		})
		must.Equal(c.t, audited, ledgerlock.AuditCounts{Objects: 1, Findings: 1}) // The doubt does not end an audit.
		k.process.Kill()
		each(c.nodes, (*server).kill)
		each(c.nodes, (*server).start)
	}
	k := c.newClient()
	c.ends(k.put("again"), fmt.Sprint("v", head.Version+1))
	must.Get(k.head())
	d := c.newDesk()
	must.Equal(c.t, len(store.DoubtsIn(d.census(d.backUp(false)).Values)), 1)
}

// No disk has recorded that the last version is committed, so a disk that is gone may have helped to close its ID.
func TestARestoreGivesNoVerdictForASalvagesUnprovenEntries(t *testing.T) {
	for _, stored := range []time.Duration{0, time.Minute} {
		for _, disks := range []int{3, 2} {
			c := newCluster(t)
			k := c.newClient()
			kept := c.ends(k.put("v1"), "v1")
			c.RunFor(stored)
			unproven := c.ends(k.put("v2"), "v2")
			k.process.Kill()
			c.RunFor(moment)
			each(c.anchors, (*server).kill)
			each(c.nodes, (*server).losePower)
			each(c.nodes[:3-disks], (*server).kill)
			d := c.newDesk()
			b := d.backUp(true)
			must.Equal(t, b.Parts[0].Log.StoreIndex > 0, stored > 0)
			must.Equal(t, must.Get(d.extract(object, 2)), "v2")
			c.restoreEdited(d, b, nil)
			c.doubts(kept, unproven, kept.Receipt.Head())
		}
	}
}

func TestALossGivesNoVerdictForASalvagesUnprovenEntries(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	k := c.newClient()
	kept, unproven := c.ends(k.put("v1"), "v1"), c.ends(k.put("v2"), "v2")
	k.process.Kill()
	each([]*server{c.b, c.c}, (*server).kill)
	var heals []func()
	for _, s := range []*server{c.b, c.c} {
		each(c.anchors, func(anchor *server) { heals = append(heals, c.BlockDials(s.Machine, anchor.Machine)) })
		s.start()
	}
	d := c.newDesk()
	d.admin = pki.Identity{Role: pki.Admin, Name: "alice", Named: true} // The anchors serve only the first admin.
	must.Equal(t, d.salvage(1).Parts[0].Unproven() > 0, true)
	for _, s := range []*server{c.b, c.c} {
		s.restore(c.empty())
	}
	for _, heal := range heals {
		heal()
	}
	c.RunFor(patience)
	d.admin = adminID
	must.Do(d.acceptLoss())
	must.Do(d.acceptLoss()) // A repeat takes the source, though that reaches beyond the cut.
	c.doubts(kept, unproven, kept.Receipt.Head())
}

func TestARestoreKeepsWhatALossMayHaveGivenUpAndGivesNoVerdictForIt(t *testing.T) {
	for _, stored := range []time.Duration{0, time.Minute} {
		c := newCluster(t)
		k := c.newClient()
		kept, unsure := c.ends(k.put("v1"), "v1"), c.ends(k.put("v2"), "v2")
		k.process.Kill()
		c.RunFor(stored)
		each(c.nodes, (*server).kill) // A shard that serves would first store all that it has.
		each(c.anchors, func(anchor *server) { each(c.nodes, func(s *server) { c.BlockDials(s.Machine, anchor.Machine) }) })
		each(c.nodes, (*server).start)
		d := c.newDesk()
		b := d.backUp(true)
		c.restoreEdited(d, b, rescue.History{{Last: math.MaxUint64, Shard: kept.Receipt.Shard, Index: kept.Receipt.Index}})
		c.doubts(kept, unsure, unsure.Receipt.Head())
	}
}
