package ledger

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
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

func keyName(generation proof.KeyGeneration) string { return fmt.Sprintf("key/%d", generation) }

// AuthenticKeys returns the keys in a stored value that unwrap, each without the ID of its root key, which is not authenticated.
func AuthenticKeys(roots seal.RootKeys, name string, data []byte) (keys [][]byte) {
	add := func(generation uint64, wrapped []byte) {
		if _, err := roots.Unwrap(proof.KeyGeneration(generation), wrapped); err == nil {
			keys = append(keys, wrapped[len(seal.RootOf(wrapped)):])
		}
	}
	var generation uint64
	if k := StateIn(map[string][]byte{name: data}).GetKeyring(); k != nil {
		add(0, k.Secret)
		add(k.Active, k.ActiveKey)
		add(k.Next, k.NextKey)
	} else if _, err := fmt.Sscanf(name, "key/%d", &generation); err == nil {
		add(generation, data)
	}
	return keys
}

// gapName names the value that says where a long run of skipped generations ends.
func gapName(first proof.KeyGeneration) string { return fmt.Sprintf("gap/%d", first) }

// rotate makes a later generation the active one. Its key stays for good, for reading.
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
	if generation > s.generation()+rewrapStep {
		l.store.SetValue(gapName(s.generation()+1), binary.AppendUvarint(nil, uint64(generation)))
	}
	l.recordRotation(s, generation, at)
	l.store.SetValue(keyName(generation), shard.Keyring.ActiveKey)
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

// oldKey is a retired generation's key, unwrapped for reading.
type oldKey struct {
	generation proof.KeyGeneration
	*seal.MasterKey
}

// objectKey returns an object's key in a generation that has been active on this shard.
func (l *Ledger) objectKey(object string, generation proof.KeyGeneration) (seal.ObjectKey, error) {
	if s := l.state.Load(); generation == s.generation() {
		return s.active.ObjectKey(object), nil
	}
	slot := &l.oldKeys[uint8(generation)]
	if old := slot.Load(); old != nil && old.generation == generation {
		return old.ObjectKey(object), nil
	}
	wrapped, err := l.store.Value(keyName(generation))
	if err != nil {
		return seal.ObjectKey{}, err
	}
	if wrapped == nil {
		return seal.ObjectKey{}, fmt.Errorf("%w: key generation %d is missing", store.ErrCorrupt, generation)
	}
	key, err := l.roots.Current().Unwrap(generation, wrapped)
	if err != nil {
		return seal.ObjectKey{}, err
	}
	slot.Store(&oldKey{generation, key})
	return key.ObjectKey(object), nil
}
