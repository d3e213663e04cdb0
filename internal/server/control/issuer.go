package control

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Any node judges joins by its own copy of the access log, and says how far that went. The group checks each of them against
// the changes since, and against those before it in the call. So the log has only joins that count, and the group needs no index of names.
// A node learns the outcome from the log, and judges again whatever was left out.

// maxUnseen bounds the changes that a call is checked against. If its node has missed more, all its keys are left out.
const maxUnseen = 64

// Screen returns a call without the keys or the prefixes that can't be recorded as their node has judged them. Advance needs a call that has been through it.
// Rows returns an encoded change, or nil if the group lacks it.
func Screen(state *pb.ControlState, call *pb.ControlCall, rows func(number uint64) ([]byte, error)) (*pb.ControlCall, error) {
	if call != nil && call.JudgedAt != nil {
		return screenJudged(state, call, rows)
	}
	asked := call.GetIssuer()
	if len(asked.GetCertified()) == 0 {
		return call, nil
	}
	kept := &pb.IssuerChange{Key: asked.Key, Replaces: asked.Replaces}
	screened := &pb.ControlCall{Author: call.Author, Issuer: kept}
	unseen, err := changesSince(asked.Seen, state.Map.GetAccess().GetNumber(), rows)
	if unseen == nil || len(asked.UsesLeft) != len(asked.Certified) {
		return screened, err
	}
	for i, c := range asked.Certified {
		if len(c.Terms.GetNames()) != 1 || len(c.Keys) != 1 || len(c.Keys[0]) != len(pki.ClientKey{}) {
			continue
		}
		if c.Joins && (unseen.Used(c.Token) >= asked.UsesLeft[i] || unseen.CheckVacant(c.Terms.Names[0], c.Terms) != nil) {
			continue
		}
		rotated := state.Map.LevelInUse() >= pb.Level5 && unseen.HasFormerClients()
		if register.Replaced(c) != nil && (unseen.LatestMillis() > c.ReplacesUntilMs || rotated) {
			continue
		}
		unseen.Apply(&pb.AccessChange{Certified: []*pb.Certified{c}})
		kept.Certified = append(kept.Certified, c)
	}
	kept.Certified = register.Merge(kept.Certified)
	return screened, nil
}

// changesSince folds the changes after one number, up to another. It returns nil if they are too many, or any has ended something.
func changesSince(seen, last uint64, rows func(number uint64) ([]byte, error)) (*register.Table, error) {
	changes, whole, err := readChanges(seen, last, rows)
	unseen := register.NewTable()
	for _, change := range changes {
		if register.Revokes(change) || len(change.RevokedTokens) > 0 {
			return nil, nil
		}
		unseen.Apply(change)
	}
	if !whole {
		return nil, err
	}
	return unseen, nil
}

// readChanges returns the changes after one number, up to another. They are not whole if they are too many, or one can't be read.
func readChanges(seen, last uint64, rows func(number uint64) ([]byte, error)) (changes []*pb.AccessChange, whole bool, _ error) {
	if seen > last || last-seen > maxUnseen {
		return nil, false, nil
	}
	for number := seen + 1; number <= last; number++ {
		encoded, err := rows(number)
		if encoded == nil {
			return changes, false, err
		}
		change := new(pb.AccessChange)
		if change.UnmarshalVT(encoded) != nil {
			return changes, false, fmt.Errorf("%w: change %d of the access log is malformed", store.ErrCorrupt, number)
		}
		changes = append(changes, change)
	}
	return changes, true, nil
}

// FirstIssuerName names a value in a restored cluster's first map: the key that the restore has made for the online issuer.
const FirstIssuerName = "first-issuer"

// FirstIssuerValue returns that value.
func FirstIssuerValue(key *pb.IssuerKey) *pb.Value {
	data, _ := key.MarshalVT() // It has no field that can fail.
	return &pb.Value{Name: FirstIssuerName, Data: data}
}

// takeFirstIssuer moves that key out of the first map, since every backup copies the map.
func takeFirstIssuer(state *pb.ControlState) {
	if key := new(pb.IssuerKey); key.UnmarshalVT(state.Map.Value(FirstIssuerName)) == nil && key.Public != nil {
		state.Issuer, state.Map = key, state.Map.CloneVT()
		state.Map.Values = slices.DeleteFunc(state.Map.Values, func(v *pb.Value) bool { return v.Name == FirstIssuerName })
	}
}

// changeIssuer adds to a change the keys that a call records, with the end of those that they replace, and gives the state the call's new key for the issuer.
// A key that is under an earlier root key is dropped, since that may have leaked. The admin's call then has another made.
// If that is interrupted, the next node that needs one makes it.
func changeIssuer(state *pb.ControlState, call *pb.IssuerChange, change *pb.AccessChange) {
	root := Root(state.Keyring)
	if state.Keyring != nil && seal.RootOf(state.Issuer.GetWrapped()) != root {
		state.Issuer = nil
	}
	if key := call.GetKey(); key != nil && seal.RootOf(key.Wrapped) == root && (state.Issuer == nil || bytes.Equal(state.Issuer.Public, call.Replaces)) {
		state.Issuer, change.Issuer = key.CloneVT(), key.Public
	}
	change.Certified = call.GetCertified()
	for _, c := range change.Certified {
		if revocation := register.Replaced(c); revocation != nil {
			change.Revocations = append(change.Revocations, revocation)
		}
	}
}
