package control_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// cluster is a map whose groups do at once what it asks.
type cluster struct {
	*pb.ClusterMap
	health map[uint32]control.Health
	spaces control.Spaces
	copies int // replicas made by moves
}

func newCluster(nodes, shards, zones int) *cluster {
	m := &pb.ClusterMap{Settings: control.DefaultSettings(), Anchors: []*pb.AnchorInfo{{Name: "anchor", Address: "anchor"}}}
	m.Settings.Replicas, m.Settings.SplitWithGrowth = 3, shards == 0
	for i := range nodes {
		m.Nodes = append(m.Nodes, nodeInfo(i+1, zones))
	}
	m.Shards = control.Place(m.Nodes, shards, 3)
	return &cluster{ClusterMap: m, health: map[uint32]control.Health{}}
}

func nodeInfo(n, zones int) *pb.NodeInfo {
	name := fmt.Sprint("node-", n)
	return &pb.NodeInfo{Id: uint32(n), Name: name, Address: name, Zone: fmt.Sprint(n % zones), Anchors: []string{"anchor"}}
}

func (c *cluster) change(change *pb.MapChange) (err error) {
	c.ClusterMap, err = control.Changed(c.ClusterMap, change)
	return err
}

func (c *cluster) plan() *pb.MapChange {
	return control.Plan(c.ClusterMap, func(id uint32) control.Health { return c.health[id] }, c.spaces)
}

func (c *cluster) settle(s *pb.ShardInfo) {
	must.Do(c.change(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: s.Id, Version: s.Version}}))
}

// converge follows the plans until there is none, and returns the number of rounds that it took.
func (c *cluster) converge(t *testing.T) (rounds int) {
	for ; c.plan() != nil; rounds++ {
		if rounds == 1000 {
			t.Fatal("the plans never end")
		}
		for change := c.plan(); change != nil; change = c.plan() {
			must.Do(c.change(change))
		}
		for _, s := range c.Shards {
			if slices.ContainsFunc(s.Members, (*pb.Member).GetJoining) {
				c.copies++
			}
			c.settle(c.Shard(s.Id))
		}
	}
	return rounds
}

// heaviest returns the most that any node holds, and leads, as multiples of a fair share.
func (c *cluster) heaviest() (holds, leads float64) {
	held, led := map[uint32]float64{}, map[uint32]float64{}
	for _, s := range c.Shards[1:] {
		share := s.Share() * float64(len(c.Nodes))
		led[s.Members[0].Node] += share
		for _, m := range s.Members {
			held[m.Node] += share / 3
			holds, leads = max(holds, held[m.Node]), max(leads, led[m.Node])
		}
	}
	return holds, leads
}

func (c *cluster) mustSpanZones(t *testing.T) {
	for _, s := range c.Shards {
		zones := map[string]bool{}
		for _, m := range s.Members {
			zones[c.Node(m.Node).Zone] = true
		}
		must.Equal(t, [2]int{len(s.Members), len(zones)}, [2]int{3, 3})
	}
}

func TestANewClusterHasNothingToMove(t *testing.T) {
	for nodes := 3; nodes <= 50; nodes++ {
		for _, shards := range []int{0, 1, 2, 7, 2 * nodes} {
			for _, zones := range []int{1, 2, 3, 4} {
				if change := newCluster(nodes, shards, zones).plan(); change != nil {
					t.Errorf("%d nodes, %d shards, %d zones: %v", nodes, shards, zones, change)
				}
			}
		}
	}
}

func TestThreeNodesGrowToAHundred(t *testing.T) {
	for _, step := range []int{1, 99} {
		c, rounds := newCluster(3, 0, 3), 0
		for n := 4; n <= 102; n++ {
			if must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(n, 3)})); (n-3)%step == 0 {
				rounds += c.converge(t)
				c.mustSpanZones(t)
			}
		}
		holds, leads := c.heaviest()
		t.Logf("%d at a time: %d shards, %d copies in %d rounds; the busiest node holds %.2f and leads %.2f of its share", step, len(c.Shards)-1, c.copies, rounds, holds, leads)
		if holds > 1.34 || leads > 1.5 {
			t.Errorf("a node holds %.2f, and one leads %.2f of its share", holds, leads)
		}
	}
}

func TestGroupsSpreadOverZonesThatAreAddedLater(t *testing.T) {
	c := newCluster(3, 4, 1)
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(4, 3)}))
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(5, 3)}))
	c.converge(t)
	c.mustSpanZones(t)
}

