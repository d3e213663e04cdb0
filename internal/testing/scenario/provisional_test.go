package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// onRequests shows the requests that a process sends from now on, on the connections that it has.
func (c *cluster) onRequests(from *machine.Process, see func(*pb.Request)) {
	for _, pipe := range c.Pipes() {
		if pipe.From == from {
			pipe.OnWrite = func(frame []byte) {
				if request := new(pb.Request); request.UnmarshalVT(frame[transport.FrameHeader:]) == nil {
					see(request)
				}
			}
		}
	}
}

// countCalls counts the client's requests on objects from now on.
func (k *client) countCalls() *int {
	count := new(int)
	k.cluster.onRequests(k.process, func(request *pb.Request) {
		if request.Object != "" {
			*count++
		}
	})
	return count
}

// idleThroughARotation returns a client of node b, which has a session and has since heard of a rotation.
func (c *cluster) idleThroughARotation() (*client, *ledgerlock.Session) {
	k := c.newLoggedClient(c.NewDisk("state"), "balancer").client
	session := k.open()
	c.ends(k.commit(session, "v1"), "v1")
	c.rotate(false)
	c.RunFor(time.Second)
	return k, session
}

func TestCommitTakesOneRoundTripWhileTheClientHoldsTheActiveKey(t *testing.T) {
	const period = 10 * time.Second
	c := newCluster(t, func(m *pb.ClusterMap) { m.Settings.RotateEveryMs = period.Milliseconds() })
	k := c.newLoggedClient(c.NewDisk("state"), "b")
	session := k.open()
	last := c.ends(k.commit(session, "any"), "v1").Receipt
	k.reads(object, untilInvited, unhurried)
	c.RunFor(time.Second) // The client moves to node a.
	must.Equal(t, k.nodes(), "a")
	rotations := map[ledgerlock.KeyGeneration]bool{}
	for idle := time.Second; idle < 3*period; idle += 700 * time.Millisecond {
		calls := k.countCalls()
		v := c.ends(k.commit(session, "any"), fmt.Sprint("v", last.Version+1))
		passed := v.Receipt.KeyGeneration - last.KeyGeneration
		if rotations[passed], last = true, v.Receipt; *calls != 1 && passed <= 1 || *calls > 2 {
			t.Errorf("a commit after %d rotations took %d requests, at %s", passed, *calls, c.Now())
		}
		c.RunFor(idle)
	}
	must.Equal(t, rotations[0] && rotations[1] && rotations[2], true)
}

func TestProvisionalRequestHeldAcrossRotations(t *testing.T) {
	for name, test := range map[string]struct {
		emergencies []bool
		want        string
		afterCrash  string
	}{
		"one":          {[]bool{false}, "v2", "v2"},
		"two":          {[]bool{false, false}, "v2", "closed key_retired"},
		"an emergency": {[]bool{true}, "closed key_retired", "closed key_retired"},
	} {
		for _, crashes := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", crash ", crashes), func(t *testing.T) {
				c := newCluster(t)
				k, session := c.idleThroughARotation()
				id, head, cut := c.newID(), session.Head(), c.Cut(k.Machine, c.b.Machine)
				c.Part(k.Machine, c.a.Machine, c.c.Machine)
				held := k.commit(session, "v2", withID(id))
				c.RunFor(moment)
				if crashes {
					k.process.PowerOff()
				}
				var active ledgerlock.KeyGeneration
				for _, emergency := range test.emergencies {
					active = c.rotate(emergency)
				}
				want := test.want
				if crashes {
					k, want = c.newClientOn(applianceID, k.disk), test.afterCrash
					held = begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
						return k.Commit(ctx, object, head, []byte("v2"), withID(id))
					})
				} else {
					cut()
				}
				if v := c.ends(held, want); v.Outcome == ledgerlock.Committed {
					must.Equal(t, v.Receipt.KeyGeneration, active)
					must.Equal(t, v.Earlier, crashes) // After a crash, the request is one that the earlier call sealed.
					c.holds(2)
				}
			})
		}
	}
}

