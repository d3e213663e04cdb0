package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Encoded is a record that has not been parsed, which would take longer than finding it.
type Encoded struct {
	Kind proof.Kind
	// Position is the record's entry times MaxRecords, plus its number among that entry's records. It is the same on every replica.
	// Previous is that of the receipt before this one, or 0.
	Position, Previous uint64
	Object, Author     string
	Statement          []byte // This is its body, unless the kind is Missing.
	Missing            MissingVersions
	MissingHash        []byte // This is the hash of the last of those.
}

// eachEncoded visits the records of a row, from a position on. Their statements are parts of the row.
func eachEncoded(key, row []byte, from position, visit func(*Encoded)) error {
	var r Encoded
	for in, at := wal.NewCursor(row), positionIn(key); in.More(); at++ {
		back, body := in.Number(), in.Sized()
		if !in.OK() {
			return corrupt("a row of records is malformed")
		} else if len(body) == 0 || at < from {
			continue
		}
		if r = (Encoded{Position: uint64(at)}); back != 0 {
			r.Previous = r.Position - back
		}
		if err := r.split(body); err != nil {
			return err
		}
		visit(&r)
	}
	return nil
}

func (r *Encoded) split(body []byte) error {
	if body[0] == byte(Missing) {
		var f Found
		err := parseMissing(body, &f)
		r.Kind, r.Object, r.Missing = Missing, f.Object, MissingVersions{f.Object, f.First, f.Head.Version}
		r.MissingHash = f.Head.Hash[:]
		return err
	}
	author, statement := splitRecord(body)
	if r.Object = string(proof.ObjectInBody(statement)); r.Object == "" {
		return corrupt("a record is malformed")
	}
	r.Kind, r.Statement, r.Author = proof.Kind(statement[0]), statement, author.of(r.Object)
	return nil
}

// Scan visits the records from one position on, through about size bytes of rows, but not beyond End's result.
// It returns the position at which to go on. Visit must not use the store. It may keep a copy of its argument.
func (s *recordSet) Scan(from, end uint64, size int, visit func(*Encoded)) (next uint64, err error) {
	start, stop := position(from), position(end)
	visitRow := func(key, row []byte) error {
		if size <= 0 {
			stop = positionIn(key)
			return errStop
		}
		size -= len(key) + len(row)
		return eachEncoded(key, bytes.Clone(row), start, visit)
	}
	// Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
	recent, stored, reached := s.recentRows(start, stop, size)
	if start < stored {
		stop = min(stop, stored)
		err = s.db.lookUp(func(p *pebble.DB) error {
			return scan(p, start.chunk().key(recordsRow), stop.key(recordsRow), visitRow)
		})
		return uint64(stop), err
	}
	for _, row := range recent {
		if err := visitRow(row.Key, row.Value); err != nil {
			return 0, classify(err)
		}
	}
	return uint64(reached), nil
}

// recentRows returns where the records in Pebble end. If a range lies beyond that, it also copies about size bytes of its rows.
func (s *recordSet) recentRows(from, to position, size int) (rows []*pb.Transfer_Row, stored, reached position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stored = firstOf(s.stored.Index + 1); from < stored {
		return nil, stored, from
	}
	f := frame{room: size}
	for _, t := range slices.Backward(s.tables()) {
		for chunk, row := range t.records.from(from).chunks {
			switch at := chunk.list[0].chunk(); {
			case at >= to || f.room <= 0:
				return f.rows, stored, min(at, to)
			case at >= from.chunk():
				f.add(at.key(recordsRow), bytes.Clone(row))
			}
		}
	}
	return f.rows, stored, to
}
