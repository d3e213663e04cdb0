package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// does has the admin do something, and returns once the control group has taken it.
func (s *sim) does(script func(reshaper)) {
	s.reshaper = s.administer(script)
	s.mustReach("the admin is done", func() bool { return !s.reshaper.Alive() })
}

func (s *sim) mustReach(what string, reached func() bool) {
	if !s.RunUntil(progressBound, reached) {
		s.failf("it never happens that %s", what)
	}
}

// replaceNode adds a node, and starts to remove another.
func (s *sim) replaceNode(name string) {
	s.does(func(a reshaper) {
		a.addNode()
		a.change(&pb.MapChange{RemoveNode: name})
	})
}

func (s *sim) mustServe() {
	writer := s.startAsAdmin("writer", func(c *caller) {
		for _, object := range s.names {
			c.within(10*s.election, func(ctx context.Context) { s.mustCommit(ctx, c, object) })
		}
	})
	s.RunUntil(time.Hour, func() bool { return !writer.Alive() })
}

func (s *sim) restartOn(p *program, d *data) {
	s.kill(p)
	p.data, p.damaged = d, true
	s.start(p)
}

func TestAnApplianceThatOnlyRunsCommandsLearnsOfANewNode(t *testing.T) {
	tell(t, func(s *sim) {
		s.followMap()
		s.startCommands()
		s.RunFor(20 * s.election)
		s.does(reshaper.addNode)
	})
}

// The disk once said which replicas exist. Restoring it revived a deleted one, which could
// form a majority with a replica that never heard of its removal. Now its old map must not either.
func TestARestoredDiskRevivesNoReplica(t *testing.T) {
	tell(t, func(s *sim) {
		s.followMap()
		old := s.nodes[2].programs[0]
		before := old.data.copy()
		s.replaceNode(old.Name)
		s.mustReach("its replicas are deleted", func() bool { return len(old.incarnation.anchored.Promises) == 0 })
		meetPeers := s.isolate(old, s.programs(pki.Node))
		s.restartOn(old, before)
		s.RunFor(10 * s.election)
		if promises := old.incarnation.anchored.GetPromises(); len(promises) > 0 {
			s.failf("it has the replicas %v", promises)
		}
		// Only a newer map says whether its shards were moved or lost, and so whether its stores may be the last copies.
		if stores, _ := old.data.store.List(storeDir); len(stores) != 2 {
			s.failf("it has only the stores %v", stores)
		}
		meetPeers()
		s.RunFor(10 * s.election)
		// A node that has been removed can't ask whether the others lack anything, so it puts its stores out of use and keeps them.
		if promises := old.incarnation.anchored.GetPromises(); len(promises) > 0 {
			s.failf("with the newer map it has the replicas %v", promises)
		}
		for _, name := range []string{"shard-0", "shard-1"} {
			if _, err := old.data.store.Stat(old.data.store.PathJoin(storeDir, name, "KEPT")); err != nil {
				s.failf("its store %s is in use or gone: %v", name, err)
			}
		}
	})
}

// Its promise is from before both of its peers were replaced, and its disk from before that.
// It must find the new ones, and end up with their log, their members and their commit index.
func TestRepairAcrossTwoChangesOfMembers(t *testing.T) {
	tell(t, func(s *sim) {
		s.followMap()
		away := s.nodes[2].programs[0]
		before := away.data.copy()
		s.RunFor(2 * s.election)
		s.kill(away)
		for _, name := range []string{"node-1", "node-2"} {
			s.replaceNode(name)
			s.mustReach("the node is removed", func() bool { return s.current.Removed(name) })
		}
		s.remove(s.nodes[0].programs[0])
		s.remove(s.nodes[1].programs[0])
		s.restartOn(away, before)
		goal := s.nodes[3].programs[0].anchoredPromise(1).LastIndex
		s.mustReach("it has caught up", func() bool { return away.anchoredPromise(1).GetLastIndex() > goal })

		// Once the logs have left the changes behind, only the stores know who votes.
		s.RunFor(25 * time.Second)
		for _, p := range s.programs(pki.Node) {
			s.kill(p)
		}
		s.start(away)
		s.start(s.nodes[4].programs[0])
		s.RunFor(4 * s.election)
		s.mustServe()
	})
}

