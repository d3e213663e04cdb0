package scenario

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// beingUpgraded makes a cluster that stores what feature level 1 did, until it is upgraded or raised.
func beingUpgraded(m *pb.ClusterMap) {
	m.Values = append([]*pb.Value{acknowledgedInAdvance}, pb.LevelValues(pb.Level1)...)
}

// atPreviousLevel makes a cluster whose upgrade from the previous release has not been finished.
func atPreviousLevel(m *pb.ClusterMap) {
	m.Values = append([]*pb.Value{acknowledgedInAdvance}, pb.LevelValues(pb.PreviousLevel)...)
}

func (c *cluster) useLevel() (err error) {
	c.NewMachine("desk").Do(adminID, 2*patience, func(p *machine.Process) {
		ctx, cancel := p.WithTimeout(patience)
		defer cancel()
		pool := link.New(p, p, []string{"a"}, proof.NewVerifier(c.issuer.CA))
		defer pool.Close()
		err = manage.UseLevel(ctx, pool, pb.Level)
	})
	return err
}

// raise starts the nodes again as they are outside tests, where they serve no client at an old level, and finishes the upgrade.
func (c *cluster) raise() {
	each(c.nodes, (*server).kill)
	c.raisesLevel = true
	each(c.nodes, (*server).start)
	c.RunFor(patience)
	must.Equal(c.t, c.currentMap().LevelInUse(), pb.AdminsLevel)
	must.Do(c.useLevel())
	c.RunFor(time.Second)
}

func (c *cluster) currentMap() *pb.ClusterMap {
	return c.send(adminID, c.a, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: new(pb.MapChange)}}).wait().GetControl().GetMap()
}

// downgrade replaces a node with what the previous release shows of itself. It returns the purposes that it is dialed for.
func (s *server) downgrade() (dialed map[pb.Hello_Purpose]bool) {
	dialed = map[pb.Hello_Purpose]bool{}
	s.kill()
	s.process = s.Start(s.identity, func(p *machine.Process) {
		_ = p.Listen(s.Name).Serve(func(stream transport.Stream) {
			conn := transport.NewConn(p, stream, new(pb.Hello))
			defer conn.Close()
			hello, err := conn.ReceiveHello()
			if err != nil {
				return
			}
			dialed[hello.Purpose] = true
			for news := new(pb.MapNews); hello.Purpose == pb.Hello_MAP && conn.Receive(news, transport.MaxFrame) == nil; {
				conn.Send(&pb.MapNews{Version: news.Version, Usable: true, Level: pb.PreviousLevel})
			}
			for hello.Purpose == pb.Hello_REQUESTS && conn.Receive(new(pb.Request), transport.MaxFrame) == nil {
				conn.Send(&pb.Reply{Tag: 1, NodeStatus: &pb.NodeStatus{Id: s.cluster.layout.NodeNamed(s.Name).Id, ClockMs: 1, Level: pb.PreviousLevel}})
			}
		})
	})
	s.cluster.RunFor(patience)
	return dialed
}

func TestAnOldLevelIsRaisedWithoutANodeThatIsDown(t *testing.T) {
	for name, values := range map[string][]*pb.Value{"no level on record": nil, "level 1": pb.LevelValues(1), "level 2": pb.LevelValues(2), "level 3": pb.LevelValues(3)} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(m *pb.ClusterMap) { m.Values = values })
			c.fill(1, 2)
			each(c.nodes, (*server).kill)
			c.raisesLevel = true
			each(c.nodes[:2], (*server).start)
			c.anchors[2].kill()
			c.RunFor(patience)
			must.Equal(t, c.currentMap().LevelInUse(), pb.AdminsLevel)
			must.Do(c.useLevel())
			c.RunFor(time.Second)
			c.holds(2)
			c.c.start()
			c.RunFor(patience)
			c.a.kill()
			c.fill(3, 4)
		})
	}
}

// Node c stands for one of release 0.6 whose cluster's last upgrade was never finished. It would serve clients at that level.
func TestNoEarlierReleaseSharesAnOldCluster(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Values = pb.LevelValues(pb.Level3) })
	dialed := c.c.downgrade()
	must.Equal(t, dialed[pb.Hello_RAFT_BELOW_LEVEL_4] && !dialed[pb.Hello_RAFT_LEVEL_4], true)
	must.Fail(t, c.useLevel(), "upgrade c")
}

func TestLevelWaitsForAnAnchorThatIsDown(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.anchors[2].kill()
	c.RunFor(patience)
	must.Fail(t, c.useLevel(), "upgrade "+c.anchors[2].identity.Name+" (which does not answer)")
	c.anchors[2].start()
	c.RunFor(patience)
	must.Do(c.useLevel())
}

func TestLevelWaitsForEveryNode(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.c.downgrade()
	must.Equal(t, c.currentMap().LevelReached(), pb.PreviousLevel)
	must.Fail(t, c.useLevel(), "upgrade c")

	c.c.kill()
	c.RunFor(patience)
	must.Fail(t, c.useLevel(), "upgrade c (which does not answer)")
	must.Equal(t, c.currentMap().LevelInUse(), pb.PreviousLevel)

	c.c.start()
	c.RunFor(time.Second)
	must.Do(c.useLevel())
	must.Equal(t, c.currentMap().LevelInUse(), pb.Level)
}

func TestLevelThatWasReachedNeedsNoNodeThatIsDown(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.RunFor(patience)
	must.Equal(t, c.currentMap().LevelInUse(), pb.PreviousLevel) // so the upgrade can still be undone
	c.c.kill()
	each(c.nodes[:2], (*server).losePower)
	c.RunFor(patience)
	must.Do(c.useLevel())
}

