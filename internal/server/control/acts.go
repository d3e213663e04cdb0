package control

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The access log is also the admin log. What an entry does beside changing access is found here, by comparing the state before it
// with the state after. So a call that is refused or repeated leaves no act, and no caller has to remember to log one.

type acts []*pb.Act

func (a *acts) add(kind string, subject any, details ...any) {
	*a = append(*a, pb.NewAct(kind, subject, details...))
}

// actsOf returns what a call has done, given the map and the keyring that it found. It leaves out the cluster's routine:
// scheduled rotations, the placement of replicas, and the record's marks.
// It notes an admin's rotation in the state, so that a repeat is known.
func actsOf(call *pb.ControlCall, before *pb.ClusterMap, keyring *pb.Keyring, state *pb.ControlState) (a acts) {
	after, byAdmin := state.Map, call.Author != ""
	if before == nil || after.LevelInUse() < pb.Level2 {
		return nil
	}
	if active := state.Keyring.GetActive(); byAdmin && active != keyring.GetActive() {
		a.add("rotated_keys", active, "emergency", active != keyring.GetNext())
		state.AskedToRetire = keyring.GetActive()
	} else if from := call.Rotate.GetFrom(); byAdmin && Overtaken(state, from) && !willBeRepeated(call.Rotate, after) {
		a.add("rotated_keys", active, "emergency", false, "overtaken", true)
		state.AskedToRetire = from
	}
	if before == after || after.LevelInUse() >= pb.Level4 && call.Change.OnlyMarksRecord() {
		return a
	}
	if level := after.LevelInUse(); level != before.LevelInUse() {
		a.add("finished_upgrade", "", "feature_level", level)
		return a
	}
	a.compareNodes(before, after)
	a.compareAnchors(before, after)
	a.compareShards(call.Change, before, after)
	if zone := after.Settings.GetLeaderZone(); zone != before.Settings.GetLeaderZone() {
		a.add("preferred_zone", zone)
	}
	if epoch := after.AcknowledgedByAll(); epoch != before.AcknowledgedByAll() {
		a.add("acknowledged_for_all", "", "epoch", epoch)
	}
	settings := new(pb.AccessChange)
	if describeSettings(settings, call, before, after); byAdmin && len(a) == 0 && settings.Retentions == nil && settings.Quotas == nil {
		a.add("changed_map", strings.Join(partsOf(call.Change), ", "))
	}
	return a
}

// Overtaken reports whether the schedule has made the rotation that an admin asks for, and no admin's call for it is listed yet.
func Overtaken(state *pb.ControlState, from uint64) bool {
	return state.GetMap().LevelInUse() >= pb.Level2 && state.GetAskedToRetire() < from && from < state.GetKeyring().GetActive()
}

// willBeRepeated reports whether a rotation that another has overtaken is an emergency, which its node then asks for again.
func willBeRepeated(r *pb.ControlCall_Rotate, m *pb.ClusterMap) bool {
	return m.LevelInUse() >= pb.Level3 && r.GetTo().GetInTurnSince() != 0
}

// machine is a node or an anchor.
type machine interface {
	GetName() string
	GetAddress() string
	GetZone() string
}

func (a *acts) comparePlaces(was, is machine) {
	if was.GetAddress() != is.GetAddress() {
		a.add("moved", is.GetName(), "address", is.GetAddress())
	}
	if was.GetZone() != is.GetZone() {
		a.add("set_zone", is.GetName(), "zone", is.GetZone())
	}
}

func (a *acts) compareNodes(before, after *pb.ClusterMap) {
	for _, is := range after.Nodes {
		was := before.Node(is.Id)
		switch {
		case was == nil:
			a.add("added_node", is.Name, "address", is.Address)
			continue
		case is.Leaving && !was.Leaving:
			a.add("began_removing_node", is.Name)
		case was.Leaving && !is.Leaving:
			a.add("kept_node", is.Name)
		}
		a.comparePlaces(was, is)
	}
	for _, was := range before.Nodes {
		if after.Node(was.Id) == nil {
			a.add("removed_node", was.Name)
		}
	}
}

func (a *acts) compareAnchors(before, after *pb.ClusterMap) {
	for _, is := range after.Anchors {
		if was := before.Anchor(is.Name); was == nil {
			a.add("added_anchor", is.Name, "address", is.Address)
		} else {
			a.comparePlaces(was, is)
		}
	}
	for _, was := range before.Anchors {
		if after.Anchor(was.Name) == nil {
			a.add("removed_anchor", was.Name)
		}
	}
}

func (a *acts) compareShards(change *pb.MapChange, before, after *pb.ClusterMap) {
	firstNew := NextShard(before)
	for _, s := range after.Shards {
		switch {
		case s.Id >= firstNew && s.Loss != nil:
			details := []any{"new_shard", s.Id, "epoch", s.Loss.Epoch, "last_entry_kept", s.Loss.Index}
			if s.Loss.Shard != s.Loss.Lost && before.LevelInUse() >= pb.Level3 {
				details = append(details, "log_of_shard", s.Loss.Shard)
			}
			a.add("accepted_loss", s.Loss.Lost, details...)
		case s.Id >= firstNew:
			a.add("split_shard", s.Parent, "new_shard", s.Id)
		case s.Loss != nil && len(change.GetValues()) > 0 && Held(before, s) && !Held(after, s):
			a.add("released_shard", s.Id, "epoch", s.Loss.Epoch)
		}
	}
}

// partsOf names the fields that a change has, and the values that it sets.
func partsOf(change *pb.MapChange) (parts []string) {
	change.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if name := string(field.Name()); name != "if_version" && name != "values" {
			parts = append(parts, name)
		}
		return true
	})
	for _, v := range change.GetValues() {
		parts = append(parts, v.Name)
	}
	slices.Sort(parts) // The fields come in no fixed order.
	return parts
}
