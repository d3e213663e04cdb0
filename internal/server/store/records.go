package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// pageRecords is the most in one page. Moving one list of them all, to let it grow, would hold up the shard for tens of milliseconds.
const pageRecords = 1024

// records are a memtable's, in log order.
type records struct {
	pages       []page // No page is empty. Those past the slice's length are kept for reuse.
	count, size int
}

// page holds whole rows.
type page struct {
	recordList
	encoded []byte // These are the records as their rows hold them.
}

// recordList is some records with their requests. A busy node holds half a million records, so they have no pointers
// for the garbage collector to follow. The requests of one entry share an extent instead.
type recordList struct {
	list    []record
	extents []extent
}

type record struct {
	position
	start uint32 // This is an offset in the page's encoded bytes.
	// Its request is these bytes of an extent. Extents are numbered from 1, and 0 means that it has no request.
	extent, offset, size uint32
	checksum             uint32
}

// extent is memory that holds requests, as they lie in the log.
type extent struct {
	data  []byte
	place wal.Place
}

// holds returns a request's offset, if the extent has it both in memory and in the log.
func (s *extent) holds(r Request) (offset int64, ok bool) {
	offset = r.Place.Offset - s.place.Offset
	inside := len(r.Data) > 0 && offset >= 0 && offset+int64(len(r.Data)) <= int64(len(s.data))
	return offset, inside && r.Place.Segment == s.place.Segment && &s.data[offset] == &r.Data[0]
}

func (l *recordList) add(at position, start int, request Request) {
	r := record{position: at, start: uint32(start), size: uint32(len(request.Data)), checksum: request.Checksum}
	if request.Data != nil {
		offset, shared := int64(0), false
		if len(l.extents) > 0 {
			offset, shared = l.extents[len(l.extents)-1].holds(request)
		}
		if !shared {
			offset, l.extents = 0, append(l.extents, extent{request.Data[:cap(request.Data)], request.Place})
		}
		r.extent, r.offset = uint32(len(l.extents)), uint32(offset)
	}
	l.list = append(l.list, r)
}

// request returns that of a record, by the record's number in the list. Its data is nil if there is none.
func (l *recordList) request(i int) Request {
	r := &l.list[i]
	if r.extent == 0 {
		return Request{}
	}
	s, end := &l.extents[r.extent-1], r.offset+r.size
	return Request{Data: s.data[r.offset:end:end], Place: s.place.Plus(int(r.offset)), Checksum: r.checksum}
}

func (rs *records) add(at, back position, body []byte, request Request) {
	n := len(rs.pages)
	if n == 0 || at == at.chunk() && len(rs.pages[n-1].list) > pageRecords-chunkRecords {
		rs.pages = slices.Grow(rs.pages, 1)[:n+1]
		if p := &rs.pages[n]; n > 0 && p.list == nil { // A quiet shard's only page stays small.
			p.list, p.encoded = make([]record, 0, pageRecords), make([]byte, 0, len(rs.pages[n-1].encoded)*9/8)
		}
	}
	p := &rs.pages[len(rs.pages)-1]
	start := len(p.encoded)
	p.add(at, start, request)
	p.encoded = wal.AppendSized(binary.AppendUvarint(p.encoded, uint64(back)), body)
	rs.count, rs.size = rs.count+1, rs.size+len(p.encoded)-start
}

// find returns the bytes from a record on, and its request. The bytes are nil if it is not here.
func (rs *records) find(at position) (encoded, request []byte) {
	n := sort.Search(len(rs.pages), func(i int) bool { return rs.pages[i].list[0].position > at })
	if n == 0 {
		return nil, nil
	}
	p := &rs.pages[n-1]
	i, ok := slices.BinarySearchFunc(p.list, at, func(r record, at position) int { return cmp.Compare(r.position, at) })
	if !ok {
		return nil, nil
	}
	return p.encoded[p.list[i].start:], p.request(i).Data
}

// chunks yields the records of each row, with that row.
func (rs *records) chunks(yield func(recordList, []byte) bool) {
	for _, p := range rs.pages {
		for rest := p.list; len(rest) > 0; {
			n, end := 0, len(p.encoded)
			for n < len(rest) && rest[n].chunk() == rest[0].chunk() {
				n++
			}
			if n < len(rest) {
				end = int(rest[n].start)
			}
			if !yield(recordList{rest[:n], p.extents}, p.encoded[rest[0].start:end]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// reset empties the pages, and keeps their memory.
func (rs *records) reset() {
	for i, p := range rs.pages {
		clear(p.extents)
		rs.pages[i] = page{recordList{p.list[:0], p.extents[:0]}, p.encoded[:0]}
	}
	*rs = records{pages: rs.pages[:0]}
}

// from returns the pages that may hold a position or later ones.
func (rs *records) from(at position) *records {
	n := sort.Search(len(rs.pages), func(i int) bool { return rs.pages[i].list[0].position > at })
	return &records{pages: rs.pages[max(n-1, 0):]}
}