func TestADeadNodeLosesItsReplicasOnlyOnceItIsRemoved(t *testing.T) {
	c := newCluster(4, 0, 1)
	c.health[1] = control.Gone
	must.Equal(t, c.converge(t), 0)
	must.Do(c.change(&pb.MapChange{RemoveNode: "node-1"}))
	must.Equal(t, c.Removed("node-1"), false)
	c.converge(t)
	must.Equal(t, c.Removed("node-1"), true)
	must.Equal(t, len(c.FirstPromises(1)), 0)
}

func TestAMoveToANodeThatDiesIsUndone(t *testing.T) {
	c := newCluster(3, 3, 1)
	before := c.ClusterMap
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(4, 1)}))
	must.Do(c.change(c.plan()))
	must.Equal(t, len(c.FirstPromises(4)), 1)
	c.health[4] = control.Gone
	c.converge(t)
	for id := range uint32(5) {
		must.Equal(t, slices.EqualFunc(c.FirstPromises(id), before.FirstPromises(id), (*pb.Promise).EqualVT), true)
	}

	c.health[4] = control.Alive // its second replica of a shard is another one
	must.Do(c.change(c.plan()))
	must.Equal(t, c.FirstPromises(4)[0].Replica, pb.ReplicaID(c.Version, 4))
}

func TestALateReportSettlesNothing(t *testing.T) {
	c := newCluster(3, 3, 1)
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(4, 1)}))
	must.Do(c.change(c.plan()))
	moving := c.Shard(c.FirstPromises(4)[0].Shard)
	c.health[4] = control.Gone
	must.Do(c.change(c.plan()))
	version := c.Version
	c.settle(moving)
	must.Equal(t, c.Version, version)
}

func TestBadChangesAreRefusedWhole(t *testing.T) {
	c := newCluster(4, 2, 1)
	must.Do(c.change(&pb.MapChange{RemoveNode: "node-4"}))
	c.converge(t)
	short := c.Shards[1].CloneVT()
	short.Members = short.Members[1:]
	for want, change := range map[string]*pb.MapChange{
		"add a node first":        {RemoveNode: "node-1"},
		"has no node":             {RemoveNode: "node-9"},
		"never used again":        {AddNode: nodeInfo(4, 1)},
		"is taken":                {AddNode: &pb.NodeInfo{Name: "NODE-1", Address: "x"}},
		"is the address of":       {Anchors: []*pb.AnchorInfo{{Name: "anchor", Address: "node-1"}}},
		"is not a set":            {AddNode: &pb.NodeInfo{Name: "x", Address: "x", Anchors: []string{"y"}}},
		"there is no shard":       {Split: 9},
		"leave some hashes out":   {DropShards: []uint32{2}},
		"once its log has":        {Shards: []*pb.ShardInfo{short}},
		"by now":                  {IfVersion: new(uint64(0))},
		"which is over the limit": {Values: []*pb.Value{{Name: "big", Data: make([]byte, 5<<20)}}},
	} {
		before := c.CloneVT()
		change.Values = append(change.Values, &pb.Value{Name: "a", Data: []byte{1}})
		if err := c.change(change); err == nil || !strings.Contains(err.Error(), want) || !c.EqualVT(before) {
			t.Errorf("got %v, want %q and no change", err, want)
		}
	}
}

// A parent that takes the keys just after its split no longer speaks for its child, whatever the map says.
func TestRetirementWaitsForAChildThatTheMapDoesNotShow(t *testing.T) {
	for last, retired := range map[uint64]bool{math.MaxUint64: true, math.MaxUint64 / 2: false} {
		w, asked := machine.NewWorld(t, 1), false
		state := &pb.ControlState{Map: newCluster(3, 1, 1).ClusterMap, Keyring: control.Rotation(nil, roots, false).Rotate.To}
		w.NewMachine("leader").Start(pki.Identity{}, func(p *machine.Process) {
			(&control.Scheduler{
				Runtime: p, Roots: roots, Wake: p.NewSignal(), Leading: func() *pb.ControlState { return state },
				Send: func(request *pb.Request, done func(*pb.Reply)) {
					if asked = asked || request.GetControl().GetRetireBelow() > 0; request.Shard != control.Group {
						done(&pb.Reply{KeyGeneration: 1, LastOwned: last})
					}
				},
			}).Run(p.Context())
		})
		w.RunFor(time.Second)
		must.Equal(t, asked, retired)
	}
}

