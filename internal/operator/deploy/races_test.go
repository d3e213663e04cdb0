package deploy

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// controlGroup applies a Resizer's changes to a map in memory.
type controlGroup struct {
	current *pb.ClusterMap
	sent    []*pb.MapChange
	// overtake runs once, just before the next change is applied.
	overtake func(*pb.MapChange)
}

func newControlGroup(t *testing.T) (*controlGroup, *Resizer) {
	dir := t.TempDir()
	admin := must.Get(Init(dir, topology.Loopback(topology.PortsFrom(7400, 6), 3)))
	g := &controlGroup{current: must.Get(folder.Read(filepath.Join(dir, "node-1"))).Map}
	return g, &Resizer{profile: admin, send: g.apply}
}

func (g *controlGroup) apply(_ context.Context, change *pb.MapChange) (_ *pb.ClusterMap, err error) {
	if change != nil {
		if overtake := g.overtake; overtake != nil {
			g.overtake = nil
			overtake(change)
		}
		g.sent = append(g.sent, change)
		g.current, err = control.Changed(g.current, change)
	}
	return g.current.CloneVT(), err
}

func TestTwoSetsThatAreAddedAtOnceGetTheirOwnNames(t *testing.T) {
	g, r := newControlGroup(t)
	dir := t.TempDir()
	add := func(set string, addresses ...string) {
		for i, a := range must.Get(r.AddAnchors(t.Context(), dir, set, addresses, nil)) {
			must.Equal(t, g.current.Anchor(a.Name).EqualVT(&pb.AnchorInfo{Name: a.Name, Address: addresses[i], Set: set}), true)
			must.Equal(t, must.Get(folder.Read(filepath.Join(dir, a.Name))).Listen, addresses[i])
		}
	}
	g.overtake = func(*pb.MapChange) { add("west", "127.0.0.1:7511", "127.0.0.1:7512", "127.0.0.1:7513") }
	add("east", "127.0.0.1:7501", "127.0.0.1:7502", "127.0.0.1:7503")
	g.overtake = func(own *pb.MapChange) { must.Get(g.apply(t.Context(), own)) } // The first reply is lost.
	add("north", "127.0.0.1:7521", "127.0.0.1:7522", "127.0.0.1:7523")
	must.Equal(t, len(g.current.Anchors), 12)
}

func TestALateCopyOfAChangeUndoesNothing(t *testing.T) {
	g, r := newControlGroup(t)
	for _, zone := range []string{"a", "b"} {
		must.Get(r.Change(t.Context(), &pb.MapChange{Zones: []*pb.MapChange_Zone{{Name: "node-1", Zone: zone}}}))
	}
	_, err := g.apply(t.Context(), g.sent[0])
	must.Fail(t, err, "by now")
	must.Equal(t, g.current.Nodes[0].Zone, "b")
}

func TestAnAnchorOfAnotherSetIsNotTakenForAReplacement(t *testing.T) {
	g, _ := newControlGroup(t)
	_, err := g.apply(t.Context(), &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "anchor-1", Address: "127.0.0.1:7501", Set: "east"}}})
	must.Fail(t, err, "is taken")
}

// replaceFirst replaces anchor-1, which is down, and returns the count of moves in its new folder.
func replaceFirst(t *testing.T, r *Resizer, dir, address string) (uint32, error) {
	node := &pb.NodeStatus{Id: 1, Anchors: []*pb.AnchorStatus{{Name: "anchor-1", Problem: "down"}, {Name: "anchor-2"}, {Name: "anchor-3"}}}
	err := r.replaceAnchor(t.Context(), &pb.ClusterStatus{Nodes: []*pb.NodeStatus{node}}, dir, &topology.Machine{Name: "anchor-1", Address: address})
	if err != nil {
		return 0, err
	}
	return must.Get(folder.Read(filepath.Join(dir, "anchor-1"))).Set.Anchors[0].Moves, nil
}

func TestEveryReplacementCountsAsOneMove(t *testing.T) {
	g, r := newControlGroup(t)
	for i, address := range []string{"", "127.0.0.1:7501", ""} {
		g.overtake = func(own *pb.MapChange) { must.Get(g.apply(t.Context(), own)) } // The first reply is lost.
		must.Equal(t, must.Get(replaceFirst(t, r, t.TempDir(), address)), uint32(i+1)<<16)
		must.Equal(t, g.current.Anchor("anchor-1").Moves, uint32(i+1)<<16)
	}
}

func TestAReplacementThatAnotherOvertakesLeavesNoFolder(t *testing.T) {
	g, r := newControlGroup(t)
	g.overtake = func(*pb.MapChange) { must.Get(replaceFirst(t, r, t.TempDir(), "127.0.0.1:7502")) }
	dir := t.TempDir()
	_, err := replaceFirst(t, r, dir, "127.0.0.1:7501")
	must.Fail(t, err, "meanwhile")
	must.Do(MustBeFree(filepath.Join(dir, "anchor-1")))
	must.Equal(t, g.current.Anchor("anchor-1").Address, "127.0.0.1:7502")
}

func TestAReplacedAnchorsMovesDoNotUnseatItsSuccessor(t *testing.T) {
	g, r := newControlGroup(t)
	must.Get(replaceFirst(t, r, t.TempDir(), "127.0.0.1:7501"))
	for moves := range uint32(4) { // The old folder was given so many, which the map never had.
		must.Equal(t, moves < g.current.Anchor("anchor-1").Moves, true)
		must.Get(g.apply(t.Context(), &pb.MapChange{Readdress: pb.Addresses{{Name: "anchor-1", Address: "127.0.0.1:7502", Moves: moves}}}))
		must.Equal(t, g.current.Anchor("anchor-1").Address, "127.0.0.1:7501")
	}
}
