package control

import (
	"errors"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// A keyring is revised, within its generation, by a revocation, a change of the root key or a new feature level.
// The scheduler hands each revision to every shard, as it does a rotation.

// Root is the ID of the root key that a keyring is under.
func Root(k *pb.Keyring) string { return seal.RootOf(k.GetSecret()) }

// rootFor returns the root key that the generations after a keyring go under. The first keyring takes the first key.
func rootFor(from *pb.Keyring, roots seal.RootKeys) seal.RootKeys {
	if from == nil {
		return roots
	}
	return roots.Named(Root(from))
}

// FirstRootName names a value in a restored cluster's map: the ID of the root key that its first keyring goes under.
// The order of the keys in a node's file says nothing, since the first may have been given up.
const FirstRootName = "first-root"

// usableRoots returns the root keys that a rotation may use. There are none if the node lacks the right one.
func usableRoots(state *pb.ControlState, roots seal.RootKeys) seal.RootKeys {
	if id := state.Map.Value(FirstRootName); state.Keyring == nil && id != nil {
		return roots.Named(string(id))
	}
	return rootFor(state.Keyring, roots)
}

// sameRoot reports whether a rotation's keys are under the root key in use. One that was made before
// a change, or by a node that lacks the key, must not take effect.
func sameRoot(now, to *pb.Keyring) bool {
	return now == nil || Root(to) == Root(now) && seal.RootOf(to.ActiveKey) == Root(now) && seal.RootOf(to.NextKey) == Root(now)
}

// RootChange is the call that puts a keyring under another root key.
func RootChange(from *pb.Keyring, roots seal.RootKeys, id string) (*pb.ControlCall, error) {
	to := from.CloneVT()
	var errs [3]error
	to.Secret, errs[0] = roots.Rewrap(0, from.Secret, id)
	to.ActiveKey, errs[1] = roots.Rewrap(proof.KeyGeneration(from.Active), from.ActiveKey, id)
	to.NextKey, errs[2] = roots.Rewrap(proof.KeyGeneration(from.Next), from.NextKey, id)
	return &pb.ControlCall{Rewrapped: to}, errors.Join(errs[:]...)
}

// revise completes a call, which found the keyring and the map's version as they were before.
func revise(state *pb.ControlState, call *pb.ControlCall, before *pb.Keyring, version uint64) {
	k := state.Keyring
	if k == nil {
		return
	}
	k.Revision, k.RootRevision, k.Revocations = before.GetRevision(), before.GetRootRevision(), before.GetRevocations()
	if to := call.Rewrapped; to != nil && to.Active == k.Active && to.Revision == k.Revision {
		k.Revision++
		k.Secret, k.ActiveKey, k.NextKey, k.RootRevision = slices.Clone(to.Secret), slices.Clone(to.ActiveKey), slices.Clone(to.NextKey), k.Revision
	}
	now := state.Map.GetVersion()
	revokes := now != version && slices.ContainsFunc(call.Change.GetValues(), func(v *pb.Value) bool { return strings.HasPrefix(v.Name, pb.RevokedPrefix) })
	if revokes || before == nil && (len(state.Map.ValuesUnder(pb.RevokedPrefix)) > 0 || state.Map.GetAccess().GetLastRevocation() > 0) {
		k.Revision++
		k.Revocations = now
	}
	if k.Level = before.GetLevel(); state.Map.LevelInUse() > max(k.Level, pb.Level1) {
		k.Revision++
		k.Level = state.Map.LevelInUse()
	}
	state.InstalledRevision = max(state.InstalledRevision, call.InstalledRevision)
}