func TestARemovalWaitsForASilentNodeThatKeepsTheZonesApart(t *testing.T) {
	for _, health := range [][2]control.Health{{control.Alive, control.Silent}, {control.Silent, control.Silent}, {control.Alive, control.Gone}} {
		c := newCluster(6, 6, 3)
		must.Do(c.change(&pb.MapChange{RemoveNode: "node-1"}))
		c.health[1], c.health[4] = health[0], health[1]
		c.converge(t)
		c.mustSpanZones(t)
		c.health[4] = control.Alive
		c.converge(t)
		c.mustSpanZones(t)
		must.Equal(t, c.Removed("node-1"), true)
	}
}

func TestACopyThatRunsOutOfRoomGoesToAnotherNode(t *testing.T) {
	c := newCluster(5, 1, 1)
	old := c.Shard(1).Members[1].Node
	must.Do(c.change(&pb.MapChange{RemoveNode: c.Node(old).Name}))
	must.Do(c.change(c.plan()))
	full := c.Shard(1).Members[slices.IndexFunc(c.Shard(1).Members, (*pb.Member).GetJoining)].Node
	size := []*pb.Space_Size{{Id: 1, Bytes: 1 << 30}}
	c.spaces = control.Spaces{full: {Room: new(int64(1 << 20))}, c.Shard(1).Members[0].Node: {Sizes: size}}
	c.converge(t)
	must.Equal(t, c.Shard(1).Settled() && c.Shard(1).MemberOn(full) == nil && c.Shard(1).MemberOn(old) == nil, true)
}

func TestNoShardIsSplitOrMovedWhereThereIsNoRoom(t *testing.T) {
	c := newCluster(3, 0, 1)
	sizes := []*pb.Space_Size{{Id: 1, Bytes: 1 << 30}, {Id: 2, Bytes: 1 << 30}, {Id: 3, Bytes: 1 << 30}}
	c.spaces = control.Spaces{}
	for id := 1; id <= 6; id++ {
		if c.spaces[uint32(id)] = (&pb.Space{Room: new(int64(1 << 28)), Sizes: sizes}); id > 3 {
			must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(id, 1)}))
		}
	}
	must.Equal(t, c.plan() == nil, true)
	c.spaces = nil
	must.Equal(t, c.converge(t) > 0 && len(c.Shards) > 4, true)
}

// The members take each shard for half as large as it is, and the fourth node has room for none.
func TestAMoveThatHasRunOutOfRoomIsNotRepeated(t *testing.T) {
	const room = 150 << 20
	c, outgrown := newCluster(3, 3, 1), control.Outgrown{}
	must.Do(c.change(&pb.MapChange{AddNode: nodeInfo(4, 1)}))
	plan := func(estimate int64) *pb.MapChange {
		old, small := &pb.Space{Room: new(int64(1 << 40))}, &pb.Space{Room: new(int64(room))}
		for _, s := range c.Shards[1:] {
			old.Sizes = append(old.Sizes, &pb.Space_Size{Id: s.Id, Bytes: estimate})
			if s.MemberOn(4).GetJoining() {
				small.Room, small.Sizes = new(int64(0)), []*pb.Space_Size{{Id: s.Id, Bytes: room}}
			} else {
				must.Do(c.change(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: s.Id, Version: s.Version}}))
			}
		}
		c.spaces = control.Spaces{1: old, 2: old, 3: old, 4: small}
		c.spaces[0] = outgrown.Review(c.ClusterMap, c.spaces)
		return c.plan()
	}
	steps := 0
	for change := plan(100 << 20); change != nil; change = plan(100 << 20) {
		if steps++; steps > 20 {
			t.Fatal("the moves never end")
		}
		must.Do(c.change(change))
	}
	must.Equal(t, steps > 0, true)
	must.Equal(t, plan(10<<20) != nil, true) // A retention has made the shards smaller.
}

func TestSplitsTakeAThirdOfTheHashesAtATimeUnlessOneIsStuck(t *testing.T) {
	c := newCluster(9, 3, 1)
	c.converge(t)
	c.Settings.SplitWithGrowth = true
	begin := func() (unborn []*pb.ShardInfo) {
		for change := c.plan(); change != nil; change = c.plan() {
			must.Do(c.change(change))
		}
		return slices.DeleteFunc(slices.Clone(c.Shards), func(s *pb.ShardInfo) bool { return !s.Unborn })
	}
	first := begin()
	must.Equal(t, len(first), 1)
	for _, m := range first[0].Members[1:] {
		c.health[m.Node] = control.Silent
	}
	must.Equal(t, len(begin()), 2)
}
