package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Requests may lie in one entry or in several, in any order, and claim any place.
func TestRecordsGiveBackEachRequestWithItsOwnPlace(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	entries := make([][]byte, 2)
	for i := range entries {
		for range 64 {
			entries[i] = append(entries[i], byte(random.Uint32()))
		}
	}
	var rs records
	var want []Request
	for at := range position(3 * pageRecords) {
		from := random.IntN(32)
		r := Request{
			Data: entries[random.IntN(2)][from:][:random.IntN(8)], Checksum: random.Uint32(),
			Place: wal.Place{Segment: wal.SegmentID{Number: random.Uint64N(2)}, Offset: int64(from + random.IntN(2))},
		}
		if random.IntN(8) == 0 {
			r = Request{}
		}
		rs.add(at, 0, []byte{1}, r)
		want = append(want, r)
	}
	for chunk := range rs.chunks {
		for i, r := range chunk.list {
			got, wanted := chunk.request(i), want[r.position]
			must.Equal(t, bytes.Equal(got.Data, wanted.Data) && (got.Data == nil) == (wanted.Data == nil), true)
			must.Equal(t, got.Place, wanted.Place)
			must.Equal(t, got.Checksum, wanted.Checksum)
		}
	}
}

func TestTheRequestsOfAnEntryShareOneExtent(t *testing.T) {
	var l recordList
	entry := make([]byte, 100)
	for at := 0; at < len(entry); at += 20 {
		l.add(position(at), 0, Request{Data: entry[at : at+10], Place: wal.Place{Offset: int64(4096 + at)}})
	}
	must.Equal(t, len(l.extents), 1)
}