func TestNodeBelowTheLevelInUseIsShutOut(t *testing.T) {
	c := newCluster(t)
	must.Do(c.useLevel())
	c.RunFor(time.Second)
	dialed := c.c.downgrade()
	must.Equal(t, dialed[pb.Hello_RAFT] && !dialed[pb.Hello_RAFT_LEVEL_4], true)
	must.Equal(t, c.currentMap().LevelInUse(), pb.Level)
	officer := c.newClientOf([]string{"a"}, adminID, c.NewDisk("state")) // The stand-in for c answers every call alike.
	must.Equal(t, get(officer, officer.Admin().Status).Nodes[2].Problem, "upgrade it: its release has feature level 4, and the cluster uses level 5")

	ping := &pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}}
	must.Equal(t, c.askAtLevel(c.c.identity, pb.PreviousLevel, ping) == nil, true)
	must.Equal(t, c.askAtLevel(c.c.identity, pb.Level, ping) != nil, true)
}

// askAtLevel makes a call on node a as a program of some feature level. It returns nil if the node closes the connection instead.
func (c *cluster) askAtLevel(who pki.Identity, level uint32, request *pb.Request) (reply *pb.Reply) {
	c.NewMachine("caller").Do(who, 2*patience, func(p *machine.Process) {
		stream := must.Get(p.Dial(context.Background(), c.a.Name, pki.Node, patience))
		request.Tag = 1
		hello := transport.AppendFrame(nil, &pb.Hello{WireFormat: transport.Format, Level: level}, 0)
		must.Get(stream.Write(transport.AppendFrame(hello, request, 0)))
		var length uint32
		for frames := 0; reply == nil && binary.Read(stream, binary.BigEndian, &length) == nil; frames++ {
			frame := make([]byte, length)
			must.Get(io.ReadFull(stream, frame))
			if frames > 0 { // The first is the node's hello.
				reply = new(pb.Reply)
				must.Do(reply.UnmarshalVT(frame))
			}
		}
	})
	return reply
}

// The protocol lets a client name no level, and the TypeScript client names level 1.
func TestOnlyMachinesAndAdminsAreRefusedByTheirLevel(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.fill(1, 1)
	for level := range uint32(pb.PreviousLevel) {
		for _, who := range []pki.Identity{applianceID, adminID} {
			must.Equal(t, len(c.askAtLevel(who, level, readRequest()).GetProofs()), 1)
		}
		must.Fail(t, link.StatusError(c.askAtLevel(adminID, level, statusRequest())), "upgrade the ledgerlock command")
		must.Fail(t, link.StatusError(c.askAtLevel(c.c.identity, level, readRequest())), "runs a release before 0.6")
	}
}

func TestNoClientIsServedUntilAnOldLevelIsRaised(t *testing.T) {
	c := newCluster(t, controlOnA, beingUpgraded)
	c.fill(1, 1)
	each(c.nodes, (*server).kill)
	c.raisesLevel = true
	each(c.nodes[1:], (*server).start) // They are a majority of the shard, and lack the control group.
	c.RunFor(patience)
	must.Fail(t, link.StatusError(c.send(applianceID, c.b, readRequest()).wait()), "finish-upgrade")
	must.Equal(t, len(c.send(adminID, c.b, statusRequest()).wait().ClusterStatus.GetNodes()), len(c.nodes))
	c.a.start()
	c.RunFor(patience)
	must.Fail(t, link.StatusError(c.send(applianceID, c.b, readRequest()).wait()), "finish-upgrade")
	must.Equal(t, len(c.send(adminID, c.b, readRequest()).wait().GetProofs()), 1)
	officer := c.officer()
	status := get(officer, officer.Admin().Status)
	must.Equal(t, !status.Healthy() && strings.Contains(fmt.Sprint(status.Faults()), "finish-upgrade"), true)
	must.Do(c.useLevel())
	c.RunFor(time.Second)
	c.holds(1)
}

func TestFinishingAnUpgradeWaitsUntilEveryShardHasStartedTheLevel(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.fill(1, 1)
	officer := c.officer()
	before := get(officer, officer.Admin().Status)
	must.Equal(t, before.Level, pb.PreviousLevel)
	must.Equal(t, get(officer, officer.Admin().FinishUpgrade), pb.Level)
	keyring := c.send(adminID, c.a, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: new(pb.ClusterStatusCall)}}).wait().ClusterStatus.Keyring
	must.Equal(t, keyring.Revision, 2) // There is one for each level.
	must.Equal(t, keyring.InstalledRevision, 2)
	must.Equal(t, get(officer, officer.Admin().Status).Level, pb.Level)
	c.fill(2, 3)
}

func TestNodeStopsInAClusterOfALaterLevel(t *testing.T) {
	c := newCluster(t)
	// Only the control group's leader is sure to hear of the change, since each node that does stops.
	must.Equal(t, c.eventually(func() bool { return c.a.status().Replicas[0].Leader }), true)
	later := &pb.MapChange{Values: []*pb.Value{{Name: "level/in-use", Data: []byte{pb.Level + 1}}}}
	c.send(adminID, c.a, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: later}})
	c.RunFor(patience)
	must.Fail(t, c.a.err, "upgrade this node")
}

// Its seeds may hold doubts that the previous release would pass over.
func TestARestoredClusterUsesThisBuildsLevel(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.fill(1, 1)
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(false)))
	c.holds(1)
	officer := c.officer()
	must.Equal(t, get(officer, officer.Admin().Status).Level, pb.Level)
}
