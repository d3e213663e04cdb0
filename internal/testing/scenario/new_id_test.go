package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestANewIDCostsADatagramOnlyAfterALongSilence(t *testing.T) {
	c := newCluster(t)
	k, sent := c.newTicketed(), 0
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer {
			sent++
		}
	}
	c.RunFor(15 * time.Second)
	for range 3 {
		get(k.client, k.NewID)
		c.RunFor(time.Second)
	}
	must.Equal(t, k.connections(), 0)
	must.Equal(t, sent, 1)
}
