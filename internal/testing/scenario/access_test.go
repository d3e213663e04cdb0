package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// revokeMany revokes the appliance after so many other names that the log takes several frames of gossip.
func (c *cluster) revokeMany() (names []string) {
	for i := range 3000 {
		names = append(names, fmt.Sprintf("%0200d", i))
	}
	names = append(names, applianceID.Name)
	must.Get(c.officer().revoke(names...).wait())
	return names
}

// restartWithoutAccessLog leaves a node its map, which is the newest.
func (s *server) restartWithoutAccessLog() {
	s.kill()
	s.disk.Delete(accesslog.FileName)
	s.start()
}

// accessLog returns what a node has written to its file, which must be something.
func (s *server) accessLog() (data []byte) {
	s.disk.Copy().Damage(accesslog.FileName, func(b []byte) []byte { data = b; return b })
	must.Equal(s.cluster.t, len(data) > 0, true)
	return data
}

func accessRequest(call *pb.AccessCall) *pb.Request {
	return &pb.Request{Call: &pb.Request_Access{Access: call}}
}

func TestANodeWithTheNewestMapAndAShortAccessLogServesNoRevokedClient(t *testing.T) {
	for name, spoil := range map[string]func(*machine.Disk){
		"lost": func(d *machine.Disk) { d.Delete(accesslog.FileName) },
		"damaged": func(d *machine.Disk) {
			d.Damage(accesslog.FileName, func(b []byte) []byte { b[len(b)/2] ^= 1; return b })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withGateway)
			e := c.nodes[4]
			c.fill(1, 1)
			c.revokeMany()
			must.Get(c.officer().revoke(aliceID.Name).wait())
			whole := e.accessLog()
			e.kill()
			spoil(e.disk)
			release := c.keepMapsFrom(e)
			e.start()
			c.RunFor(patience)
			must.Equal(t, c.send(adminID, e, readRequest()).wait().Status, pb.Reply_OK)
			for _, request := range []*pb.Request{readRequest(), {Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}}} {
				must.Equal(t, c.send(applianceID, e, request).wait().Status, pb.Reply_BUSY)
			}
			for _, request := range []*pb.Request{statusRequest(), mapChange(&pb.Value{Name: "note", Data: []byte("x")})} {
				must.Equal(t, c.send(aliceID, e, request).wait().Status != pb.Reply_OK, true)
			}
			must.Equal(t, c.currentMap().Value("note") == nil, true)
			k := c.officer()
			must.Equal(t, strings.Contains(get(k, k.Admin().Status).Nodes[4].Problem, "of the access log"), true)

			c.nodes[3].kill() // Its peers will do, without the control group.
			release()
			e.deniesWithin(2 * time.Second)
			c.RunFor(time.Second)
			must.Equal(t, slices.Equal(e.accessLog(), whole), true)
		})
	}
}

func TestANodeGetsOnlyTheChangesThatItLacks(t *testing.T) {
	c := newCluster(t, withGateway)
	e := c.nodes[4]
	c.revokeMany()
	e.kill()
	must.Get(c.officer().revoke("one-more").wait())
	received := 0
	c.OnConnect = func(pipe *machine.Pipe) {
		for _, p := range []*machine.Pipe{pipe, pipe.Back} {
			if p != nil && p.To.Machine == e.Machine {
				p.OnWrite = func(b []byte) { received += len(b) }
			}
		}
	}
	e.start()
	c.RunFor(3 * time.Second)
	must.Equal(t, slices.Equal(e.accessLog(), c.a.accessLog()), true)
	must.Equal(t, received > 0 && received < 20<<10, true)
}

func TestTheControlGroupsRowsOutliveEveryNodesCopy(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	names := c.revokeMany()
	d := c.newDesk()
	for _, stage := range []string{"original", "restored"} {
		if stage == "restored" {
			c.switchTo(c.writeFolders(d, d.backUp(false)))
			c.RunFor(patience)
		}
		each(c.nodes, (*server).kill)
		each(c.nodes, (*server).restartWithoutAccessLog)
		c.b.deniesWithin(patience)
		k := c.officer()
		must.Equal(t, len(get(k, k.Admin().Revocations)), len(names))
	}
}

