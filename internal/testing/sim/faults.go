package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// fault is one kind of trouble for a program of one role. It reports whether it found anything to do.
type fault struct {
	name string
	role pki.Role
	do   func(*sim, *program, scene) bool
}

func (f fault) String() string { return string(f.role) + " " + f.name }

func allFaults() (all []fault) {
	add := func(name string, do func(*sim, *program, scene) bool, roles ...pki.Role) {
		for _, role := range roles {
			all = append(all, fault{name, role, do})
		}
	}
	// A role that is named twice is struck twice as often.
	const node, anchor, client = pki.Node, pki.Anchor, pki.Client
	add("kill", (*sim).crash, node, node, anchor, client)
	add("power loss", (*sim).losePower, node, node, anchor, client)
	add("power loss everywhere", (*sim).blackOut, node)
	add("stop", (*sim).stop, node, anchor, client)
	add("pause", (*sim).pause, node, anchor, client)
	add("clock jump", (*sim).jumpClock, node, client)

	add("partition", (*sim).partition, node, node, anchor, client)
	add("cut from the other nodes", (*sim).cutFromNodes, node, node)
	add("one link cut", (*sim).cutLink, node, node, anchor)
	add("one link filtered", (*sim).filterLink, node, node, anchor, client)
	add("slow dials", (*sim).slowDials, node, client)
	add("queue of handshakes", (*sim).queueHandshakes, node)
	add("overload", (*sim).overload, node, node)
	add("eager spreading", (*sim).spreadEagerly, node)
	add("reset", (*sim).reset, node, anchor, client)
	add("black hole", (*sim).blackHole, node, anchor, client)
	add("stream held", (*sim).hold, node, anchor, client, client)
	add("frames repeated", (*sim).repeat, node, node, client)
	add("frames from a stranger", (*sim).trespass, client)
	add("seal broken", (*sim).forge, client)

	add("bad weather for datagrams", (*sim).spoilWeather, client, client)
	add("UDP blocked", (*sim).blockUDP, node, client)
	add("new NAT ports", (*sim).remap, client)
	add("datagrams held", (*sim).holdDatagrams, node, client, client)
	add("datagrams replayed", (*sim).replayDatagrams, client, client)

	add("slow disk", slowDownOne(slowDisk), node, anchor)
	add("capped IOPS", slowDownOne(capSyncs), node)
	add("slow reads", slowDownOne(slowReads), node, node)
	add("slow network", slowDownOne(slowNetwork), node, anchor)
	add("lost packets", slowDownOne(losePackets), node)
	add("starved processor", slowDownOne(starve), node, anchor)
	add("slow disks everywhere", (*sim).slowDownAll, node)

	add("disk stall", (*sim).stall, node, node, anchor, client)
	add("failed write", (*sim).failWrite, node, anchor, client)
	add("little space", (*sim).limitDisk, node, node, anchor)
	add("full disk", (*sim).fillDisk, node, client)

	add("restore", (*sim).restore, node, node, node, anchor, anchor, client)
	add("restore of every node", (*sim).restoreNodes, node)
	add("restore of several at once", (*sim).restoreAnchors, anchor)
	add("twin", (*sim).twin, anchor)
	add("wipe", (*sim).wipe, node, anchor, client)
	add("corruption", (*sim).corrupt, node, anchor, client)
	add("log and store from different times", (*sim).mix, node)
	add("rot", (*sim).rot, node)
	add("clone", (*sim).clone, node, node, client)
	add("second process on one directory", (*sim).share, client)
	return all
}

// faults is the state of the storm.
type faults struct {
	calm, recovered bool // the storm is over; the cluster is healthy again
	kinds           []fault
	moments         []moment
	gap             time.Duration // between faults, on average
	aimed           float64       // the share of faults that wait for a moment
	longest         float64       // that a fault lasts, in election time-outs
	undo            []func()
	last            *program      // the latest victim
	maxSkew         time.Duration // of any node's clock, unless there is a skewed one
	skewed          *program      // the only node whose clock is ever wrong, or nil
	staysSlow       *program      // the one machine that is still slow after the storm, or nil
	victims         []*member     // the nodes whose disks may be damaged
	rotting         *member       // the one node whose damage may show only later, or nil
	recorded        []recording
}

