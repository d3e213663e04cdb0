package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// SegmentID names a file of the log. No name is used twice, since no incarnation is.
type SegmentID struct{ Incarnation, Number uint64 }

const segmentName = "%016x-%08x.log"

func (id SegmentID) String() string { return fmt.Sprintf(segmentName, id.Incarnation, id.Number) }

// ParseSegmentID reads the name of a segment.
func ParseSegmentID(name string) (id SegmentID, ok bool) {
	_, err := fmt.Sscanf(name, segmentName, &id.Incarnation, &id.Number)
	return id, err == nil && id.String() == name
}

// Append writes the ID as two varints.
func (id SegmentID) Append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, id.Incarnation), id.Number)
}

// Compare orders segments, oldest first.
func (id SegmentID) Compare(other SegmentID) int {
	return cmp.Or(cmp.Compare(id.Incarnation, other.Incarnation), cmp.Compare(id.Number, other.Number))
}

// Place is a position in this node's log.
type Place struct {
	Segment SegmentID
	Offset  int64
}

// Plus is the place n bytes further on.
func (p Place) Plus(n int) Place { return Place{p.Segment, p.Offset + int64(n)} }

// readSegment passes on a segment's intact batches, while visit returns true, and says which follow damage.
// It also makes them durable: the process that wrote the last one may have died before it did.
func (l *Log) readSegment(id SegmentID, visit func(b batch, afterGap bool) bool) error {
	f, err := l.dir.Open(id.String())
	if host.Damaged(err) { // The inode is damaged, so no batch is intact.
		l.ioErrors.Add(1)
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	for at, afterGap, more := (Place{Segment: id}), false, true; more && err == nil && at.Offset < size; {
		b, length, failure := readBatch(f, size, at)
		switch {
		case failure == nil:
			more = visit(b, afterGap)
			at, afterGap = at.Plus(wholeBlocks(length)), false
		case errors.Is(failure, errNoBatch), host.Damaged(failure):
			if host.Damaged(failure) {
				l.ioErrors.Add(1)
			}
			at, err = l.skipDamage(f, size, at)
			afterGap = true
		default:
			err = failure
		}
	}
	if err != nil {
		return fmt.Errorf("%s/%s: %w", l.dir, id, err)
	}
	return f.Sync()
}

// skipDamage returns the next place after a damaged batch at which another may start, or the end of the file.
// The batch's length may be what is damaged, so it tries every block. A checksum covers its batch's place.
func (l *Log) skipDamage(f io.ReaderAt, size int64, at Place) (Place, error) {
	window := make([]byte, min(size, 256*host.BlockSize))
	for at = at.Plus(host.BlockSize); at.Offset < size; {
		n, err := f.ReadAt(window, at.Offset)
		if host.Damaged(err) {
			l.ioErrors.Add(1)
		} else if err != nil && !errors.Is(err, io.EOF) {
			return at, err
		}
		for block := 0; block+batchHeader <= n; block += host.BlockSize {
			if binary.BigEndian.Uint32(window[block+8:]) == Format {
				return at.Plus(block), nil
			}
		}
		if n < len(window) && len(window) > host.BlockSize { // The bad sector may be anywhere in what was not read.
			window = window[:host.BlockSize]
			continue
		}
		at = at.Plus(wholeBlocks(len(window)))
	}
	return at, nil
}

func readBatch(f io.ReaderAt, size int64, at Place) (batch, int, error) {
	var header [batchHeader]byte
	if at.Offset+batchHeader > size {
		return batch{}, 0, errNoBatch
	}
	if _, err := f.ReadAt(header[:], at.Offset); err != nil {
		return batch{}, 0, err
	}
	length := int64(binary.BigEndian.Uint32(header[4:]))
	if length < batchHeader || at.Offset+length > size {
		return batch{}, 0, errNoBatch
	}
	data := make([]byte, length)
	if _, err := f.ReadAt(data, at.Offset); err != nil {
		return batch{}, 0, err
	}
	b, err := decode(data, at)
	return b, len(data), err
}
