package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRequestHeldAcrossARotation(t *testing.T) {
	for want, emergency := range map[string]bool{"v2": false, "closed key_retired": true} {
		t.Run(want, func(t *testing.T) {
			c := newCluster(t)
			k := c.connected()
			session := k.open()
			request := get(k, func(ctx context.Context) (*ledgerlock.Request, error) {
				return session.Prepare(ctx, session.Head(), []byte("v2"))
			})
			active := c.rotate(emergency)
			v := c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Submit(ctx, request) }), want)
			if emergency {
				v = c.ends(k.commit(session, "v2"), "v2") // there is no second wave
			}
			must.Equal(t, v.Receipt.KeyGeneration, active)
			c.holds(2)
		})
	}
}

// The control group rotates on while the shard is down, and has new keys waiting for its next leader.
func TestRequestsThatWaitedThroughAnOutageAreNotClosed(t *testing.T) {
	const period = 2 * time.Second
	c := newClusterWithControlApart(t, period)
	k := c.newClient()
	c.Part(k.Machine, c.nodes[3].Machine)
	session := k.open()
	for version := 1; version <= 6; version++ {
		name := fmt.Sprint("v", version)
		request := get(k, func(ctx context.Context) (*ledgerlock.Request, error) {
			return session.Prepare(ctx, session.Head(), []byte(name))
		})
		each(c.nodes[:3], (*server).kill)
		waiting := begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Submit(ctx, request) })
		c.RunFor(3*period + time.Duration(version)*170*time.Millisecond)
		each(c.nodes[:3], (*server).start)
		before := c.ends(waiting, name).Receipt.KeyGeneration
		must.Equal(t, c.rotate(false) > before+2, true)
		session = k.open()
	}
}

func TestAnEmergencyGivesAShardThatWasDownNoTimeWithItsOldKey(t *testing.T) {
	c := newClusterWithControlApart(t, time.Hour)
	old := c.ends(c.newClient().put("v1"), "v1").Receipt.KeyGeneration
	each(c.nodes[:3], (*server).kill)
	admin := c.newClientOf([]string{"d"}, adminID, c.NewDisk("state"))
	begin(admin, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return admin.Admin().RotateKeys(ctx, true)
	})
	c.RunFor(3 * time.Second) // for the control group to rotate while the shard is down
	each(c.nodes[:3], (*server).start)
	c.awaitLeader(c.nodes[:3]...)
	c.RunFor(4 * moment)
	must.Equal(t, c.ends(c.newClient().put("v2"), "v2").Receipt.KeyGeneration, old+2)
}

func TestRotationsInARowLeaveRequestsTimeToArrive(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	session := k.open()
	request := get(k, func(ctx context.Context) (*ledgerlock.Request, error) {
		return session.Prepare(ctx, session.Head(), []byte("v2"))
	})
	first, admin := c.rotate(false), c.newClientOn(adminID, c.NewDisk("state"))
	second := begin(admin, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return admin.Admin().RotateKeys(ctx, false)
	})
	c.RunFor(200 * time.Millisecond)
	v := c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Submit(ctx, request) }), "v2")
	must.Equal(t, v.Receipt.KeyGeneration, first)
	must.Equal(t, must.Get(second.wait()), first+1)
}

// Only its node tells a client of a rotation.
func TestACommitAfterRotationsThatItsNodeHasMissedIsNotClosed(t *testing.T) {
	c := newCluster(t)
	k, home := c.newClient(), c.nodes[0].Machine
	heals := []func(){c.Part(k.Machine, c.nodes[1].Machine), c.Part(k.Machine, c.nodes[2].Machine)}
	session := k.open()
	heals = append(heals, c.Part(home, c.nodes[1].Machine), c.Part(home, c.nodes[2].Machine))
	c.rotate(false)
	c.rotate(false)
	committing := k.commit(session, "v1")
	c.RunFor(moment)
	for _, heal := range heals {
		heal()
	}
	var broken error
	if v := must.Get(committing.wait()); v.Outcome != ledgerlock.Committed {
		must.Equal(t, v.Closure.Reason, ledgerlock.KeyRetired)
		broken = v.Err()
	}
	must.Equal(t, broken, nil)
}

// Until it has the new keys, the shard gives out its old ones. Requests sealed with those have waited through nothing.
func TestAShardThatMissedRotationsCatchesUpWithoutAClosure(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		const period = 2 * time.Second
		for _, emergency := range []bool{false, true} {
			t.Run(fmt.Sprint("emergency ", emergency), func(t *testing.T) {
				c := newClusterWithControlApart(t, period)
				k := c.connected()
				session := k.open()
				each(c.nodes[:3], (*server).kill)
				c.RunFor(3 * period)
				if emergency {
					admin := c.newClientOn(adminID, c.NewDisk("state"))
					begin(admin, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
						return admin.Admin().RotateKeys(ctx, true)
					})
					c.RunFor(3 * period)
				}
				each(c.nodes[:3], (*server).start)
				var generations []ledgerlock.KeyGeneration
				for closures := 0; len(generations) < 3; {
					v, err := k.commit(session, "any").wait()
					must.Do(err)
					if v.Outcome == ledgerlock.Committed {
						generations = slices.Compact(append(generations, v.Receipt.KeyGeneration))
					} else if closures++; !emergency || closures > 1 {
						t.Fatalf("%v, after generations %v", v, generations)
					}
				}
				must.Equal(t, generations[1] == generations[0]+1, !emergency)
				must.Equal(t, generations[2] > generations[0]+2, true)
			})
		}
	})
}

// A new leader takes the keys late, and the rotation must not return before it has.
func TestEmergencyRotationWaitsForANewLeader(t *testing.T) {
	c := newClusterWithControlApart(t, time.Hour)
	k := c.connected()
	session := k.open()
	request := get(k, func(ctx context.Context) (*ledgerlock.Request, error) {
		return session.Prepare(ctx, session.Head(), []byte("v2"))
	})
	each(c.nodes[:3], (*server).restart)
	c.awaitLeader(c.nodes[:3]...)
	c.rotate(true)
	c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Submit(ctx, request) }), "closed key_retired")
}

// newClusterWithControlApart has the control group on a fourth node alone.
func newClusterWithControlApart(t *testing.T, period time.Duration) *cluster {
	return newCluster(t, func(m *pb.ClusterMap) {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
		m.Shards[0].Members, m.Settings.RotateEveryMs = []*pb.Member{{Replica: 4, Node: 4}}, period.Milliseconds()
	})
}

func TestNodeThatCannotUnwrapTheKeysStops(t *testing.T) {
	c := newCluster(t)
	c.b.roots = seal.RootKeys{{2}}
	c.b.restart()
	c.fill(1, 3)
	c.RunFor(patience)
	must.Fail(t, c.b.err, "none of this node's root keys")
}

func TestShardOutlivesTheControlGroupUntilItsKeysAreLongOverdue(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	control := c.nodes[3]
	control.kill()
	c.a.restart()
	c.fill(1, 2)
	c.RunFor(3*period + time.Minute + patience)
	k := c.newClient()
	v := c.ends(k.put("v3"), "unknown")
	c.holds(2)
	control.start()
	c.ends(k.put("v3", withID(v.ID)), "v3")
}
