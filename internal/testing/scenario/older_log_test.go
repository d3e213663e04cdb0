package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// partialRestores put a part of a node's disk back to before a version, of which they get a piece. The store goes on pointing to it.
var partialRestores = map[string]func(s *server, old data, piece []byte){
	"an older log":      func(s *server, old data, _ []byte) { s.disk = old.disk.Copy() },
	"an empty log":      func(s *server, _ data, _ []byte) { s.disk = s.cluster.empty().disk },
	"a missing segment": func(s *server, _ data, piece []byte) { s.strike(piece, deleteFile) },
	"a shorter segment": func(s *server, _ data, piece []byte) { s.strike(piece, cutThere) },
	"an older segment over the whole one": func(s *server, _ data, piece []byte) {
		s.strike(piece, func(b []byte, at int) []byte { clear(b[batchAround(at):]); return b })
	},
	"an older log, and a store that does not open": func(s *server, old data, _ []byte) {
		s.disk = old.disk.Copy()
		s.rotInStore(appliedRow)
	},
}

// restorePartsOf commits twelve versions while node c is down, and leaves every node down. It returns the good disk of node a.
func (c *cluster) restorePartsOf(struck []*server, restore func(*server, data, []byte)) (good data) {
	c.c.kill()
	old := map[*server]data{c.a: c.a.save(), c.b: c.b.save()}
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, (*server).kill)
	good = c.a.save()
	each(struck, func(s *server) { restore(s, old[s], pieces[3]) })
	return good
}

func TestAShardRefusesWhileRestoresHaveTakenEveryCopyOfSomeContents(t *testing.T) {
	for name, restore := range partialRestores {
		for _, other := range []string{"the same", "wiped"} {
			t.Run(name+"/"+other, func(t *testing.T) {
				c := newCluster(t)
				good := c.restorePartsOf(c.nodes[:2], restore)
				if other == "wiped" {
					c.b.data = c.empty()
				}
				for range 2 {
					each(c.nodes, (*server).restart)
					c.refuses()
				}
				c.a.restore(good)
				each(c.nodes, func(s *server) { must.Equal(t, s.joins(), true) })
				c.RunFor(patience) // Every log gets the new leader's entries.
				c.eachHasAll(12)
			})
		}
	}
}

// Node b has the last copies, and is wiped at the moment that node a rejoins.
func TestAReplicaRejoinsOnlyWithTheContentsThatARestoreHasTaken(t *testing.T) {
	for name, restore := range partialRestores {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.restorePartsOf(c.nodes[:1], restore)
			c.a.start()
			c.RunFor(patience)
			c.b.start()
			must.Equal(t, c.a.joins(), true)
			c.a.losePower()
			c.b.restore(c.empty())
			c.c.start()
			must.Equal(t, c.unreadable(12), 0)
		})
	}
}

// Node b has the last copies only as entries of its log, and can't apply them without a leader.
func TestContentsThatARestoreHasTakenComeFromAPeersEntries(t *testing.T) {
	c, _ := versionsInLogs(t, 11)
	c.RunFor(patience / 2) // The control group's new leader sends its keys, in an entry that node b must have too.
	c.c.kill()
	c.ends(c.newClient().put(strings.Repeat("x", 30<<10)), "v12")
	c.b.kill()
	c.RunFor(30 * time.Second)
	c.a.restore(data{c.empty().disk, c.a.store})
	c.b.start()
	must.Equal(t, c.unreadable(12), 0)
}

// A copy of a running log may lack any part of its newest segment. In a log that is current, such a hole is damage.
func TestAShardRefusesForAHoleInItsLastLogOnlyIfThatIsOlder(t *testing.T) {
	for _, older := range []bool{true, false} {
		for _, version := range []int{9, 12} {
			c, pieces := versionsInLogs(t, 12)
			c.RunFor(30 * time.Second)
			copied := c.a.disk.Copy()
			if older {
				c.a.restart()
				c.RunFor(30 * time.Second)
			}
			each(c.nodes, (*server).kill)
			c.a.disk, c.b.data, c.c.data = copied, c.empty(), c.empty()
			c.a.strike(pieces[version-1], func(b []byte, at int) []byte { clear(b[batchAround(at):][:32<<10]); return b })
			if each(c.nodes, (*server).start); older {
				c.refuses()
			} else {
				must.Equal(t, c.unreadable(12), 1)
			}
		}
	}
}

// The shard has served without a version since that rotted everywhere. No later restore can take it again.
func TestContentsThatWereKnownToBeDamagedKeepNoReplicaOut(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.strike(pieces[3], cutThere) })
	lost := c.unreadable(12)
	must.Equal(t, lost > 0 && lost <= 3, true)
	each(c.nodes, (*server).restart)
	must.Equal(t, c.unreadable(12), lost)
}

func TestAReplicaRejoinsWithoutContentsThatHaveRottedOnItsPeers(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes[1:], func(s *server) { s.rotInLog(pieces[3]) })
	c.a.restore(data{c.empty().disk, c.a.store})
	must.Equal(t, c.a.joins(), true)
	must.Equal(t, c.unreadable(12), 1)
}

func TestTheLossOfContentsThatRestoresHaveTakenCanBeAccepted(t *testing.T) {
	c := newCluster(t)
	c.restorePartsOf(c.nodes[:2], partialRestores["a missing segment"])
	each(c.nodes, (*server).start)
	c.refuses()
	must.Equal(t, strings.Contains(c.a.replica().Problem, "its log lacks contents that its store points to"), true)
	d := c.newDesk()
	census := d.census(d.backUp(true))
	must.Equal(t, census.Receipts == 12 && census.Lost > 0, true)
	must.Do(d.acceptLoss())
	must.Equal(t, c.unreadable(12), census.Lost)
}
