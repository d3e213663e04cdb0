package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func (c *cluster) officer() *client { return c.newClientOn(adminID, c.NewDisk("state")) }

func (k *client) revoke(names ...string) *pending[bool] {
	return begin(k, func(ctx context.Context) (bool, error) { return true, k.Admin().Revoke(ctx, names...) })
}

// enrolledAgain is the appliance's identity after its revocations so far.
func (c *cluster) enrolledAgain() pki.Identity {
	id, k := applianceID, c.officer()
	id.Enrolled = get(k, k.Admin().Revocations)[id.Name]
	return id
}

// withGateway puts the control group alone on node d, and adds node e, which has no replica.
func withGateway(m *pb.ClusterMap) {
	for i, name := range []string{"d", "e"} {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: uint32(4 + i), Name: name, Address: name, Anchors: m.Nodes[0].Anchors})
	}
	m.Shards[0].Members = []*pb.Member{{Replica: 4, Node: 4}}
}

// keepMapsFrom holds back the map from a node, and lets all else through.
func (c *cluster) keepMapsFrom(s *server) (release func()) {
	var releases []func()
	c.OnConnect = func(pipe *machine.Pipe) {
		if pipe.From.Machine != s.Machine && pipe.To.Machine != s.Machine {
			return
		}
		pipe.OnWrite = func(b []byte) {
			var hello pb.Hello
			if pipe.OnWrite = nil; hello.UnmarshalVT(b[4:4+b[3]]) == nil && hello.Purpose == pb.Hello_MAP {
				releases = append(releases, pipe.Hold(), pipe.Back.Hold())
			}
		}
	}
	return func() {
		c.OnConnect = nil
		for _, release := range releases {
			release()
		}
	}
}

func TestNodeWithAnOldMapServesNoRevokedClient(t *testing.T) {
	for _, past := range []string{"restored", "down meanwhile"} {
		t.Run(past, func(t *testing.T) {
			c := newCluster(t, withGateway)
			e := c.nodes[4]
			c.fill(1, 1)
			before := e.save()
			if past != "restored" {
				e.kill()
			}
			must.Get(c.officer().revoke(applianceID.Name).wait())
			release := c.keepMapsFrom(e)
			e.restore(before)
			c.RunFor(patience)
			must.Equal(t, c.send(adminID, e, readRequest()).wait().Status, pb.Reply_OK) // it does reach the shard
			for _, request := range []*pb.Request{
				readRequest(), resolveRequest(c.newID()), {Object: object, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}},
				{Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}}, {Call: &pb.Request_List{List: &pb.List{Prefix: []byte(object), Last: math.MaxUint64}}},
			} {
				request.Checked = 1 << 40 // no client can vouch for itself
				reply := c.send(applianceID, e, request).wait()
				must.Equal(t, reply.Status, pb.Reply_BUSY)
				must.Equal(t, len(reply.Proofs) == 0 && reply.Keys == nil, true)
			}
			release()
			c.RunFor(patience)
			must.Equal(t, c.send(applianceID, e, readRequest()).wait().Status, pb.Reply_DENIED)
		})
	}
}

func TestRevokeWaitsForEveryShard(t *testing.T) {
	c := newCluster(t, withGateway)
	c.b.kill()
	c.c.kill()
	_, err := c.officer().revoke(applianceID.Name).wait()
	must.Fail(t, err, "some shard has not committed it")
}

func TestRevokeNamesAShardThatIsDownAsUnknown(t *testing.T) {
	c := newCluster(t, withGateway)
	c.b.kill()
	c.c.kill()
	_, err := c.officer().revoke(applianceID.Name).wait()
	must.Equal(t, errors.Is(err, admin.ErrNotEverywhere), true)
	must.Fail(t, err, "(not answering: shard 1)")
}

