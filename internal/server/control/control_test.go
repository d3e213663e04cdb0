package control_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var roots = seal.RootKeys{{1}}

func openStore(t *testing.T) *store.Store {
	s := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	t.Cleanup(func() { must.Do(s.Close()) })
	return s
}

func nodesInThreeZones(n int) (nodes []*pb.NodeInfo) {
	for i := range n {
		nodes = append(nodes, &pb.NodeInfo{Id: uint32(i + 1), Zone: fmt.Sprint(i % 3)})
	}
	return nodes
}

func TestShardsCoverEveryHashOnceAndSpanZones(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {3, 0}, {4, 7}, {48, 0}} {
		nodes := nodesInThreeZones(size[0])
		m := &pb.ClusterMap{Shards: control.Place(nodes, size[1], 3)}
		var next uint64
		for i, shard := range m.Shards {
			zones := map[string]bool{}
			for _, member := range shard.Members {
				zones[nodes[member.Node-1].Zone] = true
			}
			must.Equal(t, [3]int{int(shard.Id), len(shard.Members), len(zones)}, [3]int{i, 3, 3})
			if i != control.Group {
				must.Equal(t, shard.First, next)
				next = shard.Last + 1
			}
		}
		must.Equal(t, next-1, math.MaxUint64)
	}
}

func TestGenerationNumberNeverGoesToTwoKeys(t *testing.T) {
	s := openStore(t)
	apply := func(call *pb.ControlCall) *pb.Keyring { return must.Get(control.Apply(s, call, 0)).Keyring }
	first := apply(control.Rotation(nil, roots, false))
	second := apply(control.Rotation(first, roots, false))
	must.Equal(t, [2]uint64{second.Active, second.Next}, [2]uint64{2, 3})
	must.Equal(t, string(second.ActiveKey), string(first.NextKey))

	for _, late := range []*pb.ControlCall{control.Rotation(nil, roots, false), control.Rotation(first, roots, false), control.Rotation(first, roots, true)} {
		must.Equal(t, apply(late).EqualVT(second), true)
	}

	emergency := apply(control.Rotation(second, roots, true))
	must.Equal(t, [2]uint64{emergency.Active, emergency.Next}, [2]uint64{4, 5})
	must.Equal(t, string(emergency.Secret), string(first.Secret))

	apply(&pb.ControlCall{RetireBelow: 4})
	must.Equal(t, must.Get(control.Apply(s, &pb.ControlCall{RetireBelow: 2}, 0)).RetiredBelow, 4)
}

// schedule is a scheduler whose groups answer at once, except for one dead shard.
type schedule struct {
	*machine.World
	state     *pb.ControlState
	installed [3]uint64 // by shard
	dead      uint32
	slow      uint32               // takes its keys only after the next rotation
	change    func(*pb.ClusterMap) // of the map that the scheduler sees; may be nil
	start     func() *machine.Process
}

func newSchedule(t *testing.T) *schedule {
	s, state := &schedule{World: machine.NewWorld(t, 1), state: new(pb.ControlState)}, openStore(t)
	m := &pb.ClusterMap{Shards: control.Place(nodesInThreeZones(3), 2, 3), Settings: control.DefaultSettings()}
	send := func(request *pb.Request, done func(*pb.Reply)) {
		switch shard := request.Shard; shard {
		case control.Group:
			s.state = must.Get(control.Apply(state, request.GetControl(), machine.Epoch.Add(s.Now()).UnixMilli()))
			done(new(pb.Reply))
		case s.dead:
			s.After(2*time.Second, func() { done(&pb.Reply{Status: pb.Reply_UNAVAILABLE}) })
		default:
			install := func() {
				s.installed[shard] = request.GetInstallKeys().Active
				done(&pb.Reply{KeyGeneration: s.installed[shard], LastOwned: m.Shards[shard].Last})
			}
			if shard == s.slow {
				s.After(11*time.Minute, install)
			} else {
				install()
			}
		}
	}
	s.start = func() *machine.Process {
		return s.NewMachine("leader").Start(pki.Identity{}, func(p *machine.Process) {
			leading := func() *pb.ControlState {
				if s.change == nil {
					return s.state
				}
				changed := s.state.CloneVT()
				s.change(changed.Map)
				return changed
			}
			(&control.Scheduler{Runtime: p, Map: m, Roots: roots, Leading: leading, Send: send, Wake: p.NewSignal()}).Run(p.Context())
		})
	}
	return s
}

