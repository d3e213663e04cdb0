package scenario

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A probe is one datagram, so it passes a policer that drops the rest of each burst.
func TestAClientLeavesAPathThatDropsTheSecondPartOfEachCall(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	var last time.Duration
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer {
			d.Drop, last = c.Now()-last < time.Millisecond, c.Now()
		}
	}
	contents, late := make([]byte, 1<<10), 0
	for range 10 {
		rand.Read(contents)
		began := c.Now()
		_, err := begin(k.client, func(ctx context.Context) (bool, error) { return true, committed(k.Put(ctx, object, contents)) }).wait()
		must.Do(err)
		if c.Now()-began > time.Second {
			late++
		}
		c.RunFor(3 * time.Second)
	}
	var broken error
	if late > 1 {
		broken = fmt.Errorf("%d of 10 commits took over a second", late)
	}
	known.Issue(t, "lost-parts-cause-no-fallback", broken)
}
