// Package reach finds out which machines a node can reach, by testing its links to them.
//
// A link runs one way: from this node to another node, or to one of its anchors. A test makes a new connection, and sends
// a large frame each way (trial.go). So it notices a firewall that lets old connections be, and a path that drops only large packets.
// A link is tested when a connection on it fails, when an admin asks for the status, now and then, and for as long as it is broken.
//
// The router goes round a broken link, a leader keeps its group from a follower that has one, and the status names it.
// No safety rule depends on any of that. See journal/partial-partitions.md.
//
// A node has one Links, which any goroutine may use. One lock guards it and every Link.
package reach

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const (
	// Up to this many nodes, each tests its links to all others. Beyond that, the handshakes of a status would grow with
	// the square of the cluster, so a node tests only the links within its groups, and those that have failed it.
	maxFullMesh = 16
	// testEvery is how often a node tests its links unasked, in election time-outs.
	testEvery = 100
	// maxRest bounds the time between the tests of one link, in election time-outs.
	maxRest = 8
	// TestTimeouts is how many time-outs TestAll waits.
	TestTimeouts = 7
)

// Links is all of a node's links.
type Links struct {
	env *nodeenv.Env

	mu     sync.Mutex
	byName map[string]*Link
}

// New returns links that have not been tested, and count as sound.
func New(env *nodeenv.Env) *Links { return &Links{env: env, byName: map[string]*Link{}} }

// ToNode returns the link to a node.
func (s *Links) ToNode(name string) *Link { return s.to(pki.Identity{Role: pki.Node, Name: name}) }

func (s *Links) to(who pki.Identity) *Link {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[who.Name] == nil {
		s.byName[who.Name] = &Link{all: s, who: who, hurry: s.env.Runtime.NewSignal()}
	}
	return s.byName[who.Name]
}

// Run tests the links now and then, until the node stops.
func (s *Links) Run() {
	for s.env.Sleep(host.Jitter(testEvery * s.env.Election)) {
		for _, l := range s.needed() {
			l.Doubt()
		}
	}
}

// needed lists the links that a status should test.
func (s *Links) needed() (links []*Link) {
	m, id := s.env.Map(), s.env.ID
	self, mates := m.Node(id), m.GroupMates(id)
	if self == nil {
		return nil
	}
	for _, n := range m.Nodes {
		if l := s.ToNode(n.Name); n.Id != id && (len(m.Nodes) <= maxFullMesh || slices.Contains(mates, n.Id) || l.Broken()) {
			links = append(links, l)
		}
	}
	for _, name := range self.Anchors {
		links = append(links, s.to(pki.Identity{Role: pki.Anchor, Name: name}))
	}
	return links
}

// TestAll tests every link that has not just passed a test, and returns the report after that.
// A link whose test has not ended in time is reported as broken, since nothing shows that it works.
// One that has failed its last test gets no stretched time-outs to pass the next. Waiting longer would mostly confirm what is known.
func (s *Links) TestAll() *pb.LinkReport {
	links, ended := s.needed(), s.env.Runtime.NewSignal()
	owed, overdue := map[*Link]bool{}, false
	s.mu.Lock()
	for _, l := range links {
		if l.state == resting {
			l.hurry.Notify()
		}
		if l.startIfDue(); l.state != idle {
			owed[l] = true
			l.waiters = append(l.waiters, func() {
				if delete(owed, l); len(owed) == 0 || overdue && !anyUnbroken(owed) {
					ended.Notify()
				}
			})
		}
	}
	wait := len(owed) > 0
	s.mu.Unlock()
	usual, stretched := TestTimeouts*s.env.Election, TestTimeouts*s.env.Timeout()
	if wait && !ended.Wait(s.env.Ctx, usual) {
		s.mu.Lock()
		overdue, wait = true, anyUnbroken(owed)
		s.mu.Unlock()
		if wait && stretched > usual {
			ended.Wait(s.env.Ctx, stretched-usual)
		}
	}
	return s.report(owed)
}

func anyUnbroken(links map[*Link]bool) bool {
	for l := range links {
		if !l.Broken() {
			return true
		}
	}
	return false
}

// Report describes the links as their latest tests have found them. It never waits.
func (s *Links) Report() *pb.LinkReport { return s.report(nil) }

func (s *Links) report(untested map[*Link]bool) *pb.LinkReport {
	e, report := s.env, new(pb.LinkReport)
	for _, id := range e.Map().GroupMates(e.ID) {
		if _, heard := e.Health.Of(id, e.Runtime.Elapsed()); heard {
			report.Heard = append(report.Heard, id)
		} else {
			report.Unheard = append(report.Unheard, id)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		if l := s.byName[name]; l.problem != "" {
			report.Broken = append(report.Broken, &pb.BrokenLink{To: name, Problem: l.problem})
		} else if untested[l] {
			report.Broken = append(report.Broken, &pb.BrokenLink{To: name, Problem: "it is too slow to be tested", Unknown: true})
		}
	}
	return report
}

// rest is the least time between the tests of one link. Every node may be testing its link to the same machine,
// and that machine may only be overloaded, so it grows with the cluster.
func (s *Links) rest() time.Duration {
	return time.Duration(min(max(len(s.env.Map().Nodes)/4, 1), maxRest)) * s.env.Election
}

type state uint8

const (
	idle    state = iota // The link is not broken, and has no goroutine.
	testing              // Its goroutine is testing it.
	resting              // It is broken, and its goroutine will test it again.
)

// Link is the way from this node to one machine.
type Link struct {
	all   *Links
	who   pki.Identity
	hurry host.Signal // This ends a rest.
	// broken is read for each forwarded call, so it takes no lock. Invariant: it is set exactly if problem is.
	broken atomic.Bool

	state   state
	problem string        // This is why the latest test has failed.
	dueAt   time.Duration // A passed test counts until then.
	waiters []func()      // These are called, under the lock, when the next test ends.
}

// Broken reports whether the link's latest test has failed.
func (l *Link) Broken() bool { return l.broken.Load() }

// Doubt has the link tested, unless that has just been done. It never waits.
func (l *Link) Doubt() {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	l.startIfDue()
}

func (l *Link) startIfDue() {
	if e := l.all.env; l.state == idle && e.Runtime.Elapsed() >= l.dueAt && e.Ctx.Err() == nil {
		l.state = testing
		e.Runtime.Go(l.testUntilSound)
	}
}

func (l *Link) testUntilSound() {
	for e := l.all.env; l.record(l.try()); {
		l.hurry.Wait(e.Ctx, l.all.rest())
		l.all.mu.Lock()
		l.state = testing
		l.all.mu.Unlock()
	}
}

// record takes the outcome of a test, and reports whether the link is broken. A node that stops has no more links.
func (l *Link) record(err error) (broken bool) {
	s := l.all
	s.mu.Lock()
	defer s.mu.Unlock()
	l.state, l.problem, l.dueAt = idle, "", s.env.Runtime.Elapsed()+s.rest()
	if broken = err != nil && s.env.Ctx.Err() == nil; broken {
		l.state, l.problem = resting, err.Error()
	}
	l.broken.Store(broken)
	for _, waiter := range l.waiters {
		waiter()
	}
	l.waiters = nil
	return broken
}
