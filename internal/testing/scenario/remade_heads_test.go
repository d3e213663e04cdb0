package scenario

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// damageThreeTables stops the nodes, and damages a head in another table on each. The two newer tables have one block, which spans all names.
func (c *sites) damageThreeTables(bits byte) {
	c.stopWithThreeTables()
	for i, s := range c.nodes {
		s.flipInStore(c.headRow([]int{17, 14, 15}[i]), bits)
	}
}

func (c *sites) stopWithThreeTables() {
	each(c.nodes, func(s *server) {
		s.tune = func(*pebble.Options) {}
		s.restart()
	})
	c.awaitLeader(c.a)
	k := c.newClient()
	for first := range 2 {
		for i := first; i < len(c.verdicts); i += 7 {
			c.verdicts[i] = c.ends(c.beginPut(k, i), "v2")
		}
		c.RunFor(30 * time.Second)
	}
	each(c.nodes, (*server).kill)
}

// garbleAsOneBit changes four bytes of a piece, in a way that changes a CRC-32C just as flipping the bit after them does.
func (s *server) garbleAsOneBit(piece []byte) {
	for _, name := range must.Get(s.store.List("store/shard-1")) {
		if strings.HasSuffix(name, ".sst") {
			s.rewrite(name, func(b []byte) []byte {
				if at := bytes.Index(b, piece); at >= 0 {
					subtle.XORBytes(b[at:], b[at:], []byte{0xf1, 0x76, 0xec, 0x05})
				}
				return b
			})
		}
	}
}

// extendsTrueHead starts the nodes, and reports whether an object takes a commit. That must follow its last receipt.
func (c *sites) extendsTrueHead(i int) bool {
	each(c.nodes, (*server).start)
	c.RunFor(time.Minute)
	v, _ := c.beginPut(c.newClient(), i).wait()
	if v.Receipt != nil {
		must.Equal(c.t, v.Receipt.Previous, c.verdicts[i].Receipt.Hash)
	}
	return v.Receipt != nil
}

func TestWiderDamageThatPassesForAFlippedBitGivesNoWrongHead(t *testing.T) {
	t.Run("others have a flipped bit", func(t *testing.T) {
		c := newSites(t)
		c.stopWithThreeTables()
		c.a.garbleAsOneBit(c.headRow(17))
		c.b.flipInStore(c.headRow(14), 1)
		c.c.flipInStore(c.headRow(15), 1)
		must.Equal(t, c.extendsTrueHead(17), true)
	})
	t.Run("all are garbled alike", func(t *testing.T) {
		c := newSites(t)
		c.stopWithThreeTables()
		each(c.nodes, func(s *server) { s.garbleAsOneBit(c.headRow(17)) })
		must.Equal(t, c.extendsTrueHead(17), true)
	})
	t.Run("the last disk", func(t *testing.T) {
		c := newSites(t)
		c.stopWithThreeTables()
		c.a.garbleAsOneBit(c.headRow(17))
		c.b.data, c.c.data = c.empty(), c.empty()
		must.Equal(t, c.extendsTrueHead(17), true)
	})
}

func TestAFlippedBitInAnotherTableOfHeadsOnEveryReplicaLosesNothing(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := newSites(t)
		if c.damageThreeTables(1); wiped {
			c.c.data = c.empty()
		}
		each(c.nodes, (*server).start)
		c.recovers()
	}
}

func TestAFlippedBitInANameInAnotherTableOnEveryReplicaLosesNothing(t *testing.T) {
	c := newSites(t)
	c.stopWithThreeTables()
	for i, s := range c.nodes {
		head := c.headRow([]int{17, 14, 15}[i])
		for _, name := range s.tables("store/shard-1") {
			s.rewrite(name, func(b []byte) []byte {
				if bytes.Contains(b, head) {
					b[bytes.Index(b, []byte(object))] ^= 1
				}
				return b
			})
		}
	}
	each(c.nodes, (*server).start)
	c.recovers()
}

func TestAFlippedBitInAHeadOfTheLastStoreLosesNothing(t *testing.T) {
	c := newSites(t)
	c.damageThreeTables(1)
	c.b.data, c.c.data = c.empty(), c.empty()
	must.Equal(t, c.extendsTrueHead(17), true)
}

