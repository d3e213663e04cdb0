package ledger

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func (s *state) generation() proof.KeyGeneration { return proof.KeyGeneration(s.Keyring.GetActive()) }

// Generation is the shard's one active key generation, or 0 before the first.
func (l *Ledger) Generation() proof.KeyGeneration { return l.state.Load().generation() }

// use makes a state the current one. A replica that can't unwrap its keys halts here.
func (l *Ledger) use(shard *pb.ShardState) (err error) {
	s := &state{ShardState: shard}
	if k := shard.Keyring; k != nil {
		if s.secret, err = l.roots.Current().Unwrap(0, k.Secret); err != nil {
			return err
		}
		if s.active, err = l.roots.Current().Unwrap(proof.KeyGeneration(k.Active), k.ActiveKey); err != nil {
			return err
		}
		if s.next, err = l.roots.Current().Unwrap(proof.KeyGeneration(k.Next), k.NextKey); err != nil {
			return err
		}
	}
	l.store.CountLive(s.First, s.Last)
	l.state.Store(s)
	return nil
}

// rotate makes a later generation the active one.
func (l *Ledger) rotate(s *state, keyring *pb.Keyring, at Position) error {
	keyring, err := l.stepToward(s, keyring)
	if err != nil {
		return err
	}
	generation := proof.KeyGeneration(keyring.Active)
	if generation <= s.generation() {
		return l.revise(s, keyring)
	}
	shard := s.CloneVT()
	if err := l.adopt(shard, keyring); err != nil {
		return err
	}
	point := &pb.RotationPoint{Shard: l.shard, Epoch: s.Epoch, Index: at.Index, TimeMs: at.TimeMillis}
	if shard.Kept == nil {
		l.rotateUnpaged(s.Keyring.GetActive(), shard.Keyring, point)
	} else if err := l.retire(shard, s.Keyring, point); err != nil {
		return err
	}
	if shard.Level >= pb.Level3 {
		return l.rewrapAndSave(shard)
	}
	return l.save(shard)
}

// stepToward returns the keyring to take in place of a later one. A shard that has missed rotations goes by way of
// the generation that it has announced, so that requests in flight aren't closed. It doesn't if an emergency has skipped any.
func (l *Ledger) stepToward(s *state, later *pb.Keyring) (step *pb.Keyring, err error) {
	now := s.Keyring
	inTurn := later.InTurnSince != 0 && later.InTurnSince <= now.GetActive()
	if !inTurn || later.Active <= now.Next || s.Held {
		return later, nil
	}
	step = later.CloneVT()
	step.Active, step.Next, step.NextKey = now.Next, later.Active, later.ActiveKey
	step.ActiveKey, err = l.roots.Current().Rewrap(proof.KeyGeneration(now.Next), now.NextKey, seal.RootOf(later.Secret))
	return step, err
}

// Keys returns an object's keys, or nil before the first rotation.
func (l *Ledger) Keys(object string, now time.Time) *pb.Keys { return l.Snapshot().Keys(object, now) }
