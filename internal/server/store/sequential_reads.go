package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A look-up in Pebble opens a table of every level anew, while an iterator stays in the tables and blocks that it has loaded.
// So many rows that lie near each other, such as those of one history, are read through one iterator.

// nearbyRows finds rows of one kind by their positions. It sees those that were in Pebble at its first use.
type nearbyRows struct {
	db   pebble.Reader
	kind byte
	rows *pebble.Iterator
	// These are the last key that was asked for, and its row or nil.
	key, row           []byte
	emptyFrom, emptyTo position // A seek has found no row in this range.
	far                bool     // Stepping has failed to reach a row, so it is not tried again.
}

// get returns a row, or nil. It is valid until the next call for another position.
func (n *nearbyRows) get(at position) (_ []byte, err error) {
	if len(n.key) > 0 && positionIn(n.key) == at {
		return n.row, nil
	}
	first := n.key == nil
	if n.key, n.row = at.appendTo(append(n.key[:0], n.kind)), nil; !first {
		err = n.seek()
	}
	// One row alone is not worth an iterator. An iterator also reads beyond the row, and may meet damage that a look-up does not.
	if first || err != nil {
		n.row, err = get(n.db, n.key)
	}
	if err != nil {
		n.key = nil
	}
	return n.row, err
}

func (n *nearbyRows) seek() (err error) {
	at := positionIn(n.key)
	if n.emptyFrom <= at && at < n.emptyTo {
		return nil
	}
	if n.rows == nil {
		if n.rows, err = n.db.NewIter(&pebble.IterOptions{LowerBound: []byte{n.kind}, UpperBound: []byte{n.kind + 1}}); err != nil {
			return err
		}
	}
	if n.step() || n.rows.SeekGE(n.key) && bytes.Equal(n.rows.Key(), n.key) {
		n.row, err = n.rows.ValueAndErr()
	} else if n.rows.Error() == nil {
		if n.emptyFrom, n.emptyTo = at, math.MaxUint64; n.rows.Valid() {
			n.emptyTo = positionIn(n.rows.Key())
		}
	}
	return cmp.Or(err, n.rows.Error())
}

// maxSteps is about as many steps of an iterator as one seek costs.
const maxSteps = 16

// step reports whether the iterator has reached the key by way of the rows in between.
func (n *nearbyRows) step() bool {
	if n.far || !n.rows.Valid() {
		return false
	}
	from, to, move := positionIn(n.rows.Key()), positionIn(n.key), n.rows.Next
	if to < from {
		move = n.rows.Prev
	}
	if max(from, to).index()-min(from, to).index() > maxSteps {
		return false
	}
	for range maxSteps {
		if at := positionIn(n.rows.Key()); at == to || (at < to) != (from < to) || !move() {
			return at == to
		}
	}
	n.far = true
	return false
}

func (n *nearbyRows) close() {
	if n.rows != nil {
		_ = n.rows.Close() // A read has reported any error.
	}
}

// ErrEnough ends Requests early, and without an error.
var ErrEnough = errors.New("no more requests are wanted")

// Requests is Request for each receipt among some records, in their order. Visit gets the record's number, and must not use the store.
func (s *recordSet) Requests(records []*pb.RecordPage_Record, visit func(i int, request []byte, err error) error) error {
	found := make([]Found, len(records))
	for i, r := range records {
		found[i].Kind, found[i].position = proof.Kind(r.Statement[0]), position(r.Position)
	}
	return s.requests(found, func(i int, request []byte, err error) error {
		if request == nil && err == nil {
			err = s.splitOff.check(string(proof.ObjectInBody(records[i].Statement)))
		}
		return visit(i, request, err)
	})
}

func (s *recordSet) requests(records []Found, visit func(i int, request []byte, err error) error) error {
	s.findRecentRequests(records)
	var result error
	err := s.db.use(func(db *pebble.DB) error {
		p := db.NewSnapshot() // An evacuation may be moving requests from one kind of row to the other.
		defer p.Close()
		r := requestReader{log: s.log, pointers: nearbyRows{db: p, kind: pointersRow}, contents: nearbyRows{db: p, kind: contentsRow}}
		defer r.pointers.close()
		defer r.contents.close()
		for i := 0; i < len(records) && result == nil; i++ {
			if records[i].Kind == proof.Receipt {
				request, err := r.read(records[i:])
				result = visit(i, request, classify(err))
			}
		}
		return nil
	})
	if errors.Is(result, ErrEnough) {
		return err
	}
	return cmp.Or(err, result)
}

// LoadRequests reads about size bytes of some receipts' requests together, so that Request needs no disk for them. It leaves any error to Request.
func (s *recordSet) LoadRequests(receipts []Found, size int) {
	_ = s.requests(receipts, func(i int, request []byte, err error) error {
		receipts[i].request, receipts[i].dropped = request, request == nil && err == nil && s.splitOff.check(receipts[i].Object) == nil
		if size -= len(request); size <= 0 {
			return ErrEnough
		}
		return err
	})
}

// findRecentRequests gives records their requests, if those are still in memory. The others are in Pebble from then on.
func (s *recordSet) findRecentRequests(records []Found) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tables() {
		for i := range records {
			if r := &records[i]; r.request == nil && r.position.index() > t.after {
				_, r.request = t.records.find(r.position)
			}
		}
	}
}

// requestReader takes the requests of one chunk from the log with one read, as far as they fit in readAhead bytes.
type requestReader struct {
	log                logReader
	pointers, contents nearbyRows
	chunk              position
	ahead              [chunkRecords][]byte // These have been read of that chunk.
}

const readAhead = 256 << 10

// read returns the request of the first of some records, which is a receipt.
func (r *requestReader) read(records []Found) ([]byte, error) {
	at := records[0].position
	if records[0].request != nil {
		return records[0].request, nil
	}
	if at.chunk() != r.chunk || r.ahead[at%chunkRecords] == nil {
		if err := r.readLog(records); err != nil {
			return nil, err
		}
	}
	if request := r.ahead[at%chunkRecords]; request != nil {
		return request, nil
	}
	row, err := r.contents.get(at)
	if isPlaceholder(row) {
		return nil, lostAt(at)
	}
	return bytes.Clone(row), err
}

// readLog fails only if it can't read the first record's request.
func (r *requestReader) readLog(records []Found) error {
	at := records[0].position
	r.chunk = at.chunk()
	clear(r.ahead[:])
	row, err := r.pointers.get(r.chunk)
	if row == nil {
		return err
	}
	ps, err := parsePointers(r.chunk, row)
	first := slices.IndexFunc(ps.list, func(p pointer) bool { return p.position == at })
	if err != nil || first < 0 {
		return err
	}
	var wanted Positions
	for i := 0; i < len(records) && records[i].position.chunk() == r.chunk; i++ {
		wanted |= bitOf(records[i].position)
	}
	limit := ps.list[first].offset + max(ps.list[first].size, readAhead)
	ps.list = slices.DeleteFunc(ps.list, func(p pointer) bool { return wanted&bitOf(p.position) == 0 || p.offset+p.size > limit })
	keep := func(at position, request []byte) { r.ahead[at%chunkRecords] = request }
	if err = ps.read(r.log, everything, keep); err != nil && len(ps.list) > 1 {
		err = ps.read(r.log, func(p position) bool { return p == at }, keep)
	}
	return err
}
