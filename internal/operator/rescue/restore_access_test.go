package rescue

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// history is an access log, with the state after each change.
type history struct {
	changes [][]byte
	states  []*pb.AccessState
}

func (h history) then(change *pb.AccessChange) history {
	var last *pb.AccessState
	if len(h.states) > 0 {
		last = h.states[len(h.states)-1]
	}
	encoded, state := register.Append(last, change)
	return history{append(slices.Clip(h.changes), encoded), append(slices.Clip(h.states), state)}
}

func (h history) revokes(name string) history {
	return h.then(&pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{name}, Number: 9}}})
}

func (h history) end() *pb.AccessState { return h.states[len(h.states)-1] }

// vouched is what the anchors of a node say that has anchored the whole history.
func (h history) vouched() Anchored {
	return Anchored{Records: []*pb.Record{{AccessNumber: h.end().Number, AccessHash: h.end().ShortHash()}}, Vouched: true}
}

// gather restores a backup of two nodes, whose file has only so many of its changes.
func (h history) gather(t *testing.T, intact int, copied history) (*Access, *pb.ClusterMap) {
	dir := must.Get(host.OpenDir(t.TempDir()))
	must.Do(register.WriteFile(dir, AccessFile, h.changes[:intact]))
	b := &pb.Backup{Map: &pb.ClusterMap{
		Nodes: []*pb.NodeInfo{{Name: "a"}, {Name: "b"}}, Settings: &pb.Settings{HistoryRetentionMs: 50}, Values: pb.FirstValues(), Access: h.end(),
	}}
	return must.Get(MergeAccess(b, must.Get(AccessLogOf(BackupIn(backup.InDir(dir)), b)), copied.changes, register.NewTable())), b.Map
}

func TestAccessIsProvenOnlyIfNoChangeCanBeMissing(t *testing.T) {
	backedUp := history{}.revokes("one").revokes("two")
	later, forked := backedUp.revokes("three"), backedUp.revokes("four")
	grown := backedUp.then(&pb.AccessChange{Machines: &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Name: "a"}, {Name: "b"}, {Name: "c"}}}})
	doubted := later.vouched()
	doubted.Vouched = false
	for name, c := range map[string]struct {
		intact int
		copied history
		a, b   Anchored
		proven bool
	}{
		"nothing has changed":                    {2, history{}, backedUp.vouched(), backedUp.vouched(), true},
		"the copy has the later change":          {2, later, later.vouched(), backedUp.vouched(), true},
		"the copy mends the backup":              {0, later, later.vouched(), later.vouched(), true},
		"one node has anchored a later change":   {2, history{}, backedUp.vouched(), later.vouched(), false},
		"the copy is of another cluster":         {2, forked, later.vouched(), later.vouched(), false},
		"one node's anchors can't vouch":         {2, later, later.vouched(), doubted, false},
		"a later node's anchors were not asked":  {2, grown, grown.vouched(), grown.vouched(), false},
		"the backup is short, as are the nodes'": {1, history{}, history{}.revokes("one").vouched(), Anchored{Vouched: true}, false},
	} {
		access, m := backedUp.gather(t, c.intact, c.copied)
		access.Prove(map[string]Anchored{"a": c.a, "b": c.b})
		access.Restore(m, "", "admin", time.Unix(1, 0), false)
		if access.Proven != c.proven || m.Access.Unconfirmed == c.proven {
			t.Errorf("%s: proven is %t, and the map's state is %v", name, access.Proven, m.Access)
		}
	}
}

func TestAnUnconfirmedClusterIsRestoredUnconfirmed(t *testing.T) {
	h := history{}.then(&pb.AccessChange{Event: pb.AccessChange_UNPROVEN_RESTORE})
	access, m := h.gather(t, 1, history{})
	access.Prove(map[string]Anchored{"a": h.vouched(), "b": h.vouched()})
	access.Restore(m, "", "admin", time.Unix(1, 0), false)
	must.Equal(t, access.NeedsConfirmation() && m.Access.Unconfirmed, true)
}

func TestARestoreTakesTheRevocationsAndTheSettingsOfEveryLog(t *testing.T) {
	root := history{}.revokes("one")
	backedUp := root.then(&pb.AccessChange{RootKey: "before the backup"})
	settings := &pb.AccessChange{Quotas: []*pb.Value{{Name: pb.QuotaPrefix, Data: []byte{1}}}, Retentions: &pb.AccessChange_Retentions{HistoryMs: 90}, RootKey: "later"}
	settings.Machines = &pb.ClusterMap{FormerNodes: []*pb.NodeInfo{{Name: "disowned", Folder: new(pb.RemovedFolder)}}}
	for _, copied := range []history{backedUp.then(settings).revokes("two"), root.then(settings).revokes("two")} {
		access, m := backedUp.gather(t, 2, copied)
		must.Equal(t, [3]bool{m.Settings.HistoryRetentionMs == 90, m.Value(pb.QuotaPrefix) != nil, len(m.FormerNodes) == 1}, [3]bool{true, true, true})
		table, state := register.NewTable(), (*pb.AccessState)(nil)
		for _, encoded := range access.Restore(m, "", "admin", time.Unix(1, 0), false) {
			change, next, err := register.Follow(state, encoded)
			must.Do(err)
			table.Apply(change)
			state = next
		}
		must.Equal(t, state.EqualVT(m.Access) && table.Lookup("one").Revoked == 9 && table.Lookup("two").Revoked == 9 && access.Revoked == 2, true)
	}
}

func TestARestoreTakesTheLabelsAndTheReplacementsOfAnotherLog(t *testing.T) {
	labels := func(set string) *pb.AccessChange {
		return &pb.AccessChange{Labels: []*pb.Labelling{{Names: []string{"x"}, Set: set}}}
	}
	root := history{}.revokes("one")
	other := root.then(labels("a=2,b=2")).then(&pb.AccessChange{Token: &pb.Token{Key: []byte("key"), Name: "x", Replaces: 7}})
	access, m := root.then(labels("a=1")).gather(t, 2, other)
	table := register.NewTable()
	for _, encoded := range access.Restore(m, "", "admin", time.Unix(1, 0), false) {
		change := new(pb.AccessChange)
		must.Do(change.UnmarshalVT(encoded))
		table.Apply(change)
	}
	set, _ := table.Labels("x")
	must.Equal(t, set == "a=1,b=2" && table.Lookup("x").Revoked == 7, true)
}
