package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Nothing comes back on the connections that node a dials to its peers, while theirs to it still bring their health reports.
func TestNodeThatGetsNoAnswerFromItsPeersSendsClientsOn(t *testing.T) {
	c := newCluster(t)
	c.OnConnect = func(out *machine.Pipe) {
		if out.From.Machine == c.a.Machine && out.To.Identity.Role == pki.Node {
			out.Back.Hold()
		}
	}
	c.a.restore(c.empty())
	c.RunFor(time.Second)
	reply := c.send(applianceID, c.a, readRequest()).wait()
	must.Equal(t, reply.GetStatus(), pb.Reply_UNAVAILABLE)
	must.Equal(t, reply.GetRetryAfterMs(), 0) // A client stays with a node that tells it when to come back.
}
