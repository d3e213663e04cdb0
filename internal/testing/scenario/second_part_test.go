package scenario

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A policer may drop the rest of each burst, and so pass a probe that is shorter than the call.
func TestAClientLeavesAPathThatDropsTheSecondPartOfEachCall(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	var last time.Duration
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer {
			d.Drop, last = c.Now()-last < time.Millisecond, c.Now()
		}
	}
	putWithin := func(limit time.Duration) {
		t.Helper()
		contents, began := make([]byte, 1<<10), c.Now()
		rand.Read(contents)
		must.Get(begin(k.client, func(ctx context.Context) (bool, error) { return true, committed(k.Put(ctx, object, contents)) }).wait())
		if took := c.Now() - began; took > limit {
			t.Fatalf("the commit took %v, which is over %v", took, limit)
		}
		c.RunFor(3 * time.Second)
	}
	putWithin(time.Second)
	for range 9 {
		putWithin(150 * time.Millisecond)
	}
	for range 2 {
		k.restart()
		putWithin(150 * time.Millisecond)
	}

	c.OnDatagram = nil
	c.RunFor(time.Minute)
	k.dials, k.overTLS = 0, 0
	putWithin(150 * time.Millisecond)
	must.Equal(t, k.dials+k.overTLS, 0)
}
