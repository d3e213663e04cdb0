package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// From feature level 2 on, whatever changes who may do what is appended to the access log. Each change is a row of the group's store.
// The map has only the log's last state, so a change makes a new map, and the shards' fence (keyring.go) still goes by the map's version.
// Appending has no limit but the disk, and only a call that its node has judged reads rows (issuer.go, judged.go).

// Row is an encoded change of the access log.
type Row struct {
	Number uint64
	Change []byte
}

func rowName(number uint64) string { return fmt.Sprintf("access/%016x", number) }

// ReadRow returns an encoded change, or nil if the store lacks it.
func ReadRow(s *store.Store, number uint64) ([]byte, error) { return s.Value(rowName(number)) }

// logAccess completes a call, which found a map and a root key as they were before. It returns the new rows.
func logAccess(state *pb.ControlState, call *pb.ControlCall, before *pb.ClusterMap, root string, acts []*pb.Act, timeMillis int64) (rows []Row, refusal error) {
	m := state.Map
	if before == nil {
		state.AccessInherited = m.GetAccess().GetNumber()
		return nil, nil
	}
	if m.LevelInUse() < pb.Level2 {
		return nil, nil
	}
	rows = importRows(state, call)
	var changes []*pb.AccessChange
	if before.LevelInUse() < pb.Level2 {
		changes = register.Upgrade(before, Root(state.Keyring))
	}
	change, refusal := requestedChange(call, m)
	if describeSettings(change, call, before, m); root != "" && Root(state.Keyring) != root {
		change.RootKey = Root(state.Keyring)
	}
	changeIssuer(state, call.Issuer, change)
	if change.Acts = acts; change.SizeVT() > 0 {
		changes = append(changes, change)
	}
	if len(changes) == 0 {
		return rows, refusal
	}
	state.Map = m.CloneVT()
	state.Map.Version = before.Version + 1
	for _, change := range changes {
		change.Author, change.TimeMs = call.Author, timeMillis
		var encoded []byte
		encoded, state.Map.Access = register.Append(state.Map.Access, change)
		rows = append(rows, Row{change.Number, encoded})
	}
	if k := state.Keyring; k != nil && register.Revokes(change) {
		k.Revision++
		k.Revocations = state.Map.Version
	}
	return rows, refusal
}

// requestedChange returns the entries or the confirmation that a call brings. The result is never nil.
func requestedChange(call *pb.ControlCall, m *pb.ClusterMap) (*pb.AccessChange, error) {
	given, access := new(pb.AccessChange), m.Access
	if call.JudgedAt != nil && len(call.Record) == 0 { // Screen has taken it out.
		return given, errOvertaken
	}
	if err := given.UnmarshalVT(call.Record); err != nil {
		return new(pb.AccessChange), errors.New("the entries for the register are malformed")
	}
	change := &pb.AccessChange{Enrolments: given.Enrolments, Revocations: given.Revocations, Connected: given.Connected, FormerClients: given.FormerClients}
	change.ReportedActs = given.ReportedActs
	change.Token, change.RevokedTokens, change.RetiredIssuers, change.Grace = given.Token, given.RevokedTokens, given.RetiredIssuers, given.Grace
	change.Renewers, change.ConnectedCa = given.Renewers, given.ConnectedCa
	if m.LevelInUse() >= pb.Level4 {
		change.Labels, change.TokenNames = given.Labels, given.TokenNames
	}
	if m.LevelInUse() >= pb.Level5 {
		change.EndsInterim, change.EarlierKeys = given.EndsInterim, given.EarlierKeys
	}
	if call.Confirm != nil && access.GetUnconfirmed() {
		if *call.Confirm != access.Number {
			return change, fmt.Errorf("the last change of access has the number %d, not %d", access.Number, *call.Confirm)
		}
		change.Event = pb.AccessChange_CONFIRMATION
	}
	return change, nil
}

// describeSettings adds to a change what a call has done to the quotas, the retentions and the machines.
func describeSettings(change *pb.AccessChange, call *pb.ControlCall, before, after *pb.ClusterMap) {
	if before == after {
		return
	}
	for _, v := range call.Change.GetValues() {
		if now := after.Value(v.Name); strings.HasPrefix(v.Name, pb.QuotaPrefix) && !slices.Equal(now, before.Value(v.Name)) {
			change.Quotas = append(change.Quotas, &pb.Value{Name: v.Name, Data: now})
		}
	}
	if now := register.RetentionsOf(after); !now.EqualVT(register.RetentionsOf(before)) {
		change.Retentions = now
	}
	if now := register.MachinesOf(after); !now.EqualVT(register.MachinesOf(before)) {
		change.Machines = now
	}
}

// importRows takes the next of the changes that a restored cluster has started with. Until then only its nodes have those.
func importRows(state *pb.ControlState, call *pb.ControlCall) (rows []Row) {
	if call.InheritedAfter != state.AccessImported {
		return nil
	}
	for _, change := range call.Inherited {
		if state.AccessImported < state.AccessInherited {
			state.AccessImported++
			rows = append(rows, Row{state.AccessImported, slices.Clone(change)})
		}
	}
	return rows
}

// importAccess has the group take the next of those changes from this node.
func (s *Scheduler) importAccess(state *pb.ControlState) {
	if state.AccessImported < state.AccessInherited {
		if changes := s.AccessAfter(state.AccessImported, register.MaxChange); len(changes) > 0 {
			s.ask(Group, func() *pb.Request {
				return Request(&pb.ControlCall{Inherited: changes, InheritedAfter: state.AccessImported})
			})
		}
	}
}
