package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestAClientBacksOffAsTheNetworksQueueGrows(t *testing.T) {
	must.Equal(t, newCluster(t).triesBehindAGrowingQueue(), nil)
}

func TestAClientOfALargeFleetBacksOffAsTheNetworksQueueGrows(t *testing.T) {
	c := newCluster(t, withCapacity(&pb.Capacity{Clients: 60_000, Cores: 12}))
	known.Issue(t, "stale-pong-moves-a-client", c.triesBehindAGrowingQueue())
}

// triesBehindAGrowingQueue returns an error unless a read that follows a late one takes only its call and two probes.
func (c *cluster) triesBehindAGrowingQueue() error {
	const shallow, deep = 2 * time.Second, 12 * time.Second
	k := c.newTicketed("a")
	u := k.restartOnUplink()
	k.Delay = shallow
	must.Get(k.readHead().wait())

	sent := 0
	c.OnDatagram = func(d *machine.Datagram) {
		if d.Sender() == k.process {
			sent++
		}
	}
	k.Delay, u.dials = deep, 0
	read := k.readHead()
	must.Equal(c.t, c.RunUntil(deep+time.Second, func() bool { return read.done }), true)
	if u.dials != 0 || sent != 3 {
		return fmt.Errorf("it took %d dials and %d datagrams", u.dials, sent)
	}
	return nil
}

func TestTheFirstProbesPongCountsBehindADeepQueue(t *testing.T) {
	const deep = 12 * time.Second
	c := newCluster(t)
	k := c.newTicketed()
	k.commitsByDatagram()
	c.RunFor(5 * time.Second) // It has gone to the leader, a.
	c.a.process.PowerOff()
	u := k.restartOnUplink()
	k.Delay, u.losesDials = deep, true
	read, sockets := k.readHead(), 0
	must.Equal(t, c.RunUntil(2*deep+5*time.Second, func() bool {
		sockets = max(sockets, len(k.process.Flows()))
		return read.done
	}), true)
	must.Equal(t, sockets, 3) // A process may have thousands of clients.
}
