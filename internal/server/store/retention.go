package store

import (
	"encoding/binary"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Retention says what may be dropped. The zero value keeps all.
type Retention struct {
	Contents time.Duration
	// Floor is at most the shard's, so no ID below it can commit, with or without its record.
	Floor   proof.ID
	Horizon uint64 // This is an index in the log.
}

const retentionName = "retention"

// longer returns the one of two contents retentions that keeps more. Zero is for ever.
func longer(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

func (r Retention) encode() []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(r.Contents)), r.Horizon), r.Floor[:]...)
}

// Retain sets the retention, as a change of the current entry. Nothing is dropped until that entry is durable.
func (s *valueSet) Retain(r Retention) {
	s.SetValue(retentionName, r.encode())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retention = r
}

// Retention returns what Retain last set.
func (s *valueSet) Retention() Retention {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.retention
}

// lockedRetention is Retention for a caller that holds the lock.
func (s *valueSet) lockedRetention() Retention { return s.retention }

func (s *valueSet) horizon() position { return firstOf(s.Retention().Horizon) }

// storedRetention is that of the last checkpoint.
func storedRetention(p *pebble.DB) (r Retention, err error) {
	row, err := get(p, namedKey(valueRow, retentionName))
	if row == nil {
		return r, err
	}
	return parseRetention(row)
}

func parseRetention(row []byte) (Retention, error) { return decodeRetention(namedValue(row)) }

func decodeRetention(data []byte) (r Retention, _ error) {
	in := wal.NewCursor(data)
	if r.Contents, r.Horizon = time.Duration(in.Number()), in.Number(); len(in.Rest()) != len(r.Floor) {
		return Retention{}, corrupt("its retention is malformed")
	}
	r.Floor = proof.ID(in.Rest())
	return r, nil
}
