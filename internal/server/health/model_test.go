package health

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// model is a random cluster whose delays follow from its load, so that a move which overloads a node shows.
// Its leaders act on their judges as a replica does.
type model struct {
	*rand.Rand
	now    time.Duration
	nodes  []*modelNode
	groups []*modelGroup
	moves  int
}

type modelNode struct {
	*Judge
	id    uint32
	mates []Peer
	speed float64 // This is the share of its processors that it gets.
}

type modelGroup struct {
	members     []*modelNode // The first is preferred, and the second is its deputy.
	leader      *modelNode
	rate, calls float64
	tenure      int // These count intervals.
	keptUp      int
	moves       int
}

var models = flag.Uint64("models", 16, "how many random clusters each story is told of")

// modelCapacity is the work that fills a node, in calls that it applies as a follower.
const modelCapacity = 100000

// newModel gives every node the same load, which keeps a share of its processors busy.
func newModel(seed uint64, busy float64) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 0))}
	count, each := 3+m.IntN(10), 2+m.IntN(3)
	for id := range count {
		m.nodes = append(m.nodes, &modelNode{Judge: New(election), id: uint32(id + 1), speed: 1})
	}
	for i := range count * each {
		g := &modelGroup{rate: busy * busy * modelCapacity / (leaderCost + 2) / float64(each)}
		next := 1 + i/count%(count-1)
		for _, step := range []int{0, next, next%(count-1) + 1} {
			g.members = append(g.members, m.nodes[(i+step)%count])
		}
		g.leader, m.groups = g.members[0], append(m.groups, g)
		for _, n := range g.members {
			for _, other := range g.members {
				if mate := (Peer{ID: other.id}); other != n && !slices.Contains(n.mates, mate) {
					n.mates = append(n.mates, mate)
				}
			}
		}
	}
	m.run(5 * time.Second)
	return m
}

func (m *model) led(n *modelNode) (rate float64) {
	for _, g := range m.groups {
		if g.leader == n {
			rate += g.rate
		}
	}
	return rate
}

// busy grows with the root of the work, since batches grow too.
func (m *model) busy(n *modelNode) float64 {
	work := (leaderCost - 1) * m.led(n)
	for _, g := range m.groups {
		if slices.Contains(g.members, n) {
			work += g.rate
		}
	}
	return math.Sqrt(work/modelCapacity) / n.speed
}

// delay is a node's usual one, without noise.
func (m *model) delay(n *modelNode) time.Duration {
	return time.Duration(float64(6*ms) / n.speed / max(1-m.busy(n), 0.02))
}

func (m *model) run(d time.Duration) {
	for end := m.now + d; m.now < end; {
		m.now += interval
		for _, g := range m.groups {
			mean := g.rate * interval.Seconds()
			g.calls += max(mean+math.Sqrt(mean)*m.NormFloat64(), 0)
		}
		for _, n := range m.nodes {
			m.observe(n)
		}
		for _, n := range m.nodes {
			for _, mate := range n.mates {
				m.nodes[mate.ID-1].Hear(n.id, n.ReportFor(mate.ID, m.now), m.now+ms/10)
			}
		}
		for id, g := range m.groups {
			if g.tenure++; !m.giveWay(uint32(id), g) && !m.relieve(uint32(id), g) {
				m.giveBack(uint32(id), g)
			}
		}
	}
}

func (m *model) observe(n *modelNode) {
	write := time.Duration(float64(m.delay(n)) * math.Exp(0.25*m.NormFloat64()))
	if m.IntN(100) == 0 {
		write += 100 * ms
	}
	cores := 4 * n.speed * min(m.busy(n), 1)
	s := Sample{Write: write, LastWrite: write, Sync: ms, Lateness: write / 4, Cores: cores, MaxCores: 4, Busy: 1 - n.speed + cores/4}
	if m.led(n) > 0 {
		s.Served = m.delay(n)
	}
	for id, g := range m.groups {
		if slices.Contains(g.members, n) {
			s.Usages = append(s.Usages, Usage{Group: uint32(id), Leads: g.leader == n, Calls: g.calls})
		}
	}
	n.Observe(m.now, s, n.mates, nil)
}

