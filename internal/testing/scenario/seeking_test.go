package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// strictProblems returns those for which status --strict would fail.
func (c *cluster) strictProblems() []string {
	operator := c.newClientOn(adminID, c.NewDisk("state"))
	defer operator.process.Kill()
	return get(operator, func(ctx context.Context) (*admin.Status, error) { return operator.Admin().CheckStores(ctx) }).Problems()
}

// awaitStrictStatus returns as soon as it would pass.
func (c *cluster) awaitStrictStatus() {
	c.t.Helper()
	var problems []string
	if !c.eventually(func() bool {
		problems = c.strictProblems()
		return len(problems) == 0
	}) {
		c.t.Fatal(problems)
	}
}

// Node c has the last copy of a version. It returns, and is wiped as soon as the status allows.
func TestAStrictStatusWaitsUntilANodeThatReturnsHasBeenAskedForItsLastCopies(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"nothing else happens": func(*cluster) {},
		"the others restart":   func(c *cluster) { each([]*server{c.a, c.b}, (*server).restart) },
		"the shard is split":   func(c *cluster) { c.beginSplit(); c.RunFor(30 * time.Second) },
		"its replica moves":    (*cluster).moveFromCToD,
		"both": func(c *cluster) {
			c.moveFromCToD()
			c.beginSplit()
			c.RunFor(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, inUpperHalf, func(m *pb.ClusterMap) { m.Settings.Replicas = 3 })
			pieces := c.sealedVersions(12, 14<<10)
			c.c.kill()
			each([]*server{c.a, c.b}, func(s *server) { s.rotInLog(pieces[3]) })
			each([]*server{c.a, c.b}, (*server).restart) // A scrub starts soon after.
			c.RunFor(patience)
			meanwhile(c)
			c.c.start()
			c.awaitStrictStatus()
			c.c.restore(c.empty())
			c.RunFor(patience)
			must.Equal(t, c.unreadable(12), 0)
		})
	}
}

func TestContentsThatNoNodeHasAreAllThatFailsAStrictStatus(t *testing.T) {
	c := newCluster(t, inUpperHalf, func(m *pb.ClusterMap) { m.Settings.Replicas = 3 })
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	c.moveFromCToD()
	c.beginSplit()
	c.RunFor(time.Minute)
	c.c.start()
	var problems []string
	if !c.eventually(func() bool {
		problems = c.strictProblems()
		return !slices.ContainsFunc(problems, func(p string) bool { return !strings.Contains(p, "1 versions have damaged contents") })
	}) || len(problems) == 0 {
		t.Fatal(problems)
	}
	must.Equal(t, c.unreadable(12), 1)
	must.Equal(t, strings.Fields(c.c.storesNamed("shard-1"))[0], "shard-1")
}

// Node a is down for as long as a retention is in force, and its copy of a version that its peers have dropped is damaged.
func TestContentsThatARetentionDroppedAreNotCalledDamaged(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.a.kill()
	c.awaitLeader(c.b, c.c)
	c.retainContents(time.Second)
	c.RunFor(time.Minute)
	c.retainContents(0)
	c.a.rotInLog(pieces[3])
	c.a.start()
	c.awaitLeader(c.a)
	k := c.newClient()
	_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, 4) }).wait()
	if !errors.Is(err, ledgerlock.ErrDropped) {
		t.Error(err)
	}
	must.Equal(t, c.a.replica().Store.Mending, false)
	must.Equal(t, c.unreadable(3), 0) // The node has dropped nothing else.
}

// The last copy is in the parent's store on node c, which is damaged elsewhere. The store that replaces it lacks the child's rows.
func TestARepairOfAParentWaitsUntilItsChildHasTakenTheLastCopies(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.c.kill()
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	c.beginSplit()
	c.RunFor(30 * time.Second)
	c.c.start()
	c.RunFor(time.Minute)
	c.c.kill()
	c.RunFor(patience)
	c.c.undoRot(pieces[3])
	c.c.rotInStore(appliedRow)
	c.c.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.c.storesNamed("shard-1"), "shard-1")
	must.Equal(t, c.unreadable(12), 0)
}

