package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestAClientStopsProbingNodesThatShowItsDialThatTheyAreOnlyBehind(t *testing.T) {
	const behind = 10 * time.Second
	c := newCluster(t)
	k := c.newTicketed()
	each(c.nodes, func(s *server) { s.Behind, s.HandshakeQueue = behind, 2*behind })
	read := k.readHead()
	c.RunFor(2 * time.Second)
	sent := 0
	c.OnDatagram = func(d *machine.Datagram) { sent++ }
	c.RunFor(behind - 3*time.Second)
	must.Equal(t, sent, 0)
	each(c.nodes, func(s *server) { s.Behind = 0 })
	must.Equal(t, c.RunUntil(behind/2, func() bool { return read.done }), true)
}