func (m *model) move(id uint32, g *modelGroup, to *modelNode) {
	g.leader.Pledge(id, to.id, m.now)
	g.leader, g.tenure, g.keptUp = to, 0, 0
	m.moves++
	g.moves++
}

func (m *model) giveWay(id uint32, g *modelGroup) bool {
	own := g.leader.Own()
	i := slices.IndexFunc(g.members, func(n *modelNode) bool { return !n.Own().Slow })
	if i == 1 && !g.members[2].Own().Slow && Better(g.members[2].Own(), g.members[1].Own(), election) {
		i = 2
	} else if i < 0 {
		i = slices.IndexFunc(g.members, func(n *modelNode) bool { return StandsIn(n.Own(), own, election) })
	}
	if own.Slow && i >= 0 {
		m.move(id, g, g.members[i])
	}
	return own.Slow
}

func (m *model) relieve(id uint32, g *modelGroup) bool {
	if g.tenure < 3*IntervalsPerElection {
		return false
	}
	to := g.leader.Relief(id, m.now, func() []uint32 { return []uint32{g.members[0].id, g.members[1].id, g.members[2].id} })
	if to != 0 {
		m.move(id, g, m.nodes[to-1])
	}
	return to != 0
}

func (m *model) giveBack(id uint32, g *modelGroup) {
	heir := g.members[0]
	if g.keptUp++; heir == g.leader || !Sound(heir.Own(), g.leader.Own(), election) || !g.leader.HasRoom(id, heir.id, m.now) {
		g.keptUp = 0
	}
	if g.keptUp >= 4*IntervalsPerElection {
		m.move(id, g, heir)
	}
}

func (m *model) slow() (count int) {
	for _, n := range m.nodes {
		if n.Own().Slow {
			count++
		}
	}
	return count
}

// even reports whether no node leads more than one group beyond its share, if all groups have the same rate.
func (m *model) even() bool {
	most := m.groups[0].rate * (float64(len(m.groups)/len(m.nodes)) + 1.01)
	return !slices.ContainsFunc(m.nodes, func(n *modelNode) bool { return m.led(n) > most })
}

func eachModel(t *testing.T, leastBusy, mostBusy float64, story func(*model) error) {
	t.Parallel()
	for seed := range *models {
		m := newModel(seed, leastBusy+(mostBusy-leastBusy)*float64(seed%8)/7)
		if err := story(m); err != nil {
			t.Errorf("seed %d, with %d nodes and %d groups: %v", seed, len(m.nodes), len(m.groups), err)
		}
	}
}

func TestModelAnEvenClusterMovesNothingHoweverBusy(t *testing.T) {
	eachModel(t, 0.1, 0.95, func(m *model) error {
		if m.run(time.Minute); m.moves > 0 {
			return fmt.Errorf("%d leaders have moved", m.moves)
		}
		return nil
	})
}

func TestModelANodeWithHalfItsProcessorsGivesWayWithinASecond(t *testing.T) {
	eachModel(t, 0.35, 0.6, func(m *model) error {
		victim := m.nodes[m.IntN(len(m.nodes))]
		victim.speed = 0.5
		if m.run(time.Second); m.led(victim) > 0 {
			return fmt.Errorf("it still leads %.0f calls a second", m.led(victim))
		}
		for range 60 {
			if m.run(time.Second); m.slow() > 1 {
				return fmt.Errorf("%d nodes are slow", m.slow())
			}
		}
		return nil
	})
}