func TestASalvageRemakesHeadsThatNoCopyCanVouchFor(t *testing.T) {
	c := newSites(t)
	c.damageThreeTables(1)
	each(c.anchors, (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	must.Equal(t, d.census(d.backUp(true)).Receipts, 40)
}

func TestWorseDamageInAnotherTableOfHeadsOnEveryReplicaLosesNothing(t *testing.T) {
	c := newSites(t)
	c.damageThreeTables(0b11)
	each(c.nodes, (*server).start)
	c.recovers()
}

// rivals are two sessions on one site, of which the second has fenced the first. Neither has committed.
type rivals struct {
	*sites
	site           int
	first, second  *client
	fenced, holder *ledgerlock.Session
}

func (c *sites) openRivals(i int) rivals {
	r := rivals{sites: c, site: i, first: c.newClient(), second: c.newClient()}
	r.fenced = get(r.first, func(ctx context.Context) (*ledgerlock.Session, error) { return r.first.Open(ctx, site(i)) })
	r.holder = get(r.second, func(ctx context.Context) (*ledgerlock.Session, error) { return r.second.Open(ctx, site(i)) })
	return r
}

// shortenLogs has the nodes delete the segments from which they could replay everything.
func (c *sites) shortenLogs() {
	each(c.nodes, (*server).restart)
	c.RunFor(time.Minute)
}

// loseTheirHead damages the site's head in every store.
func (r rivals) loseTheirHead() {
	r.shortenLogs()
	each(r.nodes, (*server).kill)
	each(r.nodes, func(s *server) { s.rotShard(r.verdicts[r.site].Receipt.Shard, r.headRow(r.site)) })
	each(r.nodes, (*server).start)
	r.RunFor(3 * time.Minute)
}

func (r rivals) outliveTheirHead() {
	r.t.Helper()
	r.loseTheirHead()
	r.ends(r.first.commit(r.fenced, "fenced out"), "closed fenced")
	r.ends(r.second.commit(r.holder, "next"), fmt.Sprint("v", r.verdicts[r.site].Receipt.Version+1))
}

func TestNoHeadIsRemadeBeforeItsFenceHasBeenRestated(t *testing.T) {
	r := newSites(t, beingUpgraded).openRivals(17)
	r.loseTheirHead()
	v, _ := r.first.commit(r.fenced, "fenced out").wait()
	must.Equal(t, v.Outcome, ledgerlock.Unknown)
}

func TestAFenceOutlivesItsHeadOnEveryReplica(t *testing.T) {
	newSites(t).openRivals(17).outliveTheirHead()
}

func TestAFenceFromBeforeAnUpgradeIsRestated(t *testing.T) {
	c := newSites(t, beingUpgraded)
	r := c.openRivals(17)
	must.Do(c.useLevel())
	c.RunFor(patience)
	r.outliveTheirHead()
}

func TestBothShardsOfASplitRemakeTheirHeads(t *testing.T) {
	for _, shard := range []uint32{1, 2} {
		c := newSplitSites(t)
		c.openRivals(c.in(shard)[5]).outliveTheirHead()
	}
}

// The earliest store can't apply its log, and only that one can be rebuilt, since both others have lost a record that it lacks.
func TestTheEarliestStoreBorrowsRecordsFromLaterOnes(t *testing.T) {
	c := newSites(t)
	old, head := inRecord(c.verdicts[7].Receipt), c.headRow(3)
	c.shortenLogs()
	c.a.stopCheckpoints()
	c.putAll()
	c.RunFor(30 * time.Second)
	newest := inRecord(c.verdicts[17].Receipt)
	c.a.kill()
	c.a.rotShard(1, head)
	c.restartWith([][]byte{old, newest, newest})
	c.recovers()
}

// A retention this short is due whenever a leader looks for work.
func TestAShortRetentionDoesNotHoldUpRestating(t *testing.T) {
	c := newCluster(t, beingUpgraded, retaining, func(m *pb.ClusterMap) { m.Settings.HistoryRetentionMs = 500 })
	must.Do(c.useLevel())
	c.RunFor(patience)
	d := c.newDesk()
	must.Equal(t, store.CompleteIn(d.census(d.backUp(false)).Values), true)
}

func TestDifferentDamagedHeadsArePatchedBeforeAnUpgradeIsFinished(t *testing.T) {
	c := newSites(t, beingUpgraded)
	c.restartWith([][]byte{c.headRow(7), c.headRow(17), c.headRow(27)})
	c.recovers()
}

func TestAFenceWhoseRecordIsInAHoleIsRestated(t *testing.T) {
	c := newChronicle(t)
	fence := func() *pb.Writer {
		return c.send(adminID, c.a, &pb.Request{Object: site(17), Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}).wait().GetFence()
	}
	c.openRivals(17)
	before := fence()
	c.stopWithShortLogs()
	c.a.rotInStore(binary.BigEndian.AppendUint64(nil, before.Nonce))
	c.a.start()
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, len(b.Parts[0].Holes), 1)
	c.switchTo(c.writeFolders(d, b))
	c.put(3)
	c.RunFor(time.Minute)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.rotShard(c.verdicts[3].Receipt.Shard, c.headRow(17)) })
	each(c.nodes, (*server).start)
	c.RunFor(3 * time.Minute)
	must.Equal(t, fence().GetNumber(), before.Number)
}

// The parent's last store still has its child's rows, and some contents among those are damaged.
func TestARebuiltParentMissesNoContentsOfItsChild(t *testing.T) {
	c := newSites(t)
	before := slices.Clone(c.verdicts)
	var requests []admin.Record
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		for page, err := range client.Records(ctx, admin.RecordQuery{Requests: true, VersionsOnly: true}) {
			must.Do(err)
			requests = append(requests, page.Records...)
		}
	})
	c.beginSplit()
	c.RunFor(time.Minute)
	c.putAll()
	c.shortenLogs()
	each(c.nodes, (*server).kill)
	i := c.in(2)[5]
	must.Equal(t, requests[i].ID, before[i].ID)
	c.a.rotInStore(requests[i].Request)
	c.a.rotInStore(c.headRow(c.in(1)[5]))
	each(c.nodes[1:], func(s *server) { s.move("store/shard-1", "gone") })
	each(c.nodes, (*server).start)
	c.RunFor(3 * time.Minute)
	c.putAll()
	each(c.nodes, func(s *server) { must.Equal(t, s.replica().GetJoined() && s.replica().Store.Damage == "", true) })
	must.Equal(t, c.a.replica().Store.Unmended, 0)
	must.Equal(t, c.a.storesNamed("shard-1"), "shard-1")
}