func (s *sim) startFaults() {
	s.kinds, s.moments = swarm(s, pick(s, 0.1, 0.25, 0.6), allFaults()), swarm(s, pick(s, 0.2, 0.5, 1), allMoments)
	s.gap, s.aimed, s.longest = s.elections(0.4, 3), pick(s, 0.2, 0.5, 0.8), pick(s, 1.5, 4, 10)
	if s.Chance(0.4) {
		s.focus(pick(s, themes...))
	}
	s.armed = map[moment][]fault{}
	for _, i := range s.Rand.Perm(s.nodeCount)[:pick(s, 1, 2, s.nodeCount, s.nodeCount)] {
		s.victims = append(s.victims, s.nodes[i])
	}
	s.rotting = s.victims[0]
	s.drawSkewed()
	s.After(s.elections(0.01, 4), s.nextFault)
	s.After(s.election, s.nextSnapshot)
}

func (s *sim) nextFault() {
	if !s.calm {
		s.drawFault()
		s.After(time.Duration(s.Rand.ExpFloat64()*float64(s.gap)), s.nextFault)
	}
}

func (s *sim) drawFault() {
	if f := pick(s, s.kinds...); s.Chance(s.aimed) {
		m := pick(s, s.moments...)
		s.armed[m] = append(s.armed[m], f)
	} else {
		s.strike(f, scene{actor: pick(s, nil, s.last, s.leader)})
	}
}

// strike does a fault to someone in the scene, if one has the right role. Faults come in bursts,
// since it takes several close together to break most rules.
func (s *sim) strike(f fault, at scene) {
	if s.calm {
		return
	}
	var present []*program
	for _, p := range []*program{at.actor, at.actor, at.other} {
		if p != nil && p.Role == f.role && !p.removed {
			present = append(present, p)
		}
	}
	if present == nil {
		present = s.programs(f.role)
	}
	if p := pick(s, present...); f.do(s, p, at) {
		s.note("fault: "+f.String(), "on", p)
		s.last = p
	}
	if s.Chance(0.35) {
		s.drawFault()
	}
}

// programs lists those with any of some roles.
func (s *sim) programs(roles ...pki.Role) (all []*program) {
	for _, m := range s.members() {
		if slices.Contains(roles, m.Role) {
			all = append(all, m.programs...)
		}
	}
	return all
}

func (s *sim) everyone() []*program { return s.programs(pki.Node, pki.Anchor, pki.Client) }

func (s *sim) downtime() time.Duration { return s.elections(pick(s, 0.005, 0.5), s.longest) }

// until undoes a fault after a time, or when the storm ends.
func (s *sim) until(d time.Duration, undo func()) {
	undo = sync.OnceFunc(undo)
	s.undo = append(s.undo, undo)
	s.After(d, undo)
}

// stopFaults ends the storm. Connections that died silently stay dead, and disks stay as they are.
func (s *sim) stopFaults() {
	s.log.Info("the faults stop")
	s.calm = true
	for _, undo := range s.undo {
		undo()
	}
	for _, p := range s.everyone() {
		// If most clocks ran ahead, some IDs get no verdict until their date has come, so let it come.
		if p.Role != pki.Client && p != s.skewed {
			p.machine.Skew = s.maxSkew
		}
		s.start(p)
	}
}

func (s *sim) crash(p *program, _ scene) bool {
	s.kill(p)
	s.startAfter(p, s.downtime())
	return true
}

func (s *sim) losePower(p *program, _ scene) bool {
	s.powerOff(p)
	return true
}

func (s *sim) blackOut(*program, scene) bool {
	for _, p := range pick(s, s.programs(pki.Node), s.programs(pki.Anchor), s.programs(pki.Node, pki.Anchor), s.everyone()) {
		s.powerOff(p)
	}
	return true
}