// The failure to fear is that each successor is overloaded, and gives way in turn.
func TestModelGivingWayDoesNotSpreadThroughABusyCluster(t *testing.T) {
	eachModel(t, 0.7, 0.95, func(m *model) error {
		victim := m.nodes[m.IntN(len(m.nodes))]
		victim.speed = 0.5 + 0.45*m.Float64()
		for range 600 {
			if m.run(interval); m.slow() > 1 || m.slow() == 1 && !victim.Own().Slow {
				return fmt.Errorf("a healthy node is slow beside one with a speed of %.2f", victim.speed)
			}
		}
		if m.moves > len(m.groups)*3 {
			return fmt.Errorf("%d leaders have moved", m.moves)
		}
		return nil
	})
}

// A judge remembers 3 s, so it can't follow slowness that wanders faster.
func TestModelWanderingSlownessLeavesEnoughLeaders(t *testing.T) {
	eachModel(t, 0.3, 0.6, func(m *model) error {
		const turns = 20
		turn, each := time.Duration(3+m.IntN(5))*time.Second, len(m.groups)/len(m.nodes)
		var late, all float64
		for range turns {
			victim := m.nodes[m.IntN(len(m.nodes))]
			victim.speed = 0.5
			m.run(1500 * ms)
			for end := m.now + turn - 1500*ms; m.now < end; m.run(interval) {
				late, all = late+m.led(victim), all+m.groups[0].rate*float64(each)
				if i := slices.IndexFunc(m.nodes, func(n *modelNode) bool { return n != victim && m.busy(n) > 0.9 }); i >= 0 {
					return fmt.Errorf("node %d is overloaded", i+1)
				}
			}
			victim.speed = 1
		}
		if late > all/10 || m.moves > 5*turns*each {
			return fmt.Errorf("slow nodes have kept %.0f%% of their calls, and %d leaders have moved", 100*late/all, m.moves)
		}
		for end := m.now + maxProbation*election; m.slow() > 0 && m.now < end; {
			m.run(time.Second)
		}
		if m.run(10 * time.Second); m.slow() > 0 || !m.even() {
			return fmt.Errorf("%d nodes are still slow, or the load is uneven", m.slow())
		}
		return nil
	})
}

func TestModelUnevenLoadIsEvenedOutAndThenStays(t *testing.T) {
	eachModel(t, 0.3, 0.5, func(m *model) error {
		hot, even := m.nodes[0], m.groups[0].rate
		for _, g := range m.groups {
			if g.rate = even * (0.4 + 0.4*m.Float64()); g.leader == hot {
				g.rate = even * 3 * (0.8 + 0.4*m.Float64())
			}
		}
		before := m.led(hot)
		if m.run(time.Second); m.led(hot) > before*0.8 {
			return fmt.Errorf("it still leads %.0f calls a second of %.0f", m.led(hot), before)
		}
		m.run(20 * time.Second)
		for _, g := range m.groups {
			g.moves = 0
		}
		if m.run(time.Minute); m.slow() > 0 || slices.ContainsFunc(m.groups, func(g *modelGroup) bool { return g.moves > 1 }) {
			return fmt.Errorf("a leader has moved to and fro, or a node is slow")
		}
		for _, g := range m.groups {
			g.rate = even
		}
		if m.run(20 * time.Second); !m.even() {
			return fmt.Errorf("the load is uneven after the hot spot has gone")
		}
		return nil
	})
}

func TestOnlyAGroupThatStaysHotIsNamed(t *testing.T) {
	m := newModel(1, 0.3)
	g := m.groups[0]
	g.rate = 15000
	if m.run(20 * time.Second); g.leader.HotRate(0) != 0 {
		t.Error("it is named after 20 s")
	}
	if m.run(15 * time.Second); math.Abs(g.leader.HotRate(0)-g.rate) > g.rate/10 {
		t.Errorf("its rate is given as %.0f", g.leader.HotRate(0))
	}
	for id, other := range m.groups[1:] {
		if other.leader.HotRate(uint32(id+1)) != 0 {
			t.Errorf("group %d is named too", id+1)
		}
	}
}
