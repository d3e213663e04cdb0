package scenario

import (
	"bytes"
	"crypto/subtle"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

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
	t.Run("two others agree", func(t *testing.T) {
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
		c.extendsTrueHead(17)
	})
	t.Run("the last disk", func(t *testing.T) {
		c := newSites(t)
		c.stopWithThreeTables()
		c.a.garbleAsOneBit(c.headRow(17))
		c.b.data, c.c.data = c.empty(), c.empty()
		c.extendsTrueHead(17)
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

// No receipt has the names, so only a peer can confirm those bits.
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

func TestASalvageUndoesAFlippedBitInHeadsThatNoCopyCanVouchFor(t *testing.T) {
	c := newSites(t)
	c.damageThreeTables(1)
	each(c.anchors, (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	must.Equal(t, d.census(d.backUp(true)).Receipts, 40)
}
