package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// holesPrefix starts the names of the values that list a salvage's holes, as pairs of positions. The epoch that began with them follows.
const holesPrefix = "holes/"

// MarkSalvaged edits a frame of a copy that has holes or inexact heads, as it starts a new epoch at an entry.
// The store then knows its holes, and is not complete until it has restated its objects.
func MarkSalvaged(frame *pb.Transfer, at Point, epoch uint32, holes Holes) {
	restated := string(namedKey(valueRow, restatedName))
	frame.Rows = slices.DeleteFunc(frame.Rows, func(row *pb.Transfer_Row) bool { return string(row.Key) == restated })
	if !frame.End || len(holes) == 0 {
		return
	}
	frame.Rows = append(frame.Rows, ValueRow(at, fmt.Sprint(holesPrefix, epoch), appendHoles(nil, holes)))
}

func appendHoles(b []byte, holes Holes) []byte {
	for _, hole := range holes {
		b = binary.AppendUvarint(binary.AppendUvarint(b, hole.From), hole.To)
	}
	return b
}

// Holes returns those of every salvage in the store's past. Their values come only with a copy, so they are all in Pebble.
func (s *valueSet) Holes() (holes Holes, err error) {
	err = s.db.lookUp(func(p *pebble.DB) error {
		return scan(p, namedKey(valueRow, holesPrefix), namedKey(valueRow, holesPrefix+"\xff"), func(_, row []byte) error {
			holes = append(holes, parseHoles(row)...)
			return nil
		})
	})
	return holes, err
}

func parseHoles(row []byte) Holes { return readHoles(wal.NewCursor(namedValue(row))) }

func readHoles(in *wal.Cursor) (holes Holes) {
	for in.More() {
		holes = append(holes, &pb.Hole{From: in.Number(), To: in.Number()})
	}
	return holes
}
