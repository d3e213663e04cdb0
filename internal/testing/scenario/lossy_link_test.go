package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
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
	var broken error
	if !c.RunUntil(10*time.Second, func() bool { return read.done }) {
		broken = errors.New("the call has no answer after 10 s")
	}
	known.Issue(t, "lossy-link-is-taken-for-a-full-network", broken)
}
