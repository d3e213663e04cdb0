package control

import (
	"cmp"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

const stateName = "control"

// Load returns the control group's state.
func Load(s *store.Store) (*pb.ControlState, error) {
	data, err := s.Value(stateName)
	state := new(pb.ControlState)
	if err == nil && state.UnmarshalVT(data) != nil {
		err = fmt.Errorf("%w: the control group's state is malformed", store.ErrCorrupt)
	}
	return state, err
}

// Apply makes a call's change, and returns the state after it.
func Apply(s *store.Store, call *pb.ControlCall, timeMillis int64) (*pb.ControlState, error) {
	state, err := Load(s)
	if err != nil || !Changes(call) {
		return state, err
	}
	if call, err = Screen(state, call, func(number uint64) ([]byte, error) { return ReadRow(s, number) }); err != nil {
		return nil, err
	}
	rows, refusal := Advance(state, call, timeMillis)
	for _, row := range rows {
		s.SetValue(rowName(row.Number), row.Change)
	}
	data, err := state.MarshalVT()
	s.SetValue(stateName, data)
	if refusal != nil {
		state.Refusal = refusal.Error()
	}
	return state, err
}

// Advance makes a call's change to a state in memory. It returns the new rows of the access log, and why a change was refused, if one was.
func Advance(state *pb.ControlState, call *pb.ControlCall, timeMillis int64) (rows []Row, refusal error) {
	keyring, root, before := state.Keyring, Root(state.Keyring), state.Map
	// A rotation names the generation that it follows, so a number is never given to two keys.
	if r := call.Rotate; r != nil && r.From == state.Keyring.GetActive() && sameRoot(keyring, r.To) {
		state.Keyring, state.RotatedMs = r.To.CloneVT(), timeMillis
		if state.Keyring.InTurnSince = r.To.Active; r.To.Active == keyring.GetNext() {
			state.Keyring.InTurnSince = keyring.InTurnSince
		}
	}
	state.RetiredBelow = max(state.RetiredBelow, call.RetireBelow)
	if state.Map == nil {
		state.Map = call.FirstMap
		takeFirstIssuer(state)
	}
	if call.Change != nil && state.Map != nil {
		old := state.Map
		state.Map, refusal = Changed(old, withPlanFloor(old, acrossJoins(state, call.Change), timeMillis))
		dateMoves(old, state.Map, timeMillis)
		noteRootKey(old, state.Map, Root(state.Keyring))
	}
	revise(state, call, keyring, before.GetVersion())
	rows, refusedAccess := logAccess(state, call, before, root, actsOf(call, before, keyring, state), timeMillis)
	onlyTicketKeys := changeTicketKeys(state, call.TicketKeys, before, keyring, timeMillis)
	countJoinVersions(state, before, onlyTicketKeys || len(call.Issuer.GetCertified()) > 0)
	return rows, cmp.Or(refusal, refusedAccess)
}

// Changes reports whether a call needs to be in the log.
func Changes(call *pb.ControlCall) bool {
	return call.GetRotate() != nil || call.GetRewrapped() != nil || call.GetRetireBelow() != 0 || call.GetFirstMap() != nil || call.GetChange().SizeVT() > 0 ||
		len(call.GetRecord()) > 0 || len(call.GetInherited()) > 0 || call.GetIssuer() != nil || call.GetTicketKeys() != nil || call != nil && call.Confirm != nil
}

// Rotation is the call that moves on from a keyring, which is nil at first. The announced generation
// becomes the active one, except in an emergency, which skips it.
func Rotation(from *pb.Keyring, all seal.Roots, emergency bool) *pb.ControlCall {
	if emergency {
		call := rotationTo(from.GetNext()+1, from, all)
		call.Rotate.To.InTurnSince = call.Rotate.To.Active
		return call
	}
	return rotationTo(0, from, all)
}

// rotationTo is a plain rotation, unless that would not reach the least generation. A restored shard may have other keys under the lower numbers.
func rotationTo(least uint64, from *pb.Keyring, all seal.Roots) *pb.ControlCall {
	roots := rootFor(from, all.Current())
	to := &pb.Keyring{Secret: from.GetSecret(), Active: from.GetNext(), ActiveKey: from.GetNextKey()}
	if from == nil {
		to.Secret = roots.NewWrapped(0)
	}
	if least = max(least, 1); to.Active < least {
		to.Active, to.ActiveKey = least, roots.NewWrapped(proof.KeyGeneration(least))
	}
	to.Next = to.Active + 1
	to.NextKey = roots.NewWrapped(proof.KeyGeneration(to.Next))
	return &pb.ControlCall{Rotate: &pb.ControlCall_Rotate{From: from.GetActive(), To: to}}
}