// As above, but the last copy is in a table of that store, and in no log.
func TestARepairOfAParentWaitsUntilItsChildHasSearchedItsTables(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500)
	each(c.nodes, (*server).kill)
	intact := c.c.save().store
	each(c.nodes, func(s *server) { s.rotInStore(pieces[5]) })
	each(c.nodes, (*server).start)
	c.RunFor(2 * time.Minute)
	c.beginSplit()
	c.RunFor(time.Minute)
	must.Equal(t, c.c.hasJoined(2) && c.unreadable(40) > 0, true)
	c.c.kill()
	c.RunFor(patience)
	must.Do(c.c.store.RemoveAll("store/shard-1.unreadable")) // The first damage has left this.
	must.Do(c.c.store.RemoveAll("store/shard-1"))
	must.Get(vfs.Clone(intact, c.c.store, "store/shard-1", "store/shard-1"))
	c.c.rotInStore(appliedRow)
	c.c.start()
	c.RunFor(time.Minute)
	must.Equal(t, c.c.storesNamed("shard-1"), "shard-1")
	must.Equal(t, c.unreadable(40), 0)
}

// dialsAmongNodes counts the connections that nodes have with each other, at any moment of some time.
func (c *cluster) dialsAmongNodes(d time.Duration) int {
	isNode := func(p *machine.Process) bool {
		return slices.ContainsFunc(c.nodes, func(s *server) bool { return s.process == p })
	}
	seen := map[*machine.Pipe]bool{}
	c.RunUntil(d, func() bool {
		for _, pipe := range c.Pipes() {
			if pipe.Dialed && isNode(pipe.From) && isNode(pipe.To) {
				seen[pipe] = true
			}
		}
		return false
	})
	return len(seen)
}

func TestContentsThatNoNodeHasAreSeldomAskedForAndHoldUpNoReaderOfRecords(t *testing.T) {
	const lost = 30
	c := newCluster(t)
	pieces := c.sealedVersions(40, 14<<10)[4:]
	for _, piece := range pieces[:lost] {
		each(c.nodes, func(s *server) { s.rotInLog(piece) })
	}
	each(c.nodes, (*server).restart)
	c.RunFor(2 * time.Minute)
	must.Equal(t, c.a.replica().Store.Unmended, lost)
	dials := c.dialsAmongNodes(time.Minute)
	if dials > 1000 {
		t.Errorf("idle nodes have made %d connections in a minute", dials)
	}
	began, f := c.Now(), &feed{cluster: c, query: admin.RecordQuery{Requests: true}}
	must.Get(f.read(1))
	if took := c.Now() - began; len(f.records) < len(pieces) || took > time.Second {
		t.Errorf("the first page has %d records, after %v", len(f.records), took)
	}

	for _, piece := range pieces[:lost] {
		c.c.rotInLog(append([]byte{piece[0] ^ 1}, piece[1:]...)) // This undoes it.
	}
	c.c.restart()
	c.RunFor(10 * time.Second)
	must.Equal(t, c.a.replica().Store.Mended, lost)
}

// Asking the other replicas for all that is lost takes far longer than a source usually waits.
func TestABackupGetsPastManyLostContents(t *testing.T) {
	const lost = 30
	c := newCluster(t)
	for _, piece := range c.sealedVersions(40, 14<<10)[4:][:lost] {
		each(c.nodes, func(s *server) { s.rotInLog(piece) })
	}
	k := c.newClient()
	for i := range 40 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 250<<10))
		})
	}
	d := c.newDesk()
	d.DialTime = 400 * time.Millisecond
	must.Equal(t, d.backUp(false).Parts[0].Current, true)
}
