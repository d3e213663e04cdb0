package ledger

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Snapshot is a shard's keys and floor at one position of its log. With it a reply can be made later, in another goroutine,
// and still hand out no key that is newer than the request's own entry.
type Snapshot struct {
	Ledger    *Ledger
	state     *state
	termStart uint64
}

// Snapshot returns the shard as it stands.
func (l *Ledger) Snapshot() Snapshot { return Snapshot{l, l.state.Load(), l.termStart.Load()} }

// Generation is the active key generation.
func (s Snapshot) Generation() proof.KeyGeneration { return s.state.generation() }

// Tenure changes with each leader, once that has applied its first entry, and at no other time while it leads.
func (s Snapshot) Tenure() uint64 { return s.termStart }

// Earliest is as for the Ledger.
func (s Snapshot) Earliest() int64 { return max(s.state.floorMillis(), s.state.Retention.GetClockMs()) }

// Keys returns an object's keys, or nil before the first rotation.
func (s Snapshot) Keys(object string, now time.Time) *pb.Keys {
	shard := s.state
	if shard.Keyring == nil {
		return nil
	}
	secret, active, next := shard.secret.ObjectSecret(object), shard.active.ObjectKey(object), shard.next.ObjectKey(object)
	return &pb.Keys{
		Secret: secret[:], Active: shard.Keyring.Active, ActiveKey: active[:], Next: shard.Keyring.Next, NextKey: next[:],
		TimeMs: now.UnixMilli(), TakesCompressed: true,
	}
}
