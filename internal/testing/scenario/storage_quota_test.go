package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var tenantID = pki.Identity{Role: pki.Client, Name: "tenant", Write: []string{"tenant/", object}}

// A quota of roomForFive has room for five commits of a block.
const block, roomForFive = 10_000, 55_000

func (c *cluster) setQuota(name string, q admin.Quota) {
	k := c.officer()
	get(k, func(ctx context.Context) (*admin.QuotaStatus, error) {
		return k.Admin().SetQuota(ctx, name, func(set *admin.Quota) { *set = q })
	})
}

func tenantObject(n int) string { return fmt.Sprint("tenant/", n) }

func (k *client) store(n, size int, options ...ledgerlock.WriteOption) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Put(ctx, tenantObject(n), make([]byte, size), options...)
	})
}

func (k *client) discard(n int) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Delete(ctx, tenantObject(n)) })
}

// overQuota checks that a write ends without a verdict, and names a limit.
func (c *cluster) overQuota(w write, limit string) ledgerlock.ID {
	c.t.Helper()
	v := c.ends(w, "unknown")
	if !errors.Is(v.Cause, ledgerlock.ErrOverQuota) || !strings.Contains(v.Cause.Error(), limit) {
		c.t.Fatalf("the write ended with %v, and not over %q", v.Cause, limit)
	}
	return v.ID
}

func TestLiveBytesAreLimitedUntilTheClientMakesRoom(t *testing.T) {
	const limit = "live bytes"
	c := newCluster(t)
	c.setQuota("", admin.Quota{Live: roomForFive})
	k := c.newClientOf([]string{"b"}, tenantID, c.NewDisk("state")) // That node has to forward.
	for n := range 5 {
		c.ends(k.store(n, block), "v1")
	}
	refused := c.overQuota(k.store(5, block), limit)
	for version := 2; version < 20; version++ {
		c.ends(k.store(0, block), fmt.Sprint("v", version))
	}
	c.overQuota(k.store(0, 2*block), limit)
	c.ends(c.newClient().put(strings.Repeat("x", block)), "v1")
	c.ends(c.newClientOf([]string{"b"}, adminID, c.NewDisk("state")).store(9, 10*block), "v1")

	each(c.nodes, (*server).losePower)
	c.overQuota(k.store(6, block), limit)
	c.a.restore(c.empty())
	c.awaitLeader(c.a)
	c.overQuota(k.store(6, block), limit)

	c.ends(k.discard(1), "v2")
	c.ends(k.store(5, block, ledgerlock.WithID(refused)), "v1")
	c.overQuota(k.store(6, block), limit)
	c.ends(c.officer().store(2, block), "v2")
	c.ends(k.store(6, block), "v1")
}

func TestClientOverItsGrowthLimitStillLearnsEveryVerdict(t *testing.T) {
	const limit = "growth limit of 54 KiB a day"
	c := newCluster(t)
	c.setQuota(tenantID.Name, admin.Quota{Growth: roomForFive})
	k := c.newClientOn(tenantID, c.NewDisk("state"))
	first := c.ends(k.store(0, block), "v1")
	for version := 2; version <= 5; version++ {
		c.ends(k.store(0, block), fmt.Sprint("v", version))
	}
	refused := c.overQuota(k.store(0, block), limit)
	c.ends(c.newClient().put(strings.Repeat("x", 10*block)), "v1")

	// A client that knows nothing of quotas must get the answer to its retry too.
	restored := c.newClientOn(tenantID, c.NewDisk("state"))
	failures := func() string {
		return fmt.Sprint(c.a.figures().Failures, c.b.figures().Failures, c.c.figures().Failures)
	}
	before := failures()
	c.ends(restored.store(0, block, ledgerlock.WithID(first.ID)), "v1")
	c.ends(restored.store(0, block+1, ledgerlock.WithID(first.ID)), "reused")
	must.Equal(t, failures(), before)

	began := c.Now()
	for range 200 {
		c.ends(k.resolve(c.newID()), "closed resolved")
	}
	must.Equal(t, c.Now()-began > time.Second, true)
	k.open()
	c.ends(k.discard(0), "v6")

	c.setQuota(tenantID.Name, admin.Quota{})
	c.ends(k.store(0, block, ledgerlock.WithID(refused)), "v7")
}

func TestCopyOfTheCommitThatUsedUpTheQuotaGetsItsVerdict(t *testing.T) {
	c := newCluster(t)
	c.setQuota("", admin.Quota{Growth: roomForFive})
	one, other := c.newClientOn(tenantID, c.NewDisk("state")), c.newClientOn(tenantID, c.NewDisk("state"))
	c.ends(one.store(0, 1), "v1")
	c.ends(other.store(0, 1), "v2")
	one.reads(tenantObject(0), 1, 0) // Either copy may come first, and a stale one would use up the quota for nothing.
	each(c.nodes, func(s *server) { s.disk.SyncTime = moment })
	id := ledgerlock.WithID(c.newID())
	for _, w := range []write{other.store(0, 4*block, id), one.store(0, 4*block, id)} {
		c.ends(w, "v3")
	}
}

func TestSplitDividesLiveBytes(t *testing.T) {
	c := newCluster(t)
	c.setQuota("", admin.Quota{Live: roomForFive})
	k := c.newClientOn(tenantID, c.NewDisk("state"))
	for n := range 5 {
		c.ends(k.store(n, block), "v1")
	}
	split := &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: &pb.MapChange{Split: 1}}}
	must.Equal(t, c.send(adminID, c.a, split).wait().GetStatus(), pb.Reply_OK)
	c.RunFor(patience)
	stored := 5
	for n := 5; n < 40; n++ {
		if committed(k.store(n, block).wait()) == nil {
			stored++
		}
	}
	must.Equal(t, stored, 10)
}
