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
	list    []record
	encoded []byte // These are the records as their rows hold them.
}

type record struct {
	position
	start   int // This is an offset in the page's encoded bytes.
	request Request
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
	p.list, p.encoded = append(p.list, record{at, start, request}), wal.AppendSized(binary.AppendUvarint(p.encoded, uint64(back)), body)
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
	return p.encoded[p.list[i].start:], p.list[i].request.Data
}

// chunks yields the records of each row, with that row.
func (rs *records) chunks(yield func([]record, []byte) bool) {
	for _, p := range rs.pages {
		for rest := p.list; len(rest) > 0; {
			n, end := 0, len(p.encoded)
			for n < len(rest) && rest[n].chunk() == rest[0].chunk() {
				n++
			}
			if n < len(rest) {
				end = rest[n].start
			}
			if !yield(rest[:n], p.encoded[rest[0].start:end]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// reset empties the pages, and keeps their memory.
func (rs *records) reset() {
	for i, p := range rs.pages {
		clear(p.list)
		rs.pages[i] = page{p.list[:0], p.encoded[:0]}
	}
	*rs = records{pages: rs.pages[:0]}
}

// from returns the pages that may hold a position or later ones.
func (rs *records) from(at position) *records {
	n := sort.Search(len(rs.pages), func(i int) bool { return rs.pages[i].list[0].position > at })
	return &records{pages: rs.pages[max(n-1, 0):]}
}
