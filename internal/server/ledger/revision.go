package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// rewrapStep is the number of generations whose keys one entry wraps afresh. It keeps commits from waiting for years of them.
const rewrapStep = 256

// adopt gives a shard a later keyring. If that is under another root key, the old generations have to follow.
func (l *Ledger) adopt(shard *pb.ShardState, keyring *pb.Keyring) (err error) {
	if err := l.startLevel(shard, keyring.Level); err != nil {
		return err
	}
	old := shard.Keyring
	if shard.Keyring = keyring.CloneVT(); old == nil {
		return nil
	}
	from, to := seal.RootOf(old.Secret), seal.RootOf(keyring.Secret)
	if from != to {
		shard.Rewrap = &pb.Rewrap{Next: 1, Roots: append(shard.Rewrap.GetRoots(), from)}
	}
	shard.Keyring.Secret, err = l.roots.Current().Rewrap(0, old.Secret, to) // The secret stays the same, whatever the request holds.
	return err
}

// revise takes a later revision of the active generation's keyring, and goes on with any rewrapping.
func (l *Ledger) revise(s *state, keyring *pb.Keyring) error {
	revised := keyring.Active == s.Keyring.GetActive() && keyring.Revision > s.Keyring.GetRevision()
	if !revised && s.Rewrap == nil {
		return nil
	}
	shard := s.CloneVT()
	if revised {
		if err := l.adopt(shard, keyring); err != nil {
			return err
		}
	}
	// A child copies the old generations' keys from any later state of its parent, so they stay as they are until it has.
	for step := 0; shard.Rewrap != nil && shard.Heir == 0 && step < rewrapStep; step++ {
		next, err := l.rewrap(proof.KeyGeneration(shard.Rewrap.Next), seal.RootOf(shard.Keyring.Secret))
		if err != nil {
			return err
		}
		if shard.Rewrap.Next = next; shard.Rewrap.Next > shard.Keyring.Active {
			shard.Rewrap = nil
		}
	}
	return l.save(shard)
}

// rewrap returns the next generation to look at.
func (l *Ledger) rewrap(generation proof.KeyGeneration, root string) (next uint64, err error) {
	next = uint64(generation) + 1
	wrapped, err := l.store.Value(keyName(generation))
	if err != nil {
		return 0, err
	}
	if wrapped == nil { // That generation was never active here.
		gap, err := l.store.Value(gapName(generation))
		end, _ := binary.Uvarint(gap)
		return max(next, end), err
	}
	if wrapped, err = l.roots.Current().Rewrap(generation, wrapped, root); err == nil {
		l.store.SetValue(keyName(generation), wrapped)
	}
	return next, err
}

// Installed returns the keyring once the shard has done all that it asks for, and nil until then.
func (l *Ledger) Installed() *pb.Keyring {
	if s := l.state.Load(); s.Rewrap == nil {
		return s.Keyring
	}
	return nil
}

// Roots returns the IDs of the root keys that the shard's keys are under.
func (l *Ledger) Roots() []string {
	if s := l.state.Load(); s.Keyring != nil {
		return append(slices.Clone(s.Rewrap.GetRoots()), seal.RootOf(s.Keyring.Secret))
	}
	return nil
}

// Revocations is the version of the map that clients must have been checked against.
func (l *Ledger) Revocations() uint64 { return l.state.Load().Keyring.GetRevocations() }
