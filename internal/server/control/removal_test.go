package control_test

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// fourNodes is a control group's state in which node-4 has no replica.
func fourNodes(level uint32) *pb.ControlState {
	m := &pb.ClusterMap{Nodes: nodesInThreeZones(4), Settings: control.DefaultSettings(), Values: pb.LevelValues(level)}
	for _, n := range m.Nodes {
		n.Name = fmt.Sprint("node-", n.Id)
	}
	m.Settings.Replicas, m.Shards = 3, control.Place(m.Nodes[:3], 1, 3)
	state := &pb.ControlState{Map: m}
	control.Advance(state, control.Rotation(nil, roots, false), 1) //nolint:errcheck // Only a change of the map can be refused.
	return state
}

func TestARemovalCanBeCancelledUntilTheNodeIsShutOut(t *testing.T) {
	first := fourNodes(2).Map
	leaving := must.Get(control.Changed(first, &pb.MapChange{RemoveNode: "node-1", RemovedFolder: &pb.RemovedFolder{Destroyed: true}}))
	kept := must.Get(control.Changed(leaving, &pb.MapChange{KeepNode: "node-1"}))
	must.Equal(t, kept.Nodes[0].Leaving, false)
	must.Equal(t, kept.Nodes[0].Folder, nil) // A later removal needs its own word.
	must.Equal(t, must.Get(control.Changed(kept, &pb.MapChange{KeepNode: "node-1"})), kept)
	_, err := control.Changed(kept, &pb.MapChange{RemoveNode: "node-1", SeenCancellations: new(uint32(0))})
	must.Fail(t, err, "has been cancelled")

	gone := must.Get(control.Changed(kept, &pb.MapChange{RemoveNode: "node-4"}))
	_, err = control.Changed(gone, &pb.MapChange{KeepNode: "node-4"})
	must.Fail(t, err, "can't be undone")

	// A client takes only a list of nodes whose edition is higher.
	for maps := []*pb.ClusterMap{first, leaving, kept, gone}; len(maps) > 1; maps = maps[1:] {
		must.Equal(t, maps[0].NodesEdition() < maps[1].NodesEdition(), true)
	}
}

func TestARemovalRecordsTheRootKeysUntilTheFolderIsDestroyed(t *testing.T) {
	state := fourNodes(2)
	remove := func(folder *pb.RemovedFolder) *pb.RemovedFolder {
		control.Advance(state, &pb.ControlCall{Change: &pb.MapChange{RemoveNode: "node-4", RemovedFolder: folder}}, 2) //nolint:errcheck // The map shows it.
		return state.Map.FormerNodes[0].Folder
	}
	must.Equal(t, remove(nil).Holds(roots[0].ID()), true) // This is what a command of the previous release sends.
	folder := remove(&pb.RemovedFolder{RootKeys: []string{"spare"}})
	must.Equal(t, folder.Holds(roots[0].ID()) && folder.Holds("spare"), true)
	must.Equal(t, remove(&pb.RemovedFolder{Destroyed: true}).Holds(roots[0].ID()), false)
	must.Equal(t, remove(&pb.RemovedFolder{RootKeys: []string{"spare"}}).Holds("spare"), false)
}

// A replica of the previous release does not know these fields.
func TestBelowLevel2ARemovalIsNeitherCancelledNorRecorded(t *testing.T) {
	state := fourNodes(1)
	for _, change := range []*pb.MapChange{
		{RemoveNode: "node-4", RemovedFolder: &pb.RemovedFolder{RootKeys: []string{"spare"}}},
		{AddNode: &pb.NodeInfo{Name: "node-5", Address: "n5", Anchors: []string{"a"}}, Anchors: []*pb.AnchorInfo{{Name: "a", Address: "a"}}},
		{RemoveNode: "node-1", RemovedFolder: &pb.RemovedFolder{Destroyed: true}},
		{KeepNode: "node-1"},
	} {
		control.Advance(state, &pb.ControlCall{Change: change}, 2) //nolint:errcheck // The map shows it.
	}
	must.Equal(t, state.Map.FormerNodes[0].Folder, nil)
	must.Equal(t, state.Map.Nodes[0].Leaving, true)
	must.Equal(t, state.Map.Nodes[0].Folder, nil)
}
