package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var (
	aliceID    = pki.Identity{Role: pki.Admin, Name: "alice", Named: true}
	operatorID = pki.Identity{Role: pki.Operator, Name: "olga"}
)

func mapChange(values ...*pb.Value) *pb.Request {
	return &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: &pb.MapChange{Values: values}}}
}

// answersOn reports whether a server answers the first message on a connection for a backup or a seed.
func (c *cluster) answersOn(purpose pb.Hello_Purpose, as pki.Identity, to *server) (answered bool) {
	c.NewMachine("caller").Do(as, 2*patience, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, to.Name, to.identity, purpose, patience))
		defer conn.Close()
		if _, err := conn.ReceiveHello(); err != nil {
			return
		}
		if purpose == pb.Hello_SEED {
			reply := new(pb.Reply)
			conn.Send(&pb.Request{Shard: c.layout.Shards[1].Id})
			answered = conn.Receive(reply, transport.MaxFrame) == nil && reply.Status == pb.Reply_UNAVAILABLE // no replica waits for one
		} else {
			frame := new(pb.Transfer)
			conn.Send(&pb.TransferRequest{Promise: &pb.Promise{Shard: c.layout.Shards[1].Id}})
			answered = conn.Receive(frame, transport.MaxFrame) == nil && frame.Offer != nil
		}
	})
	return answered
}

// Each call goes to a node that has just started, with a map from before the revocation.
func TestNodeWithAnOldMapServesNoRevokedStaff(t *testing.T) {
	served := func(as pki.Identity, request func() *pb.Request) func(*cluster) bool {
		return func(c *cluster) bool {
			reply := c.send(as, c.c, request()).wait() // there is none if the node has closed the connection
			return reply != nil && reply.Status == pb.Reply_OK
		}
	}
	for name, try := range map[string]func(*cluster) bool{
		"read":              served(aliceID, readRequest),
		"status":            served(aliceID, statusRequest),
		"operator's status": served(operatorID, statusRequest),
		"change":            served(aliceID, func() *pb.Request { return mapChange(&pb.Value{Name: "note", Data: []byte("x")}) }),
		"rotation":          served(aliceID, func() *pb.Request { return &pb.Request{Call: &pb.Request_RotateKeys{RotateKeys: new(pb.RotateKeys)}} }),
		"backup":            func(c *cluster) bool { return c.answersOn(pb.Hello_TRANSFER, aliceID, c.c) },
		"seed":              func(c *cluster) bool { return c.answersOn(pb.Hello_SEED, aliceID, c.c) },
	} {
		for _, control := range []string{"up", "down"} {
			t.Run(name+", control group "+control, func(t *testing.T) {
				c := newCluster(t, withGateway)
				c.fill(1, 1)
				must.Equal(t, try(c), true)
				c.c.kill()
				must.Get(c.officer().revoke(aliceID.Name, operatorID.Name).wait())
				if c.keepMapsFrom(c.c); control == "down" {
					c.nodes[3].kill()
				}
				c.c.start()
				c.RunFor(patience)
				must.Equal(t, try(c), false)
			})
		}
	}
}

func TestRevocationClosesAnAdminsBackupConnection(t *testing.T) {
	c := newCluster(t)
	closed := false
	c.NewMachine("caller").Start(aliceID, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, c.b.Name, c.b.identity, pb.Hello_TRANSFER, patience))
		must.Get(conn.ReceiveHello())
		closed = conn.Receive(new(pb.Transfer), transport.MaxFrame) != nil
	})
	c.RunFor(time.Second)
	must.Equal(t, closed, false)
	must.Get(c.officer().revoke(aliceID.Name).wait())
	c.RunFor(moment)
	must.Equal(t, closed, true)
}

// operator_test.go has what it may see of the fleet.
func TestAnOperatorGetsAStatusAndCanNeitherWriteNorAdminister(t *testing.T) {
	c := newCluster(t, withGateway)
	for _, request := range []*pb.Request{
		{Object: object, Call: &pb.Request_Open{Open: new(pb.Open)}}, {Object: object, TurnToken: 1, Call: readRequest().Call}, mapChange(), accessRequest(new(pb.AccessCall)),
		{Object: object, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}, {Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}},
		{Call: &pb.Request_RotateKeys{RotateKeys: new(pb.RotateKeys)}},
		{Call: &pb.Request_UseRoot{UseRoot: new(pb.UseRoot)}}, {Call: &pb.Request_Probe{Probe: new(pb.Probe)}},
	} {
		must.Equal(t, c.send(operatorID, c.a, request).wait().Status, pb.Reply_DENIED)
	}
	must.Equal(t, c.answersOn(pb.Hello_TRANSFER, operatorID, c.a) || c.answersOn(pb.Hello_SEED, operatorID, c.a), false)
	c.nodes[3].kill() // the control group
	status := c.send(operatorID, c.a, statusRequest()).wait().ClusterStatus
	must.Equal(t, len(status.GetNodes()), len(c.nodes))
}

// A status is served before a cluster has raised its level, and the map then has the revoked names.
func TestAnOperatorsStatusHasNoRevokedNames(t *testing.T) {
	c := newCluster(t, beingUpgraded)
	c.change(&pb.MapChange{Values: []*pb.Value{revocationInMap("secret", machine.Epoch.Add(c.Now()))}})
	c.RunFor(time.Second)
	for _, id := range []pki.Identity{adminID, operatorID} {
		m := c.send(id, c.a, statusRequest()).wait().ClusterStatus.Map
		must.Equal(t, m.Revoked("secret") != 0, id.Role == pki.Admin)
	}
}

// So a revocation has nothing to do there.
func TestAnchorsServeNoStaff(t *testing.T) {
	c := newCluster(t)
	for _, id := range []pki.Identity{aliceID, operatorID} {
		c.NewMachine("caller").Do(id, patience, func(p *machine.Process) {
			anchor := c.anchors[0]
			_, err := must.Get(transport.DialMachine(p.Context(), p, p, anchor.Name, anchor.identity, pb.Hello_ANCHOR, patience)).ReceiveHello()
			must.Fail(t, err, "serves only nodes")
		})
	}
}