// revocationInMap is what feature level 1 stored for a name.
func revocationInMap(name string, at time.Time) *pb.Value {
	return new(pb.ClusterMap).Revocation(name, at.Unix())
}

func TestARevocationFromBeforeTheUpgradeHoldsThroughIt(t *testing.T) {
	c := newCluster(t, withGateway, beingUpgraded)
	e := c.nodes[4]
	c.fill(1, 1)
	unaware := e.save()
	c.change(&pb.MapChange{Values: []*pb.Value{revocationInMap(applianceID.Name, machine.Epoch.Add(c.Now()))}})
	c.RunFor(time.Second)
	must.Equal(t, c.currentMap().Revoked(applianceID.Name) != 0 && c.currentMap().Access == nil, true)
	aware := e.save()
	c.raise()
	must.Equal(t, c.currentMap().Revoked(applianceID.Name), 0)
	e.deniesWithin(0)
	for _, disk := range []data{unaware, aware} {
		e.restore(disk)
		e.deniesWithin(patience)
	}
	c.ends(c.newClientOn(c.enrolledAgain(), c.NewDisk("state")).put("v2"), "v2")
}

func TestARevocationWaitsUntilAnOldClusterHasRaisedItself(t *testing.T) {
	c := newCluster(t, beingUpgraded)
	k := c.newClientOn(adminID, c.NewDisk("state"))
	revoking := begin(k, func(ctx context.Context) (bool, error) { return true, k.Admin().Revoke(ctx, "stolen") })
	c.RunFor(2 * time.Second)
	must.Equal(t, revoking.done, false)
	ignored := &pb.Request{Call: &pb.Request_Access{Access: &pb.AccessCall{Call: &pb.AccessCall_RevokeToken{RevokeToken: "any"}}}}
	must.Equal(t, c.send(adminID, c.a, ignored).wait().Status, pb.Reply_BUSY)
	c.raise()
	must.Get(revoking.wait())
	must.Equal(t, get(k, k.Admin().Revocations)["stolen"] > 0, true)
}

// Otherwise the anchors could not prove to a restore that it lacks nothing.
func TestAChangeOfAccessIsAnsweredOnlyOnceItIsAnchored(t *testing.T) {
	c := newCluster(t, withGateway)
	e := c.nodes[4]
	revocation := accessRequest(&pb.AccessCall{Call: &pb.AccessCall_Record{
		Record: &pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{"stolen"}, Number: 1}}},
	}})
	c.RunFor(time.Second)
	heal := e.part(c.anchors...)
	for _, request := range []*pb.Request{revocation, mapChange(c.layout.SetQuota("", pb.Quota{Live: 1 << 30}).Values...)} {
		must.Equal(t, c.send(adminID, e, request).wait().Status, pb.Reply_UNAVAILABLE)
	}
	heal()
	c.RunFor(patience)
	must.Equal(t, c.send(adminID, e, revocation).wait().Status, pb.Reply_OK)
}

// The admin who restores has no copy of the access log that knows of the revocation.
func TestARestoreThatMayLackARevocationServesOnlyItsFirstAdmin(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	d := c.newDesk()
	b := d.backUp(false)
	must.Get(c.officer().revoke(applianceID.Name, aliceID.Name).wait())
	c.switchTo(c.writeFoldersWith(d, b, nil, func(access *rescue.Access) { access.Prove(nil) }))
	c.RunFor(patience)
	honest := pki.Identity{Role: pki.Client, Name: "honest", Write: []string{object}}
	waits := func() {
		t.Helper()
		for _, s := range c.nodes {
			for _, id := range []pki.Identity{applianceID, honest, aliceID} {
				reply := c.send(id, s, readRequest()).wait()
				must.Equal(t, reply.Detail == access.Unconfirmed || reply.Status == pb.Reply_DENIED && id.Name != honest.Name, true)
			}
			must.Equal(t, c.answersOn(pb.Hello_TRANSFER, aliceID, s), false)
		}
	}
	waits()
	k := c.officer()
	checked := get(k, k.Admin().Access)
	must.Equal(t, checked.Unconfirmed && get(k, k.Admin().Status).AccessUnconfirmed, true)
	must.Get(k.revoke(applianceID.Name).wait())
	confirm := func(number uint64) error {
		_, err := begin(k, func(ctx context.Context) (any, error) { return nil, k.Admin().ConfirmAccess(ctx, number) }).wait()
		return err
	}
	must.Fail(t, confirm(checked.Number), "has the number")
	each(c.nodes, (*server).restart)
	c.RunFor(patience)
	waits()

	must.Do(confirm(get(k, k.Admin().Access).Number))
	must.Equal(t, c.send(honest, c.b, readRequest()).wait().Detail != access.Unconfirmed, true)
	must.Equal(t, c.answersOn(pb.Hello_TRANSFER, aliceID, c.b), true) // The admin did not repeat that revocation.
	_, err := c.newClient().head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
}

