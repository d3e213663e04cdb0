package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A seed that once failed takes another course as soon as the code changes. So each failure is kept
// as a story: the faults that it needs, in order, under the same workload, watchers and checker.
func tell(t *testing.T, story func(*sim), shapes ...func(*sim)) {
	from, count := *first-1, cmp.Or(*seeds, 1+seedsPerProcessor/60)
	var out io.Writer
	if *replay != 0 {
		from, count, out = *replay, 1, os.Stdout
	}
	for seed := from; seed < from+count; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := newSim(t, seed, out)
			s.nodeCount, s.replicas, s.shards, s.think = 3, 3, 1, s.election/2
			s.longest, s.sizes.Checkpoint, s.sizes.Keep = 1, 4<<10, 0
			s.reshapes = false
			for _, shape := range shapes {
				shape(s)
			}
			s.begin()
			s.RunFor(10 * s.election)
			if !s.RunUntil(time.Minute, func() bool { return s.leaderOf(1) == s.nodes[0].programs[0] }) { // Another may have won the first election.
				t.Fatal("node-1 does not get the lead")
			}
			story(s)
			s.finish()
		})
	}
}

// leaderOf returns the leader of a shard's latest term, or nil.
func (s *sim) leaderOf(shard uint32) (leader *program) {
	var latest uint64
	for b, process := range s.leaders {
		if b.shard == shard && b.term > latest {
			leader, latest = s.running[process], b.term
		}
	}
	return leader
}

// isolate cuts a program off from some others, both ways, until heal is called. What it was sent meanwhile is lost.
func (s *sim) isolate(p *program, others []*program) (heal func()) {
	from := len(s.undo)
	for _, other := range others {
		s.until(time.Hour, func() { s.resetBetween(p, other) })
		s.until(time.Hour, s.Cut(p.machine, other.machine))
		s.until(time.Hour, s.Cut(other.machine, p.machine))
	}
	undo := s.undo[from:]
	return func() {
		for _, f := range undo {
			f()
		}
	}
}

// refuseTransfers resets each new connection for a transfer for which refuses is true.
func (s *sim) refuseTransfers(refuses func(*machine.Pipe) bool) {
	s.OnConnect = func(pipe *machine.Pipe) {
		s.tap(pipe)
		if watch := pipe.OnWrite; watch != nil && refuses(pipe) {
			pipe.OnWrite = func(b []byte) {
				hello := decode[pb.Hello](s, b[4:4+binary.BigEndian.Uint32(b)])
				pipe.OnWrite = watch
				if watch(b); hello.Purpose == pb.Hello_TRANSFER {
					pipe.Reset()
				}
			}
		}
	}
}

// A heartbeat's commit index rests on what the leader heard from the replica, which may have been its clone.
// The superseded original has a shorter log, or other entries there, and must not take them as committed.
func TestAHeartbeatMeantForAClone(t *testing.T) {
	tell(t, func(s *sim) {
		original := s.nodes[0].programs[0]
		meetPeers := s.isolate(original, s.programs(pki.Node))
		s.RunFor(s.election) // it goes on proposing, in vain
		s.isolate(original, s.programs(pki.Anchor))
		twin := s.install(original.member, "twin", original.data.copy())
		twin.damaged = true
		s.start(twin)
		deposed := original.anchoredPromise(1)
		s.RunUntil(time.Minute, func() bool { return twin.anchoredPromise(1).GetLastTerm() > deposed.Term })
		s.RunFor(2 * s.election)
		s.remove(twin)
		meetPeers()
		s.RunFor(2 * time.Second)
	})
}

// A seed asks for progress only once its faults have stopped. One faulty node must not hold up the rest meanwhile.
func TestTheOthersTakeOverFromAFaultyLeader(t *testing.T) {
	for name, fault := range map[string]func(*sim, *program){
		"stalled disk":         func(s *sim, p *program) { s.until(time.Hour, p.data.disk.Stall()) },
		"cut from its anchors": func(s *sim, p *program) { s.isolate(p, s.programs(pki.Anchor)) },
		"cut from its peers":   func(s *sim, p *program) { s.isolate(p, s.programs(pki.Node)) },
		"paused":               func(s *sim, p *program) { s.until(time.Hour, p.process.Pause()) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *sim) {
				fault(s, s.nodes[0].programs[0])
				writer := s.startAsAdmin("writer", func(c *caller) {
					c.within(progressBound, func(ctx context.Context) { s.mustCommit(ctx, c, s.names[0]) })
				})
				s.RunUntil(time.Hour, func() bool { return !writer.Alive() })
			})
		})
	}
}