// A replica that has yet to copy its group's store must not count, or one more failure would stop the group.
func TestAMoveThatStallsCostsNoRedundancy(t *testing.T) {
	tell(t, func(s *sim) {
		s.followMap()
		s.administer(func(a reshaper) {
			a.addNode()
			a.change(&pb.MapChange{RemoveNode: "node-3"})
		})
		s.mustReach("a move begins", func() bool {
			return len(s.nodes) > 3 && len(s.nodes[3].programs) > 0 && s.nodes[3].programs[0].anchoredPromise(s.current.Shards[1].Id) != nil
		})
		s.until(time.Hour, s.nodes[3].programs[0].process.Pause())
		s.RunFor(5 * s.election)
		s.kill(s.nodes[1].programs[0])
		s.mustServe()
	})
}

// Node-4 replaces node-1 in the same site.
func TestAShardSurvivesTheLossOfASiteAtEachStepOfAMove(t *testing.T) {
	for _, changes := range []int{2, 3} { // The newcomer begins to vote, and then the old voter goes.
		for site := range 2 {
			t.Run(fmt.Sprintf("site-%d after %d changes", site+1, changes), func(t *testing.T) {
				tell(t, func(s *sim) {
					s.followMap()
					s.administer(func(a reshaper) {
						a.addNode()
						a.change(&pb.MapChange{RemoveNode: "node-1"})
					})
					s.mustReach("the change is sent", func() bool { return len(s.logs[1].voters) > changes })
					s.RunFor(s.Between(0, s.election/8))
					for _, m := range s.nodes {
						if m.index%siteCount == site {
							s.kill(m.programs[0])
						}
					}
					s.RunFor(10 * s.election)
					s.mustServe()
				}, func(s *sim) { s.hasSites, s.firstLevel = true, pb.Level })
			})
		}
	}
}

// Calls reach a child even if the control group never hears that it serves.
func TestASplitFinishesWithoutTheControlGroup(t *testing.T) {
	s := newSim(t, 1, nil)
	s.nodeCount, s.replicas, s.shards, s.objects, s.rotateEvery, s.reshapes = 5, 3, 1, 6, time.Hour, false
	s.begin()
	s.RunFor(10 * s.election)
	s.does(func(a reshaper) { a.change(&pb.MapChange{Split: 1}) })
	child := s.current.Shard(2)
	for _, m := range s.current.Shards[control.Group].Members {
		if child.MemberOn(m.Node) == nil {
			s.kill(s.nodes[m.Node-1].programs[0])
		}
	}
	s.mustReach("the child serves", func() bool { return s.logs[2] != nil && len(s.logs[2].committed) > 0 })
	s.mustServe()
	if s.current.Shard(2).Settled() || !slices.ContainsFunc(s.names, func(object string) bool { return proof.Locate(object) >= child.First }) {
		t.Error("the control group was not away, or the child has no object")
	}
	s.finish()
}

func TestANodeThatMissedASplitGetsTheChildFromItsPeers(t *testing.T) {
	tell(t, func(s *sim) {
		s.followMap()
		away := s.nodes[2].programs[0]
		s.kill(away)
		for _, id := range []uint32{1, 2} {
			s.does(func(a reshaper) { a.change(&pb.MapChange{Split: id}) })
			s.mustReach("the split is done", func() bool { return s.current.Shard(id + 1).Settled() })
		}
		s.RunFor(5 * s.election)
		s.start(away)
		s.mustReach("it has joined", func() bool { return away.anchoredPromise(3).GetLastIndex() > 0 })
		s.kill(s.nodes[0].programs[0])
		s.mustServe()
	})
}

// A child that has no room keeps its parent on a node that is to be removed. It may go only once the parent has cancelled the split.
func TestASplitWithoutRoomIsCancelledByItsParent(t *testing.T) {
	tell(t, func(s *sim) {
		s.followMap()
		stalled := true
		s.refuseTransfers(func(*machine.Pipe) bool { return stalled })
		s.does(reshaper.split)
		s.mustReach("the child has replicas", func() bool { return s.nodes[0].programs[0].anchoredPromise(2) != nil })
		for _, p := range s.programs(pki.Node) {
			p.data.disk.Limit(12<<20, 6<<20) // Commits go on, but the planner sees no room for a copy.
			s.until(time.Hour, func() { p.data.disk.Limit(0, 0) })
		}
		s.replaceNode("node-1")
		s.mustReach("the split is cancelled", func() bool { return s.counts["replicas of cancelled splits deleted"] > 0 })
		stalled = false
	}, func(s *sim) { s.minContents, s.maxContents = 0, 300 })
}