func TestProvisionalRequestWhoseReplyIsLostCommitsOnce(t *testing.T) {
	c := newCluster(t)
	k, session := c.idleThroughARotation()
	heal := c.Part(k.Machine, c.a.Machine, c.c.Machine)
	c.Cut(c.b.Machine, k.Machine)
	held := k.commit(session, "v2")
	c.RunFor(moment)
	active := c.rotate(false)
	heal()
	v := c.ends(held, "v2")
	must.Equal(t, v.Receipt.KeyGeneration, active-1)
	must.Equal(t, v.Earlier, false)
	c.holds(2)
}

// The request is admitted while the rotation is proposed and not yet applied, so it stands after that in the log.
func TestProvisionalRequestThatRacesARotationIsNotClosed(t *testing.T) {
	c := newClusterWithControlApart(t, time.Hour)
	k, session := c.idleThroughARotation()
	var release func()
	c.onRequests(c.nodes[3].process, func(request *pb.Request) {
		if request.GetInstallKeys() != nil && release == nil {
			release = c.holdPipes(func(p *machine.Pipe) bool {
				return p.From == c.a.process && (p.To == c.b.process || p.To == c.c.process)
			})
		}
	})
	admin := c.newClientOf([]string{"d"}, adminID, c.NewDisk("state"))
	rotated := begin(admin, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return admin.Admin().RotateKeys(ctx, false)
	})
	c.RunUntil(patience, func() bool { return release != nil })
	c.RunFor(moment)
	calls := k.countCalls()
	racing := k.commit(session, "v2")
	c.RunFor(moment)
	must.Equal(t, c.a.replica().Figures.KeyGeneration, 2)
	release()
	must.Equal(t, c.ends(racing, "v2").Receipt.KeyGeneration, must.Get(rotated.wait()))
	must.Equal(t, *calls, 2)
	c.holds(2)
}

// A node tells an idle client of a second rotation too, unless the client expects it.
func TestRotationsOutOfTurnCloseNothingOfAnIdleClient(t *testing.T) {
	for _, emergency := range []bool{false, true} {
		c := newCluster(t)
		k, session := c.idleThroughARotation()
		if c.rotate(emergency); !emergency {
			c.rotate(false)
		}
		c.RunFor(moment)
		c.ends(k.commit(session, "v2"), "v2")
	}
}

func TestProvisionalRequestDoesNotWaitForAShardThatIsBehind(t *testing.T) {
	// Node d alone has the control group and the second shard, so only those rotate while it is cut off.
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = control.Place(m.Nodes, 2, 3)
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
		m.Shards[0].Members, m.Shards[2].Members = []*pb.Member{{Replica: 4, Node: 4}}, []*pb.Member{{Replica: 4, Node: 4}}
	})
	behind, ahead := objectIn(c.layout.Shards[1]), objectIn(c.layout.Shards[2])
	k, admin := c.newLoggedClient(c.NewDisk("state"), "balancer").client, c.newClientOf([]string{"d"}, adminID, c.NewDisk("state"))
	k.reads(behind, 1, 0)
	c.nodes[3].part(c.a, c.c)
	begin(admin, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return admin.Admin().RotateKeys(ctx, false)
	})
	must.Equal(t, c.eventually(func() bool { return c.nodes[3].replica().GetFigures().GetKeyGeneration() == 2 }), true)
	k.reads(ahead, 1, 0)
	calls := k.countCalls()
	v := c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Commit(ctx, behind, ledgerlock.Head{}, nil)
	}), "v1")
	must.Equal(t, v.Receipt.KeyGeneration, 1)
	must.Equal(t, *calls, 2)
}

// An accepted loss rotates the keys once, so that clients fetch the new epoch's floor and fence.
func TestFirstCommitAfterALossIsNotProvisional(t *testing.T) {
	c := newCluster(t, controlOnA).overTLS()
	k, d := c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state")), c.newDesk()
	head := c.ends(k.put("v1"), "v1").Receipt.Head()
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Commit(ctx, object, head, []byte("v2"))
	}), "v2")
}
