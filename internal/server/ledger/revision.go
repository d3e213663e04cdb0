package ledger

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// One entry wraps so many keys afresh, below level 2 and from then on. That keeps commits from waiting for years of them.
const unpagedRewrapStep, rewrapStep = 256, 1024

func rootOf(shard *pb.ShardState) string { return seal.RootOf(shard.Keyring.Secret) }

// adopt gives a shard a later keyring. If that is under another root key, the old generations have to follow.
func (l *Ledger) adopt(shard *pb.ShardState, keyring *pb.Keyring) (err error) {
	if err := l.startLevel(shard, keyring.Level); err != nil {
		return err
	}
	old := shard.Keyring
	if shard.Level >= pb.Level2 && shard.Kept == nil {
		shard.Kept = &pb.KeptKeys{Unpaged: old.GetActive()}
	}
	if shard.Keyring = keyring.CloneVT(); old == nil {
		return nil
	}
	from, to := seal.RootOf(old.Secret), seal.RootOf(keyring.Secret)
	if from != to {
		shard.Rewrap = &pb.Rewrap{Next: 1, Roots: append(shard.Rewrap.GetRoots(), from)}
		if shard.Kept.GetLastPage() != 0 {
			shard.Rewrap.PagesAfter = pageKeyPrefix
		}
		if err := l.rewrapRecent(shard); err != nil {
			return err
		}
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
		if err := l.keepKeys(shard, s.Keyring); err != nil {
			return err
		}
	}
	return l.rewrapAndSave(shard)
}

// rewrapAndSave takes the next step of any change of root key, and saves the state.
func (l *Ledger) rewrapAndSave(shard *pb.ShardState) error {
	// A child copies the old generations' keys from any later state of its parent, so they stay as they are until it has.
	if shard.Rewrap != nil && shard.Heir == 0 {
		if err := l.rewrapSome(shard); err != nil {
			return err
		}
	}
	return l.save(shard)
}

// keepKeys gives a revised keyring the keys that the shard had. After a loss, the control group may have others under the same numbers.
func (l *Ledger) keepKeys(shard *pb.ShardState, old *pb.Keyring) (err error) {
	if shard.Level < pb.Level2 || old == nil {
		return nil
	}
	k, roots := shard.Keyring, l.roots.Current()
	if k.ActiveKey, err = roots.Rewrap(proof.KeyGeneration(old.Active), old.ActiveKey, rootOf(shard)); err == nil {
		k.Next = old.Next
		k.NextKey, err = roots.Rewrap(proof.KeyGeneration(old.Next), old.NextKey, rootOf(shard))
	}
	return err
}

// rewrapSome puts the next stored keys under the root key of a state that is about to be saved.
func (l *Ledger) rewrapSome(shard *pb.ShardState) (err error) {
	r, steps := shard.Rewrap, rewrapStep
	if shard.Kept == nil {
		steps = unpagedRewrapStep
	}
	if r.PagesAfter != "" {
		r.PagesAfter, err = l.rewrapPages(r.PagesAfter, rootOf(shard))
	}
	for ; err == nil && steps > 0 && r.Next <= lastUnpaged(shard); steps-- {
		r.Next, err = l.rewrapUnpaged(r.Next, rootOf(shard))
	}
	if r.PagesAfter == "" && r.Next > lastUnpaged(shard) {
		shard.Rewrap = nil
	}
	return err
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
