package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Format numbers the log's format. A segment is a run of batches, each padded to whole blocks,
// so that no write touches a block that an earlier one made durable.
//
//	batch    checksum, length, format (4 bytes each), count, segment..., record...
//	segment  incarnation, number
//	record   kind (1 byte), size, pb.Promise, count, entry...
//	entry    index, term, type, size, data
//
// Other numbers are unsigned varints. The checksum is a CRC-32C of the batch's place and all after the
// checksum. A segment's first batch lists the older segments to replay, and carries every promise over.
const Format = pb.LogFormat

const batchHeader = 12

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Kind says how a record changes its replica's log.
type Kind byte

const (
	// Append replaces the entries from the record's first one on.
	Append Kind = iota + 1
	// Reset replaces all entries.
	Reset
	// carry repeats a promise at the start of a segment, and before the first entry of a term.
	carry
)

// Record is one write by one replica.
type Record struct {
	Kind    Kind
	Promise *pb.Promise // This is the promise as it stands after the entries.
	Entries []*raftpb.Entry
	// Places says where each entry's data lies. Write and Open fill it in.
	Places []Place
	// PreviousTerm is, in a fragment, the term of the entry before the first, or 0 if that is not known.
	PreviousTerm uint64
	// Preceding are, after a replay, earlier promises whose logs had the same entries as this one before its first.
	Preceding []*pb.Promise
	// Ends are, in a fragment, those of the writes that it is made of.
	Ends Ends
}

func (r *Record) sizeBound() int {
	size := 1 + 2*binary.MaxVarintLen64 + r.Promise.SizeVT()
	for _, e := range r.Entries {
		size += MaxEntryHeader + len(e.Data)
	}
	return size
}

type batch struct {
	older   []SegmentID
	records []*Record
}

func (b batch) sizeBound() int {
	size := batchHeader + (1+2*len(b.older))*binary.MaxVarintLen64
	for _, r := range b.records {
		size += r.sizeBound()
	}
	return wholeBlocks(size)
}

func wholeBlocks(n int) int { return (n + host.BlockSize - 1) &^ (host.BlockSize - 1) }

func checksum(at Place, data []byte) uint32 {
	place := binary.AppendUvarint(at.Segment.Append(make([]byte, 0, 32)), uint64(at.Offset))
	return crc32.Update(crc32.Checksum(place, castagnoli), castagnoli, data)
}

// encode writes the batch, for that place, into a buffer of at least sizeBound.
func (b batch) encode(buffer []byte, at Place) ([]byte, error) {
	out := binary.AppendUvarint(buffer[:batchHeader], uint64(len(b.older)))
	for _, id := range b.older {
		out = id.Append(out)
	}
	for _, r := range b.records {
		size := r.Promise.SizeVT()
		out = binary.AppendUvarint(append(out, byte(r.Kind)), uint64(size))
		if _, err := r.Promise.MarshalToSizedBufferVT(out[len(out) : len(out)+size]); err != nil {
			return nil, err
		}
		out = binary.AppendUvarint(out[:len(out)+size], uint64(len(r.Entries)))
		r.Places = make([]Place, len(r.Entries))
		for i, e := range r.Entries {
			out = AppendEntryHeader(out, e)
			r.Places[i] = at.Plus(len(out))
			out = append(out, e.Data...)
		}
	}
	binary.BigEndian.PutUint32(out[4:], uint32(len(out)))
	binary.BigEndian.PutUint32(out[8:], Format)
	binary.BigEndian.PutUint32(out, checksum(at, out[4:]))
	padded := out[:wholeBlocks(len(out))]
	clear(padded[len(out):])
	return padded, nil
}

// errNoBatch marks the end of what can be trusted in a segment: its zeros, a torn write, or damage.
var errNoBatch = errors.New("no intact batch")

// decode reads a batch whose bytes are exactly data. Its entries point into data.
func decode(data []byte, at Place) (b batch, err error) {
	if len(data) < batchHeader || checksum(at, data[4:]) != binary.BigEndian.Uint32(data) {
		return b, errNoBatch
	}
	if found := binary.BigEndian.Uint32(data[8:]); found != Format {
		return b, fmt.Errorf("the log has format %d, and this release reads format %d", found, Format)
	}
	in := NewCursor(data[batchHeader:])
	for n := in.Number(); n > 0 && in.OK(); n-- {
		b.older = append(b.older, in.Segment())
	}
	for in.More() {
		r := &Record{Kind: Kind(in.Number()), Promise: new(pb.Promise)}
		if r.Promise.UnmarshalVT(in.Sized()) != nil {
			return b, errNoBatch
		}
		for n := in.Number(); n > 0 && in.OK(); n-- {
			e := in.Entry()
			r.Entries, r.Places = append(r.Entries, e), append(r.Places, at.Plus(len(data)-len(in.Rest())-len(e.Data)))
		}
		b.records = append(b.records, r)
	}
	if !in.OK() {
		return b, errNoBatch
	}
	return b, nil
}
