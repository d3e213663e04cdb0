package control_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/adminlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (g *group) events(t *testing.T) string {
	var reader adminlog.Reader
	var lines []string
	changes, _ := g.log(t)
	for _, change := range changes {
		for _, e := range reader.Events(change) {
			lines = append(lines, strings.TrimSpace(fmt.Sprint(e.Author, " ", e.Action, " ", e.Subject)))
		}
	}
	return strings.Join(lines, "; ")
}

func recording(change *pb.AccessChange) *pb.ControlCall {
	return &pb.ControlCall{Record: must.Get(change.MarshalVT())}
}

func TestEachActIsListedOnceHoweverOftenItIsSent(t *testing.T) {
	g := newGroup(t, pb.FirstValues())
	settings := g.Map.Settings.CloneVT()
	settings.HistoryRetentionMs = 5
	enrolling := func(after uint64) *pb.ControlCall {
		return recording(&pb.AccessChange{Enrolments: []*pb.Enrolment{{Names: []string{"a"}, Role: "operator", Enrolled: after}}})
	}
	revokingAs := func(number uint64) *pb.ControlCall {
		return recording(&pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{"a"}, Number: number}}})
	}
	quota := func(live int64) *pb.ControlCall {
		return &pb.ControlCall{Change: &pb.MapChange{Values: g.Map.SetQuota("a", pb.Quota{Live: live}).Values}}
	}
	for _, call := range []*pb.ControlCall{
		enrolling(0), revokingAs(1), revokingAs(2), enrolling(2), revokingAs(3), quota(1), quota(2), quota(1),
		control.Rotation(g.Keyring, roots, false),
		{Change: &pb.MapChange{Settings: settings}},
		{Change: &pb.MapChange{Split: 1}},
		{Change: &pb.MapChange{Split: 7}}, // This is refused.
		{Change: &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "x", Address: "x"}}}},
		{Change: &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "x", Address: "elsewhere"}}}},
		{Change: &pb.MapChange{AddNode: &pb.NodeInfo{Name: "y", Address: "y", Anchors: []string{"x"}}}},
		{Change: &pb.MapChange{RemoveNode: "y"}},
		{Change: &pb.MapChange{RemoveAnchors: []string{"x"}}},
		{Change: &pb.MapChange{Values: []*pb.Value{{Name: "unforeseen", Data: []byte{1}}}}},
		recording(&pb.AccessChange{ReportedActs: []*pb.Act{pb.NewAct("resumed", "token")}}),
	} {
		g.apply(call)
		g.apply(call)
	}
	must.Equal(t, g.events(t), "alice enrolled a; alice revoked a; alice enrolled a; alice revoked a; alice set_quota a; alice set_quota a; alice set_quota a; "+
		"alice rotated_keys 2; alice set_retention; alice split_shard 1; alice added_anchor x; alice moved x; alice added_node y; alice removed_node y; alice removed_anchor x; "+
		"alice changed_map unforeseen; alice resumed token")
}

func TestARotationThatTheScheduleOvertookIsListedOnce(t *testing.T) {
	g := newGroup(t, pb.FirstValues())
	admins := control.Rotation(g.Keyring, roots, false)
	scheduled := must.Get(control.Apply(g.store, control.Rotation(g.Keyring, roots, false), 0)).Keyring
	g.apply(admins)
	g.apply(admins)
	must.Equal(t, g.events(t), "alice rotated_keys 2")
	must.Equal(t, g.Keyring.String(), scheduled.String())
}

func TestARotationThatWasOvertakenBeforeItsNodeAskedIsListed(t *testing.T) {
	g := newGroup(t, pb.FirstValues())
	seen := g.Keyring.GetActive()
	admins := control.Rotation(must.Get(control.Apply(g.store, control.Rotation(g.Keyring, roots, false), 0)).Keyring, roots, false)
	admins.Rotate.From = seen
	g.apply(admins)
	must.Equal(t, g.events(t), "alice rotated_keys 2")
}

func TestActsDoNotKeepARestoreFromProvingItsAccess(t *testing.T) {
	g := newGroup(t, pb.FirstValues())
	g.apply(revoking("a"))
	before := g.Map.Roster(1)
	g.apply(control.Rotation(g.Keyring, roots, false))
	g.apply(&pb.ControlCall{Change: &pb.MapChange{Split: 1}})
	after := g.Map.Roster(1)
	must.Equal(t, g.Map.Access.Number == 3 && after.AccessNumber == 1 && after.AccessHash == before.AccessHash, true)
	g.apply(&pb.ControlCall{Change: &pb.MapChange{Anchors: []*pb.AnchorInfo{{Name: "x", Address: "x"}}}})
	must.Equal(t, g.Map.Roster(1).AccessNumber, 4)
}

func TestAnEmergencyThatTheScheduleOvertookIsNotListed(t *testing.T) {
	g := newGroup(t, pb.FirstValues())
	admins := control.Rotation(g.Keyring, roots, true)
	must.Get(control.Apply(g.store, control.Rotation(g.Keyring, roots, false), 0))
	g.apply(admins)
	must.Equal(t, g.events(t), "")
}
