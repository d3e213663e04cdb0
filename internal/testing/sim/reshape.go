package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	connections "github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// reshaping is an admin who adds and removes nodes, splits shards, and adds and replaces anchors, in the middle of the storm.
type reshaping struct {
	current  *pb.ClusterMap   // the newest that anyone has been sent
	reshaper *machine.Process // nil if the seed has none
	removals int
	dead     *member // a node that never returns
}

const (
	membersSent    moment = "change of members sent"
	rosterSent     moment = "replica created or deleted"
	mapSent        moment = "new map on its way"
	splitAsked     moment = "split asked for"
	bequestOffered moment = "rest of a child's range offered"
)

// reshaper is an admin who makes its calls as the commands do, until they are answered.
type reshaper struct {
	*sim
	process *machine.Process
	pool    *connections.Pool
}

func (s *sim) startReshaper() {
	if !s.reshapes {
		return
	}
	s.moments = append(s.moments, swarm(s, 0.6, []moment{membersSent, membersSent, rosterSent, mapSent, splitAsked, bequestOffered})...)
	acts := swarm(s, 0.6, []func(reshaper){
		reshaper.addNode, reshaper.removeNode, reshaper.removeNode, reshaper.split, reshaper.split,
		reshaper.replaceAnchor, reshaper.replaceAnchorsInTurn, reshaper.addAnchors,
	})
	nodeDown := pick(s, 0, 0.3, 1) // the share of the changes through which a node stays down
	s.reshaper = s.administer(func(a reshaper) {
		for left := pick(s, 1, 2, 4, 6); left > 0; left-- {
			if host.Sleep(context.Background(), a.process, s.elections(0.1, pick(s, 2.0, 12))); !s.calm {
				release := func() {}
				if s.Chance(nodeDown) {
					release = s.holdDown(pick(s, s.nodes...))
				}
				pick(s, acts...)(a)
				release()
			}
		}
	})
}

// holdDown kills a node, and keeps it from starting until it is released or the storm ends.
func (s *sim) holdDown(node *member) (release func()) {
	s.note("reshape: a node stays down")
	node.heldDown = true
	for _, p := range node.programs {
		s.kill(p)
	}
	release = sync.OnceFunc(func() {
		node.heldDown = false
		for _, p := range node.programs {
			s.startAfter(p, s.elections(0.01, 2))
		}
	})
	s.undo = append(s.undo, release)
	return release
}

// followMap keeps asking for the map. Nodes that learn it from their own replicas never send it.
func (s *sim) followMap() {
	s.administer(func(a reshaper) {
		for !s.recovered {
			a.change(nil)
			host.Sleep(context.Background(), a.process, s.election)
		}
	})
}

func (s *sim) administer(script func(reshaper)) *machine.Process {
	return s.NewMachine("reshaper").Start(pki.Identity{Role: pki.Admin, Name: "reshaper"}, func(p *machine.Process) { script(s.reshaperOn(p)) })
}

func (s *sim) reshaperOn(p *machine.Process) reshaper {
	var addresses []string
	for _, n := range s.cluster.Nodes {
		addresses = append(addresses, n.Address)
	}
	return reshaper{s, p, connections.New(p, p, addresses, proof.NewVerifier(s.issuer.CA))}
}

// change reports whether the control group has made a change.
func (a reshaper) change(change *pb.MapChange) bool {
	reply, err := a.pool.Call(context.Background(), &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}})
	a.must(err)
	a.sawMap(reply.Control.GetMap())
	if change != nil {
		a.log.Info("reshaper", "change", change, "status", reply.Status, "detail", reply.Detail)
	}
	return reply.Status == pb.Reply_OK
}

// setAnchors names the map's version, as the commands do, and tries again whenever another change gets in first.
func (a reshaper) setAnchors(anchors ...*pb.AnchorInfo) bool {
	for {
		version := a.current.Version
		if done := a.change(&pb.MapChange{IfVersion: &version, Anchors: anchors}); done || a.current.Version == version {
			return done
		}
	}
}

// sawMap checks that the maps form one history.
func (s *sim) sawMap(m *pb.ClusterMap) (news bool) {
	if m != nil && m.Version == s.current.Version && !m.EqualVT(s.current) {
		s.failf("version %d of the map is both {%v} and {%v}", m.Version, s.current, m)
	}
	if news = m.GetVersion() > s.current.Version; news {
		s.log.Info("map", "version", m.Version, "shards", m.Shards)
		s.current = m
	}
	return news
}

func (a reshaper) addNode() { a.addNodeTo(pick(a.sim, a.sets...)) }