func TestASalvageTakesTheAccessLogFromWhereverItIsLeft(t *testing.T) {
	for _, left := range []string{"a node's copy", "the control group's disk"} {
		t.Run(left, func(t *testing.T) {
			c := newCluster(t, controlOnA)
			c.fill(1, 3)
			c.revokeMany()
			c.RunFor(patience)
			each(c.servers(), (*server).kill)
			if left == "a node's copy" {
				c.c.start()
				c.a.restore(c.empty())
			} else {
				c.a.restartWithoutAccessLog()
			}
			c.b.restartWithoutAccessLog()
			d := c.newDesk()
			b := d.backUp(true)
			d.Do(adminID, patience, func(p *machine.Process) { must.Do(rescue.BackupIn(backup.InDir(p.Dir(d.disk))).VerifyAccess(b)) })
			c.switchTo(c.writeFolders(d, b))
			c.b.deniesWithin(patience)
		})
	}
}

func TestANodeWithAnOldMapCallsNoEnrolledNameUnregistered(t *testing.T) {
	c := newCluster(t, withGateway)
	e, k := c.nodes[4], c.officer()
	e.kill()
	for batch := range register.Batches(slices.Values([]register.Entry{{Identity: applianceID}}), register.MaxChange) {
		must.Equal(t, c.send(adminID, c.a, accessRequest(&pb.AccessCall{Call: &pb.AccessCall_Record{Record: batch}})).wait().Status, pb.Reply_OK)
	}
	before := get(k, k.Admin().Access)
	release := c.keepMapsFrom(e)
	c.recordsNames = true
	e.start()
	c.RunFor(time.Second)
	c.send(applianceID, e, readRequest()).wait()
	c.RunFor(3 * time.Second)
	release()
	c.RunFor(patience)
	must.Equal(t, fmt.Sprint(get(k, k.Admin().Access)), fmt.Sprint(before))
}

func TestANameIsRegisteredWhenItFirstConnects(t *testing.T) {
	c := newCluster(t)
	c.recordsNames = true
	each(c.nodes, (*server).restart)
	c.fill(1, 1)
	c.send(operatorID, c.b, statusRequest()).wait()
	c.RunFor(3 * time.Second)
	k := c.officer()
	holders := get(k, func(ctx context.Context) ([]admin.Holder, error) { return k.Admin().Clients(ctx, "") })
	must.Equal(t, fmt.Sprint(holders), fmt.Sprint([]admin.Holder{{Name: applianceID.Name, Connected: true}, {Name: operatorID.Name, Connected: true}}))
	before := get(k, k.Admin().Access)
	c.fill(2, 2)
	c.RunFor(3 * time.Second)
	must.Equal(t, get(k, k.Admin().Access), before)
}

func TestACertificateThatExpiresEndsItsConnections(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	id := applianceID
	id.Expires = machine.Epoch.Add(c.Now() + 2*time.Second)
	early, late := c.sendAfter(time.Second, id, c.a, readRequest()), c.sendAfter(3*time.Second, id, c.a, readRequest())
	idle := c.sendAfter(2*time.Minute, id, c.a, &pb.Request{Tag: 1, Call: &pb.Request_Ping{Ping: new(pb.Ping)}})
	must.Equal(t, len(early.wait().GetProofs()), 1)
	must.Equal(t, len(late.wait().GetProofs()), 0)
	connections := func() uint32 {
		return c.send(c.b.identity, c.a, &pb.Request{Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}}).wait().NodeStatus.Connections
	}
	before := connections()
	c.RunFor(time.Minute)
	must.Equal(t, !idle.ended() && connections() < before, true)
}