func (s *sim) stop(p *program, _ scene) bool {
	if p.alive() {
		p.process.Stop()
	}
	return p.alive()
}

func (s *sim) pause(p *program, _ scene) bool {
	if p.alive() {
		s.until(s.downtime(), p.process.Pause())
	}
	return p.alive()
}

// cut separates two groups, in one direction or both.
func (s *sim) cut(these, those []*program, d time.Duration) bool {
	direction := pick(s, "out", "in", "both", "both")
	forgets := s.Chance(0.5)
	for _, a := range these {
		for _, b := range those {
			if forgets {
				s.until(d, func() { s.resetBetween(a, b) })
			}
			if direction != "in" {
				s.until(d, s.Cut(a.machine, b.machine))
			}
			if direction != "out" {
				s.until(d, s.Cut(b.machine, a.machine))
			}
		}
	}
	s.log.Info("cut", "these", these, "those", those, "direction", direction, "for", d)
	return true
}

// resetBetween loses what waits behind a cut, as when TCP has given up or a firewall has forgotten the connection.
func (s *sim) resetBetween(a, b *program) {
	for _, pipe := range s.Pipes() {
		if pipe.From.Machine == a.machine && pipe.To.Machine == b.machine {
			pipe.Reset()
		}
	}
}

func (s *sim) partition(p *program, _ scene) bool {
	var these, those []*program
	share := pick(s, 0, 0.4)
	for _, other := range s.everyone() {
		if other == p || s.Chance(share) {
			these = append(these, other)
		} else {
			those = append(those, other)
		}
	}
	return s.cut(these, those, s.downtime())
}

// cutFromNodes leaves a node its anchors and its clients, so that it can go on believing that it leads.
func (s *sim) cutFromNodes(p *program, _ scene) bool {
	return s.cut([]*program{p}, s.programs(pki.Node), s.downtime())
}

func (s *sim) cutLink(p *program, at scene) bool {
	other := at.other
	if other == nil || other == p {
		other = pick(s, s.programs(pki.Node, pki.Anchor)...)
	}
	return s.cut([]*program{p}, []*program{other}, s.downtime())
}

// pipes returns the scene's pipe, or some of those that the program writes to.
func (s *sim) pipes(p *program, at scene) []*machine.Pipe {
	if at.pipe != nil && s.Chance(0.7) {
		return []*machine.Pipe{at.pipe}
	}
	share := pick(s, 0.3, 1)
	return slices.DeleteFunc(s.Pipes(), func(pipe *machine.Pipe) bool { return pipe.From != p.process || !s.Chance(share) })
}

func (s *sim) reset(p *program, at scene) bool {
	pipes := s.pipes(p, at)
	for _, pipe := range pipes {
		pipe.Reset()
	}
	return len(pipes) > 0
}

func (s *sim) blackHole(p *program, at scene) bool {
	pipes := s.pipes(p, at)
	for _, pipe := range pipes {
		if pipe.Hold(); s.Chance(0.7) {
			pipe.Back.Hold()
		}
	}
	return len(pipes) > 0
}

// hold keeps messages back for long enough to cross a fence, a rotation or a restore.
func (s *sim) hold(p *program, at scene) bool {
	pipes, d := s.pipes(p, at), s.elections(0.3, 30)
	for _, pipe := range pipes {
		s.until(d, pipe.Hold())
	}
	return len(pipes) > 0
}

func (s *sim) stall(p *program, _ scene) bool {
	s.until(s.downtime(), p.data.disk.Stall())
	return true
}

func (s *sim) failWrite(p *program, _ scene) bool {
	disk := p.data.disk
	disk.FailNext = pick(s, machine.Lost, machine.StoredAnyway)
	s.until(s.storm, func() { disk.FailNext = 0 })
	return true
}

func (s *sim) fillDisk(p *program, _ scene) bool {
	disk := p.data.disk
	disk.Full = true
	s.until(s.downtime(), func() { disk.Full = false })
	return true
}
