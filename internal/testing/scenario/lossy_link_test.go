package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestALossyLinkToAnIdleClusterLeavesNoCallInDoubt(t *testing.T) {
	const fades, lostInEach = 8, 3
	c := newCluster(t)
	k := c.newTicketed()
	k.restartOnUplink()
	answers := 0
	c.OnDatagram = func(d *machine.Datagram) { // A fade takes the call's reply and two pongs, and the third pong passes.
		if d.Answer && answers < fades*(lostInEach+1) {
			d.Drop = answers%(lostInEach+1) < lostInEach
			answers++
		}
	}
	read := k.readHead()
	if !c.RunUntil(10*time.Second, func() bool { return read.done }) {
		t.Error("the call has no answer after 10 s")
	}
}