func TestDeadShardDelaysRetirementAndNoOtherShard(t *testing.T) {
	s := newSchedule(t)
	s.start()
	s.RunFor(time.Second)
	must.Equal(t, s.state.RetiredBelow, 1)

	s.dead = 1
	s.RunFor(21 * time.Minute)
	must.Equal(t, s.installed, [3]uint64{0, 1, 3})
	must.Equal(t, s.state.RetiredBelow, 1)

	s.dead = 0
	s.RunFor(3 * time.Second)
	must.Equal(t, s.installed, [3]uint64{0, 3, 3})
	must.Equal(t, s.state.RetiredBelow, 3)
}

func TestShardThatIsAlwaysARotationBehindStillLetsKeysRetire(t *testing.T) {
	s := newSchedule(t)
	s.slow = 1
	s.start()
	s.RunFor(time.Hour)
	if below := s.state.RetiredBelow; below < 3 || below > s.installed[1] {
		t.Errorf("generations below %d are retired, and the slow shard has %d", below, s.installed[1])
	}
}

func TestManyShardsTakeTurnsAndDeadOnesStarveNone(t *testing.T) {
	const shards, dead = 500, 200
	w, disk, state := machine.NewWorld(t, 1), openStore(t), new(pb.ControlState)
	m := &pb.ClusterMap{Shards: control.Place(nodesInThreeZones(3), shards, 3), Settings: control.DefaultSettings()}
	installed, open, most := map[uint32]bool{}, 0, 0
	send := func(request *pb.Request, done func(*pb.Reply)) {
		switch shard := request.Shard; {
		case shard == control.Group:
			state = must.Get(control.Apply(disk, request.GetControl(), machine.Epoch.Add(w.Now()).UnixMilli()))
			done(new(pb.Reply))
		case shard <= dead:
			w.After(2*time.Second, func() { done(&pb.Reply{Status: pb.Reply_UNAVAILABLE}) })
		default:
			open++
			most = max(most, open)
			w.After(10*time.Millisecond, func() {
				open, installed[shard] = open-1, true
				done(&pb.Reply{KeyGeneration: request.GetInstallKeys().Active, LastOwned: m.Shards[shard].Last})
			})
		}
	}
	w.NewMachine("leader").Start(pki.Identity{}, func(p *machine.Process) {
		leading := func() *pb.ControlState { return state }
		(&control.Scheduler{Runtime: p, Map: m, Roots: roots, Leading: leading, Send: send, Wake: p.NewSignal()}).Run(p.Context())
	})
	w.RunFor(10 * time.Second)
	must.Equal(t, len(installed), shards-dead)
	must.Equal(t, most, 16)
	must.Equal(t, state.RetiredBelow, 0)
}

// Shards that are long overdue refuse commits until they hear from the control group. They must not
// wait for its next rotation, which a new leader puts off, since its clock may be what is wrong.
func TestShardsHearAtOnceFromAControlGroupThatWasAway(t *testing.T) {
	s := newSchedule(t)
	leader := s.start()
	s.RunFor(time.Second)
	leader.Kill()
	s.RunFor(time.Hour)

	s.installed = [3]uint64{}
	s.start()
	s.RunFor(time.Second)
	must.Equal(t, s.installed, [3]uint64{0, 1, 1})
	s.RunFor(5 * time.Minute)
	must.Equal(t, s.installed, [3]uint64{0, 2, 2})
}

func TestLeadersThatAreSoonKilledKeepTheKeysRotating(t *testing.T) {
	for _, clockSetBack := range []time.Duration{0, 24 * time.Hour} {
		s := newSchedule(t)
		leader := s.start()
		s.RunFor(time.Second)
		s.state.RotatedMs += clockSetBack.Milliseconds()
		for range 370 { // This is just over an hour, or six periods.
			leader.Kill()
			leader = s.start()
			s.RunFor(10 * time.Second)
		}
		if rotations := s.state.Keyring.Active - 1; rotations < 4 || rotations > 6 {
			t.Errorf("with the clock set back by %s, the keys rotated %d times", clockSetBack, rotations)
		}
	}
}
