package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The applied row names the last entry that the store holds, and ends with a summary of the values at that entry. It shares
// no file with them, so a store that has lost its values can still lend its records.
//
// An earlier release ignores the summary, and rewrites the row without it.

// summary says which records a store may have dropped. It also vouches that every value has its second row (values.go).
type summary struct {
	present  bool
	horizon  uint64 // This is the history retention's.
	lastKept uint64 // The hashes above this one have been given up in splits.
}

// summaryFollows is the number that starts a summary.
const summaryFollows = 2

// emptySummary is that of a store without values.
var emptySummary = summary{present: true, lastKept: math.MaxUint64}

// with returns the summary once a value's row has been written.
func (m summary) with(key, row []byte) summary {
	if name := string(key[1:]); name == retentionName {
		r, _ := parseRetention(row) // A store with a malformed one does not open.
		m.horizon = r.Horizon
	} else {
		m.lastKept = min(m.lastKept, lastKeptBy(name, namedValue(row), nil))
	}
	return m
}

func setApplied(b *pebble.Batch, entry Point, m summary) {
	row := binary.AppendUvarint(binary.AppendUvarint([]byte{Format}, entry.Index), entry.Term)
	if m.present {
		row = binary.AppendUvarint(binary.AppendUvarint(append(row, summaryFollows), m.horizon), m.lastKept)
	}
	_ = b.Set([]byte{appliedRow}, row, nil)
}

func readApplied(r pebble.Reader) (Point, error) {
	value, err := get(r, []byte{appliedRow})
	if value == nil {
		return Point{}, err
	}
	in := wal.NewCursor(value)
	if found := in.Number(); found != Format {
		return Point{}, fmt.Errorf("%w: the state store has format %d, and this release reads format %d", errFormat, found, Format)
	}
	return Point{in.Number(), in.Number()}, nil
}

func readSummary(r pebble.Reader) summary {
	row, _ := get(r, []byte{appliedRow}) // A row that can't be read vouches for nothing.
	in := wal.NewCursor(row)
	in.Number() // These are the format, the index and the term.
	in.Number()
	in.Number()
	return summary{in.Number() == summaryFollows, in.Number(), in.Number()}
}

// Kept says which records the snapshot is sure to have, or is nil if it can't say.
func (s *Snapshot) Kept() *pb.Kept { return s.summary.kept() }

func (m summary) kept() *pb.Kept {
	if !m.present {
		return nil
	}
	return &pb.Kept{Horizon: m.horizon, Last: m.lastKept}
}