func (a reshaper) addNodeTo(set *anchorSet) {
	s := a.sim
	if len(s.nodes) >= s.mostNodes {
		return
	}
	id := pki.Identity{Role: pki.Node, Name: fmt.Sprint("node-", len(s.nodes)+1)}
	m := &member{Identity: id, index: len(s.nodes), main: s.runNode, copying: map[uint32]bool{}}
	m.credentials, m.signer = s.issue(id), s.issue(pki.Identity{Role: pki.Signer, Name: id.Name})
	if len(s.victims) == len(s.nodes) {
		s.victims = append(s.victims, m)
	}
	s.nodes, s.incarnations = append(s.nodes, m), append(s.incarnations, nil)
	info := set.enrol(m, s.siteOf(m.index))
	for registered := false; !registered; host.Sleep(context.Background(), a.process, s.election/2) {
		registrar := s.NewMachine("registrar").Start(id, func(p *machine.Process) {
			err := anchor.Introduce(p.Context(), anchor.SetConfig{Runtime: p, Network: p, Anchors: s.current.AnchorsOf(info), Budget: s.budget, Timeout: s.election})
			s.log.Info("registering", "node", id.Name, "error", err)
			registered = err == nil
		})
		for registrar.Alive() {
			host.Sleep(context.Background(), a.process, s.election/10)
		}
	}
	if !a.change(&pb.MapChange{AddNode: info}) {
		s.failf("%s was not added", id.Name)
	}
	m.folder, m.saved = s.current, []*data{s.newData(id)}
	p := s.install(m, id.Name, s.newData(id))
	if s.calm { // as for the other nodes
		p.machine.Skew = s.maxSkew
	}
	s.start(p)
	s.note("reshape: node added")
}

// removeNode leaves the clients one of the nodes that their profiles name. A node dies for good only
// if no other's disk is ever damaged, since its own may be the one that another's promise needs.
func (a reshaper) removeNode() {
	s := a.sim
	if s.removals == 2 {
		return
	}
	staying := slices.DeleteFunc(slices.Clone(s.current.Nodes), (*pb.NodeInfo).GetLeaving)
	if len(staying) <= s.replicas {
		a.addNode()
	}
	m := s.nodes[pick(s, staying...).Id-1]
	dies := len(s.victims) == 1 && s.removals == 0 && s.Chance(0.7)
	if dies {
		m = s.victims[0]
		s.dead = m
		for _, p := range slices.Clone(m.programs) {
			s.remove(p)
		}
		s.note("reshape: node died")
	}
	removal := &pb.MapChange{
		RemoveNode: m.Name, RemovedFolder: &pb.RemovedFolder{Destroyed: s.Chance(0.8)}, SeenCancellations: new(s.current.NodeNamed(m.Name).GetCancelledRemovals()),
	}
	if s.removals++; a.change(removal) {
		s.note("reshape: node removed")
		if !dies && s.Chance(0.3) {
			a.cancelRemoval(m)
		}
	} else if dies {
		s.failf("%s is dead, and was not removed", m.Name)
	}
}

// cancelRemoval tries to keep a node whose replicas may be moving. The map must say whether that has worked.
func (a reshaper) cancelRemoval(m *member) {
	host.Sleep(context.Background(), a.process, a.elections(0.01, 3))
	wasRaised := a.current.LevelInUse() >= pb.AdminsLevel
	if kept := a.change(&pb.MapChange{KeepNode: m.Name}); kept && wasRaised {
		if n := a.current.NodeNamed(m.Name); n == nil || n.Leaving {
			a.failf("the removal of %s was cancelled, and goes on", m.Name)
		}
		a.note("reshape: removal cancelled")
	}
}

func (a reshaper) split() {
	if shards := a.current.Shards[1:]; len(shards) < 5 && a.change(&pb.MapChange{Split: pick(a.sim, shards...).Id}) {
		a.note("reshape: split")
	}
}

// addAnchors makes another set, and mostly gives it a node at once.
func (a reshaper) addAnchors() {
	s := a.sim
	if len(s.sets) > s.setCount {
		return
	}
	listed := s.newAnchorSet()
	set := s.sets[len(s.sets)-1]
	for _, m := range set.anchors {
		m.saved = []*data{s.newData(m.Identity)}
		s.startAfter(m.programs[0], s.elections(0.01, 2))
	}
	if !a.setAnchors(listed...) {
		s.failf("the anchors %v were not added", listed)
	}
	if s.note("reshape: anchor set added"); s.Chance(0.8) {
		a.addNodeTo(set)
	}
}

// reshaped reports whether every change has been made in full, and the cluster is balanced.
func (s *sim) reshaped() bool {
	return (s.reshaper == nil || !s.reshaper.Alive()) && control.Balanced(s.current) &&
		!slices.ContainsFunc(s.current.Shards, func(shard *pb.ShardInfo) bool { return len(shard.Members) != s.replicas })
}

// reshapeBound is what the moves and splits that are left after the storm may add to the recovery.
func (s *sim) reshapeBound() time.Duration {
	if s.reshaper == nil {
		return 0
	}
	return progressBound
}
