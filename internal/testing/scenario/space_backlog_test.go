package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The follower lacks few entries, but they are larger than its disk has room for. It would wait for that room for ever.
func TestAFollowerThatIsNeededForAMomentTakesNoBacklogThatFillsItsDisk(t *testing.T) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<10, 16<<20, 16<<20 // The leader keeps the entries that it lacks.
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.leave(exhausted, c.c)
	k := c.newClient()
	for version := range 8 {
		c.ends(k.put(strings.Repeat("x", 200<<10)), fmt.Sprint("v", version+1))
	}
	c.b.kill()
	c.RunFor(3 * time.Second)
	c.b.start()
	c.ends(k.put("v9"), "v9")
	if _, free := c.c.disk.Space(); free < exhausted/2 {
		t.Errorf("the follower has %d bytes left", free)
	}
	must.Equal(t, strings.Contains(c.c.status().GetProblem(), "a write has waited"), false)
}

// The follower lacks one large entry and many small ones. All of them fit, though as many large ones would not.
func TestAFollowerThatIsNeededTakesAnUnevenBacklogThatFits(t *testing.T) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<10, 16<<20, 16<<20
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.c.disk.Limit(16*diskSize, 10*exhausted)
	c.RunFor(3 * time.Second)
	k := c.newClient()
	for version := range 20 {
		c.ends(k.put(strings.Repeat("x", map[bool]int{true: 900 << 10, false: 1}[version < 2])), fmt.Sprint("v", version+1))
	}
	_, free := c.c.disk.Space()
	must.Equal(t, free > 9*exhausted+exhausted/2, true) // It has not followed so far.
	c.b.kill()
	c.RunFor(10 * time.Second)
	must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).Version, 20)
}

// A copy ends with the entries that its source has not stored yet. They are written all at once, so no measurement of the disk shows them before.
func TestACopyTakesNoEntriesThatFillItsDisk(t *testing.T) {
	const versions = 38 // The source stores its entries first only if they take 4 MiB, and only if it is quick.
	c := newCluster(t)
	k := c.newClient()
	put := func(from, to, size int) {
		for version := from; version <= to; version++ {
			c.ends(k.put(strings.Repeat("x", size)), fmt.Sprint("v", version))
		}
	}
	c.c.kill()
	put(1, 20, 9<<10) // The others drop these from their logs.
	c.sizes.Segment, c.sizes.Checkpoint = 32<<10, 16<<20
	each([]*server{c.a, c.b}, (*server).restart)
	put(21, versions, 200<<10)
	c.c.disk.Limit(diskSize, short)
	c.c.start()
	if !c.c.waitsForSpace() {
		t.Errorf("the follower's copy does not wait for space: %s", c.c.status().GetProblem())
	}

	operator := c.newClientOn(adminID, c.NewDisk("state"))
	get(operator, func(ctx context.Context) (*admin.RetentionStatus, error) {
		return operator.Admin().SetRetention(ctx, func(r *admin.Retention) { r.Contents = time.Second })
	})
	c.RunFor(patience)
	must.Equal(t, c.c.joins(), true)
	// The follower is still short, so the leader takes a commit only until it misses b. This client wastes none of that time on b.
	c.awaitLeader(c.a)
	k = c.newClientOf([]string{c.a.Name}, applianceID, c.NewDisk("state"))
	get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	c.b.kill()
	put(versions+1, versions+1, 1)
}

// A measurement of the disk shows neither the entries that wait for it, nor the copy of them that a checkpoint will make.
// A follower that went by it alone took the room of its own checkpoint, and then had none to follow a retention.
func TestAFollowerLeavesRoomToStoreEveryEntryThatItTakes(t *testing.T) {
	for free := int64(diskSize / 8); free <= diskSize/2; free += diskSize / 16 {
		t.Run(fmt.Sprint(free>>10, " KiB"), func(t *testing.T) {
			c := newCluster(t)
			c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<20, 16<<20, 16<<20 // No segment is dense enough to point into.
			c.c.countTables()
			each(c.nodes, (*server).restart)
			c.awaitLeader(c.a)
			k, version := c.newClient(), 0
			put := func(count int) {
				for range count {
					version++
					c.ends(k.put(strings.Repeat("x", 250<<10)), fmt.Sprint("v", version))
				}
			}
			put(32)
			c.RunFor(time.Minute)
			c.leave(free+c.c.tableBytes.Load(), c.c)
			resume := c.c.disk.Stall()
			put(20)
			resume()
			c.RunFor(time.Minute)
			if problem := c.c.status().GetProblem(); strings.Contains(problem, "a write has waited") {
				t.Error(problem)
			}
			if _, left := c.c.disk.Space(); left-c.c.tableBytes.Load() < diskSize/64 {
				t.Errorf("the follower has %d KiB left", (left-c.c.tableBytes.Load())>>10)
			}
			c.retainContents(time.Second)
			c.RunFor(time.Second)
			c.b.kill() // So it can't replace its store, and must make its own room.
			c.RunFor(time.Minute)
			c.ends(k.put("last"), fmt.Sprint("v", version+1))
		})
	}
}

// Each time the other follower falls silent, a commit is under way that only the full one can complete.
func TestAFollowerThatIsNeededAgainAndAgainNeverFillsItsDisk(t *testing.T) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<20, 16<<20, 16<<20
	c.c.countTables()
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.leave(exhausted, c.c)
	k := c.newClient()
	c.ends(k.put("v1"), "v1")
	for range 10 {
		resume := c.b.process.Pause()
		k.put(strings.Repeat("x", 250<<10))
		c.RunFor(3 * time.Second)
		resume()
		c.RunFor(time.Minute)
		if _, left := c.c.disk.Space(); left-c.c.tableBytes.Load() < diskSize/64 {
			t.Fatalf("the follower has %d KiB left", (left-c.c.tableBytes.Load())>>10)
		}
	}
}