// A higher last term doesn't make a log fit to adopt: it may be that of a leader deposed before the promised term.
// It takes two elections and a restore, each in a narrow window, which few seeds draw.
func TestRepairBesideADeposedLeader(t *testing.T) {
	tell(t, func(s *sim) {
		first := s.nodes[0].programs[0]
		before := first.anchoredPromise(1).Term
		meetPeers := s.isolate(first, s.programs(pki.Node))
		s.startAsAdmin("writer", func(c *caller) { // so that it has entries that nobody else has
			c.within(s.election, func(ctx context.Context) { _, _ = c.Status(ctx) })
		})
		var second *program
		var deposed uint64
		s.RunUntil(time.Minute, func() bool {
			for b, leader := range s.leaders {
				if b.shard == 1 && b.term > before {
					second, deposed = s.running[leader], b.term
				}
			}
			return second != nil
		})
		meetSecond := s.isolate(second, s.programs(pki.Node))
		meetPeers()
		s.RunUntil(time.Minute, func() bool { return first.anchoredPromise(1).Term > deposed })
		s.victims = s.nodes
		s.wipe(first, scene{})
		meetSecond()
		s.start(first)
		s.RunFor(10 * s.election)
	})
}

func TestThemesNameFaultsThatExist(t *testing.T) {
	for _, theme := range themes {
		for _, name := range theme.faults {
			if !slices.ContainsFunc(allFaults(), func(f fault) bool { return f.String() == name }) {
				t.Errorf("there is no fault %q", name)
			}
		}
	}
}

// A follower that is behind the leader's log keeps its promise by itself. That must not stop it from asking
// the other follower, when the leader can't send its store.
func TestCatchingUpWithoutTheLeader(t *testing.T) {
	tell(t, func(s *sim) {
		leader, follower := s.nodes[0].programs[0], s.nodes[2].programs[0]
		meetPeers := s.isolate(follower, s.programs(pki.Node))
		s.RunFor(20 * s.election)
		s.refuseTransfers(func(pipe *machine.Pipe) bool { return pipe.From == follower.process && pipe.To == leader.process })
		meetPeers()
		goal := leader.anchoredPromise(1).Commit
		if !s.RunUntil(progressBound, func() bool { return follower.anchoredPromise(1).LastIndex >= goal }) {
			s.failf("the follower never catches up")
		}
	})
}

// The stories keep no log in memory, so a follower that lacks a single entry counts as far behind.
func TestThePreferredLeaderGetsItsGroupBackUnderLoad(t *testing.T) {
	tell(t, func(s *sim) {
		preferred := s.nodes[0].programs[0]
		resume := preferred.process.Pause()
		s.RunUntil(progressBound, func() bool { return s.leaderOf(1) != preferred })
		resume()
		s.think = s.election / 20
		if !s.RunUntil(100*s.election, func() bool { return s.leaderOf(1) == preferred }) {
			s.failf("node-1 does not get the lead back")
		}
		s.think = s.election / 2
	})
}

// Every majority of the shard may need either the broken link or the node that loses packets.
func TestProgressBesideABrokenLinkAndALossyNode(t *testing.T) {
	tell(t, func(s *sim) {
		operator := s.startAsAdmin("operator", func(c *caller) {
			for !s.flawless(c) {
			}
			s.staysSlow = pick(s, s.programs(pki.Node)...)
			losePackets(s.staysSlow, 0)
			host.Sleep(c.process.Context(), c.process, s.elections(0.1, 10))
			s.outliveBrokenLink(c)
		})
		if !s.RunUntil(time.Hour, func() bool { return !operator.Alive() }) {
			s.failf("the link was never broken and named")
		}
	})
}
