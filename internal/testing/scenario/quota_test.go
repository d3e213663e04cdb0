package scenario

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These are the limits that docs/configuration.md states, on a simulated machine, which has room for 1,024 clients.
const (
	clientSlots          = 1024
	connectionsOfAName   = clientSlots / 8
	watchesOfAConnection = 1 << 16
)

var neighborID = pki.Identity{Role: pki.Client, Name: "neighbor", Write: []string{object}}

func (c *cluster) connectMany(n int, as pki.Identity, to *server) (all []*rawConn) {
	for range n {
		all = append(all, c.connect(as, to))
	}
	c.RunFor(moment)
	return all
}

func stillOpen(conns []*rawConn) int {
	return len(slices.DeleteFunc(slices.Clone(conns), func(r *rawConn) bool { return r.closed }))
}

func TestRevokedClientIsDeniedAndThenClosed(t *testing.T) {
	c := newCluster(t)
	must.Get(c.officer().revoke(applianceID.Name).wait())
	successor := c.connect(c.enrolledAgain(), c.a)

	silent, asking := c.connectMany(2*connectionsOfAName, applianceID, c.a), c.connect(applianceID, c.a)
	if open := stillOpen(silent); open > 16 {
		t.Errorf("a revoked certificate holds %d connections", open)
	}
	// The first release reports a denial only for the status of a reply. A refusal in the Hello is another error to it.
	must.Equal(t, asking.hello.Refusal, "")
	must.Equal(t, asking.ask(readRequest()).GetStatus(), pb.Reply_DENIED)
	c.RunFor(2 * time.Second)
	must.Equal(t, stillOpen(append(silent, asking)), 0)

	must.Equal(t, successor.closed, false)
	if v := c.ends(c.newClient().put("v1", withID(c.newID())), "unknown"); !errors.Is(v.Cause, ledgerlock.ErrDenied) {
		t.Errorf("the cause is %v", v.Cause)
	}
}

func TestNameLosesItsQuietestConnectionsAtItsLimit(t *testing.T) {
	for limit, as := range map[int]pki.Identity{connectionsOfAName: applianceID, clientSlots / 2: adminID} {
		t.Run(as.Name, func(t *testing.T) {
			c := newCluster(t)
			neighbor, busy := c.connect(neighborID, c.a), c.connect(as, c.a)
			dead := c.connectMany(limit-1, as, c.a)
			must.Equal(t, stillOpen(dead), len(dead))
			busy.settle()

			fresh := c.connectMany(limit-1, as, c.a)
			must.Equal(t, stillOpen(dead), 0)
			must.Equal(t, stillOpen(append(fresh, busy, neighbor)), limit+1)
			must.Equal(t, fresh[limit-2].ask(readRequest()).GetStatus(), pb.Reply_OK)
		})
	}
}

// fillWithWatches sends as many watches as one connection may have, and returns how many the node holds.
func (r *rawConn) fillWithWatches() int {
	for tag := range watchesOfAConnection {
		r.conn.Send(watchRequest(tag+1, object, new(pb.Watch)))
	}
	r.settle()
	return watchesOfAConnection - r.statuses[pb.Reply_BUSY] - r.statuses[pb.Reply_UNAVAILABLE]
}

func TestNameHasItsShareOfWatches(t *testing.T) {
	c := newCluster(t)
	conns := c.connectMany(3, applianceID, c.a)
	must.Equal(t, conns[0].fillWithWatches(), watchesOfAConnection)
	must.Equal(t, conns[1].fillWithWatches(), watchesOfAConnection)
	must.Equal(t, conns[2].fillWithWatches(), 0)
	must.Equal(t, c.connect(neighborID, c.a).fillWithWatches(), watchesOfAConnection)

	// A gateway that has lost its power comes back, and the node still has its old connection.
	c.RunFor(5 * time.Second)
	conns[0].settle()
	must.Equal(t, c.connect(applianceID, c.a).fillWithWatches(), watchesOfAConnection)
	must.Equal(t, conns[1].closed && !conns[0].closed, true)
}

func TestOneNamesListingsLeaveRoomForOthers(t *testing.T) {
	c := newCluster(t)
	list := func() *pb.Request {
		return &pb.Request{Tag: 1, Call: &pb.Request_List{List: &pb.List{Prefix: []byte(object), Last: math.MaxUint64}}}
	}
	greedy, neighbor := c.connectMany(2, applianceID, c.a), c.connect(neighborID, c.a)
	release := c.a.part(c.b, c.c) // so that the listings stay under way
	for range 64 {
		greedy[0].conn.Send(list())
		greedy[1].conn.Send(list())
	}
	c.RunFor(moment)
	neighbor.conn.Send(list())
	c.RunFor(moment)
	release()
	c.RunFor(time.Second)
	must.Equal(t, neighbor.statuses[pb.Reply_OK], 1)
	must.Equal(t, greedy[0].ask(list()).GetStatus(), pb.Reply_OK)
}