func TestRevocationNeedsNoControlGroupToLast(t *testing.T) {
	c := newCluster(t, withGateway)
	must.Get(c.officer().revoke(applianceID.Name).wait())
	again := c.enrolledAgain()
	c.nodes[3].kill()
	each(c.nodes[:3], (*server).losePower)
	c.ends(c.newClientOn(again, c.NewDisk("state")).put("v1"), "v1")
	c.b.deniesWithin(time.Second / 2) // It may not have saved the map, and then fetches it at once.
}

// deniesWithin checks that a node serves the revoked appliance nothing, and soon knows why.
func (s *server) deniesWithin(limit time.Duration) {
	c := s.cluster
	c.t.Helper()
	for end := c.Now() + limit; ; c.RunFor(moment) {
		// As the map arrives, the node closes the connection.
		if reply := c.send(applianceID, s, readRequest()).wait(); reply != nil && reply.Status != pb.Reply_BUSY || c.Now() > end {
			must.Equal(c.t, reply.GetStatus(), pb.Reply_DENIED)
			return
		}
	}
}

// Until it has the map, the shards turn back the calls of all its clients.
func TestANodeThatMissedARevocationFetchesTheMapWithoutTheControlGroup(t *testing.T) {
	for try := range 5 { // The routine comparison of maps might come in time once.
		c := newCluster(t, withGateway)
		e := c.nodes[4]
		c.RunFor(time.Duration(try) * time.Second)
		resume := e.process.Pause()
		release := c.holdPipes(func(p *machine.Pipe) bool { return p.From.Machine == c.nodes[3].Machine && p.To == e.process })
		must.Get(c.officer().revoke(applianceID.Name).wait())
		c.nodes[3].kill()
		resume()
		e.deniesWithin(time.Second)
		release()
	}
}

func TestRevocationLeavesADoubtInDoubt(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	k.holdReplies()
	w := k.put("v2")
	c.RunFor(moment)
	c.Part(k.Machine, c.b.Machine, c.c.Machine, c.a.Machine)
	must.Get(c.officer().revoke(applianceID.Name).wait())
	id := c.ends(w, "unknown").ID

	successor := c.newClientOn(applianceID, k.disk.Copy())
	for _, w := range []write{successor.put("v2", withID(id)), successor.resolve(id)} {
		if v := c.ends(w, "unknown"); !errors.Is(v.Cause, ledgerlock.ErrDenied) {
			t.Fatalf("the cause is %v", v.Cause)
		}
	}
	c.ends(c.newClientOn(c.enrolledAgain(), k.disk.Copy()).put("v2", withID(id)), "v2")
}

func TestRevocationClosesIdleConnections(t *testing.T) {
	c := newCluster(t).overTLS()
	idle, other := c.connected(), c.newClientOn(pki.Identity{Role: pki.Client, Name: "other", Write: []string{object}}, c.NewDisk("state"))
	c.ends(other.put("v2"), "v2")
	connections := func() (n uint32) {
		for _, s := range c.nodes {
			n += c.send(c.a.identity, s, &pb.Request{Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}}).wait().NodeStatus.Connections
		}
		return n
	}
	officer := c.officer()
	must.Get(officer.revoke("nobody").wait())
	c.RunFor(patience)
	before := connections()
	must.Get(officer.revoke(idle.Name).wait())
	c.RunFor(moment)
	must.Equal(t, connections() < before, true)
	c.ends(other.put("v3"), "v3")
}

func TestRevocationEndsAWatch(t *testing.T) {
	c := newCluster(t)
	w := c.newClient().watch(ledgerlock.Head{})
	c.RunFor(moment)
	must.Get(c.officer().revoke(applianceID.Name).wait())
	c.ends(c.newClientOn(c.enrolledAgain(), c.NewDisk("state")).put("v1"), "v1")
	w.endsWith(ledgerlock.ErrDenied)
	must.Equal(t, w.story(), "")
}

