package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A node whose last reply named no queue owes no call back, even if that reply was to a second copy.
func TestAReplyToACallThatHasEndedOpensTheGate(t *testing.T) {
	const timeout = 2 * time.Second
	c := newCluster(t)
	k := c.newImpatientClient("writer", c.a, timeout)
	start := func() *timedWrite {
		k.process.Go(k.write)
		c.RunFor(time.Millisecond)
		return k.lastWrite()
	}
	c.RunUntil(patience, start().hasEnded)
	c.RunFor(3 * time.Second)
	var calm *machine.Datagram
	c.OnDatagram = func(d *machine.Datagram) {
		if d.Answer {
			calm = d
		}
	}
	k.reads(k.Name, 1, 0)
	c.OnDatagram = nil
	c.a.Behind = timeout / 6
	c.a.status() // Its loop wakes up, and measures its queue.
	c.RunFor(4 * moment)
	c.RunUntil(patience, start().hasEnded) // Its reply names that.
	c.RunFor(time.Second / 2)
	w := start()

	c.OnDatagram = func(d *machine.Datagram) { d.Drop = d.Answer } // The reply takes the place of the call back.
	c.fallBehind(0)
	must.Equal(t, c.RunUntil(timeout/4, w.hasEnded), false)
	c.OnDatagram = nil
	calm.Flow.Inject(calm.Payload)
	must.Equal(t, c.RunUntil(2*moment, w.hasEnded), true)
	must.Equal(t, w.verdict.Outcome, ledgerlock.Committed)
}
