package control_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// group is a control group with keys.
type group struct {
	store *store.Store
	*pb.ControlState
}

func newGroup(t *testing.T, values []*pb.Value) *group {
	nodes := nodesInThreeZones(3)
	g := &group{store: openStore(t)}
	g.apply(&pb.ControlCall{FirstMap: &pb.ClusterMap{Nodes: nodes, Shards: control.Place(nodes, 1, 3), Settings: control.DefaultSettings(), Values: values}})
	g.ControlState = must.Get(control.Apply(g.store, control.Rotation(nil, roots, false), 1234))
	return g
}

func (g *group) apply(call *pb.ControlCall) string {
	call.Author = "alice"
	g.ControlState = must.Get(control.Apply(g.store, call, 1234))
	return g.Refusal
}

// log reads the rows, and checks that they lead to the map's state.
func (g *group) log(t *testing.T) (changes []*pb.AccessChange, table *register.Table) {
	table = register.NewTable()
	var state *pb.AccessState
	for state.GetNumber() < g.Map.Access.GetNumber() {
		change, next, err := register.Follow(state, must.Get(control.ReadRow(g.store, state.GetNumber()+1)))
		must.Do(err)
		table.Apply(change)
		changes, state = append(changes, change), next
	}
	must.Equal(t, state.EqualVT(g.Map.Access), true)
	return changes, table
}

func revoking(name string) *pb.ControlCall {
	return &pb.ControlCall{Record: must.Get((&pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{name}, Number: 9}}}).MarshalVT())}
}

// The previous release knows nothing of these calls, and must end up with the same state.
func TestBelowLevel2NothingIsLogged(t *testing.T) {
	g := newGroup(t, pb.LevelValues(pb.Level1))
	before := g.ControlState
	g.apply(revoking("a"))
	must.Equal(t, g.EqualVT(before), true)
	g.apply(&pb.ControlCall{Change: g.Map.SetQuota("a", pb.Quota{Live: 1})})
	must.Equal(t, g.Map.Access == nil && g.Map.Version == before.Map.Version+1, true)
}

func TestRaisingTheLevelMovesTheRegisterIntoRows(t *testing.T) {
	g := newGroup(t, pb.LevelValues(pb.Level1))
	wide := pki.Identity{Role: pki.Client, Name: "narrowed", Write: []string{""}}
	values := append(register.Add(g.Map, []pki.Identity{{Role: pki.Client, Name: "narrowed", Write: []string{"n/"}}}),
		&pb.Value{Name: pb.RevokedPrefix + "first-release", Data: []byte{5}}, g.Map.SetQuota("a", pb.Quota{Live: 1}).Values[0])
	for i := range 10_000 {
		values = append(values, g.Map.Revocation(fmt.Sprintf("stolen-%05d", i), 7))
	}
	must.Equal(t, g.apply(&pb.ControlCall{Change: &pb.MapChange{Values: values}}), "")
	g.apply(&pb.ControlCall{Change: g.Map.ReachLevel(pb.Level)})
	version := g.Map.Version
	must.Equal(t, g.apply(&pb.ControlCall{Change: g.Map.UseLevel(pb.Level)}), "")

	changes, table := g.log(t)
	must.Equal(t, g.Map.Version == version+1 && !slices.ContainsFunc(g.Map.Values, register.Owns) && len(g.Map.Quotas()) == 1, true)
	must.Equal(t, g.Map.Access.LastRevocation, g.Map.Access.Anchored().Number)
	must.Equal(t, table.Len() == 10_002 && table.Ends(&wide) && table.Lookup("stolen-09999").Revoked == 7, true)
	must.Equal(t, table.Lookup("first-release").Unsure && !table.Lookup("stolen-00000").Unsure, true)
	must.Equal(t, changes[0].RootKey == roots[0].ID() && len(changes[1].Quotas) == 1, true)

	refusal := g.apply(&pb.ControlCall{Change: &pb.MapChange{Values: []*pb.Value{g.Map.Revocation("by-an-old-command", 9)}}})
	must.Equal(t, refusal != "" && g.Map.Version == version+1, true)
}

func TestEachChangeOfAccessIsNumberedAndHasItsAuthor(t *testing.T) {
	g := newGroup(t, pb.FirstValues())
	both := seal.RootKeys{roots[0], {2}}
	settings := g.Map.Settings.CloneVT()
	settings.HistoryRetentionMs = 5
	for _, call := range []*pb.ControlCall{
		revoking("a"),
		{Change: &pb.MapChange{Values: g.Map.SetQuota("a", pb.Quota{Live: 1}).Values}},
		{Change: &pb.MapChange{Values: g.Map.SetQuota("a", pb.Quota{Live: 1}).Values}}, // This changes nothing.
		{Change: &pb.MapChange{Settings: settings}},
		{Change: &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "x", Address: "x"}}}},
	} {
		must.Equal(t, g.apply(call), "")
	}
	must.Equal(t, g.Keyring.Revocations, 1)
	g.apply(must.Get(control.RootChange(g.Keyring, both, both[1].ID())))

	changes, _ := g.log(t)
	must.Equal(t, len(changes), 5)
	must.Equal(t, len(changes[0].Revocations) == 1 && len(changes[1].Quotas) == 1 && changes[2].Retentions.GetHistoryMs() == 5, true)
	must.Equal(t, len(changes[3].Machines.GetAnchors()) == 1 && changes[4].RootKey == both[1].ID() && g.Map.Version == 5, true)
	for _, change := range changes {
		must.Equal(t, change.Author == "alice" && change.TimeMs == 1234, true)
	}
}