func TestLateCopyOfARevocationUndoesNoLaterOne(t *testing.T) {
	c := newCluster(t)
	k := c.officer()
	var sent []*pb.Request
	c.OnConnect = func(pipe *machine.Pipe) {
		pipe.OnWrite = func(b []byte) {
			if request := new(pb.Request); pipe.From == k.process && request.UnmarshalVT(b[4:]) == nil && request.GetAccess().GetRecord() != nil {
				sent = append(sent, request)
			}
		}
	}
	must.Get(k.revoke(applianceID.Name).wait())
	between := c.enrolledAgain()
	must.Get(k.revoke(applianceID.Name).wait())
	latest := c.enrolledAgain()
	c.send(adminID, c.a, sent[0]).wait()
	must.Equal(t, c.send(between, c.a, readRequest()).wait().Status, pb.Reply_DENIED)
	must.Equal(t, c.send(latest, c.a, readRequest()).wait().Status, pb.Reply_OK)
}

// Whichever reply is the first to be lost, a revocation that may have been made is not reported as a plain failure.
func TestARevocationWhoseReplyIsLostIsUnknown(t *testing.T) {
	made := 0
	for delay := time.Duration(0); ; delay += time.Millisecond / 2 {
		c := newCluster(t, withGateway)
		officer := c.officer()
		revoking := officer.revoke(applianceID.Name)
		c.RunFor(delay)
		officer.holdReplies()
		c.OnConnect = func(pipe *machine.Pipe) {
			if pipe.From == officer.process {
				pipe.Back.Hold()
			}
		}
		_, err := revoking.wait()
		if err == nil {
			break
		}
		if c.send(applianceID, c.a, readRequest()).wait().GetStatus() == pb.Reply_DENIED {
			made++
			must.Equal(t, errors.Is(err, admin.ErrNotEverywhere) || errors.Is(err, admin.ErrMayBeRevoked), true)
		}
	}
	must.Equal(t, made > 1, true)
}

// Each call gets a little longer than the last, until it succeeds.
func TestACallThatHasChangedAccessReportsNoPlainFailure(t *testing.T) {
	c := newCluster(t)
	c.joinedAs("x")
	k := c.officer()
	a := k.Admin()
	token := get(k, a.Tokens)[0].ID
	errOf := func(_ any, err error) error { return err }
	for _, change := range []func(ctx context.Context, try int) error{
		func(ctx context.Context, try int) error { return errOf(a.SetGrace(ctx, time.Duration(try)*time.Hour)) },
		func(ctx context.Context, try int) error { return errOf(a.AllowRenewal(ctx, []string{fmt.Sprint(try)})) },
		func(ctx context.Context, _ int) error { return errOf(a.ReplaceIssuer(ctx)) },
		func(ctx context.Context, _ int) error { return errOf(a.RetireIssuers(ctx)) },
		func(ctx context.Context, _ int) error { return errOf(a.RevokeToken(ctx, token)) },
		func(ctx context.Context, try int) error {
			return errOf(a.Label(ctx, []admin.LabelChange{{Name: "x", Set: map[string]string{"try": fmt.Sprint(try)}}}, admin.LabelOptions{}))
		},
		func(ctx context.Context, _ int) error { return a.Revoke(ctx, "x") },
	} {
		for try, err := 1, errors.New("no try yet"); err != nil; try++ {
			before := get(k, a.Access).Number
			_, err = begin(k, func(context.Context) (any, error) {
				ctx, cancel := k.process.WithTimeout(time.Duration(try*try) * 200 * time.Microsecond)
				defer cancel()
				return nil, change(ctx, try)
			}).wait()
			c.RunFor(time.Second)
			saysSo := err == nil || errors.Is(err, admin.ErrMayBeChanged) || errors.Is(err, admin.ErrMayBeRevoked) || errors.Is(err, admin.ErrNotEverywhere)
			if !saysSo && get(k, a.Access).Number != before {
				t.Fatalf("access has changed, and the call gives: %v", err)
			}
		}
	}
}
