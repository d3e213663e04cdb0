package store

import (
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A store may have missed a retention that its peers have followed, and that has been lengthened since. If its copy of
// such contents is damaged, no peer can mend it. They are then gone because of the retention, and the store must say that.

// Positions has a bit for each position of a chunk.
type Positions uint32

func bitOf(at position) Positions { return 1 << (at % chunkRecords) }

// positionSet holds positions by their chunks.
type positionSet map[position]Positions

func (s positionSet) add(at position)      { s[at.chunk()] |= bitOf(at) }
func (s positionSet) remove(at position)   { s[at.chunk()] &^= bitOf(at) }
func (s positionSet) has(at position) bool { return s[at.chunk()]&bitOf(at) != 0 }

func (s positionSet) inOrder(yield func(position) bool) {
	for _, chunk := range slices.Sorted(maps.Keys(s)) {
		for left := s[chunk]; left != 0; left &= left - 1 {
			if !yield(chunk + position(bits.TrailingZeros32(uint32(left)))) {
				return
			}
		}
	}
}

// Dropped returns the positions of a chunk that a sweep has passed, and that have neither contents nor a trace of damaged ones.
func (m *mender) Dropped(chunk Chunk) (dropped Positions, err error) {
	first := position(chunk).chunk()
	err = m.db.use(func(p *pebble.DB) error {
		swept, err := getPosition(p, sweptRow)
		if err != nil || swept <= first { // A sweep ends between chunks.
			return err
		}
		c, err := m.contentsOf(p, first)
		if err != nil {
			return err
		}
		dropped = math.MaxUint32
		for _, row := range c.intact.rows {
			dropped &^= bitOf(positionIn(row.Key))
		}
		for _, bad := range c.damaged {
			dropped &^= bitOf(bad.position)
		}
		return nil
	})
	return dropped, err
}

// sweptAway reports whether the version at a position is known to have been replaced before the position that a sweep has reached.
// The store must not be in use by the caller.
func (s *recordSet) sweptAway(at, swept position) bool {
	if at >= swept {
		return false
	}
	receipt, err := s.read(at)
	if err != nil || receipt.Kind != proof.Receipt {
		return false
	}
	next, err := s.ByVersion(receipt.Object, receipt.Head.Version+1)
	return err == nil && next.isLink() && next.position < swept
}

// Forget drops those of a chunk's damaged contents that a peer has Dropped, or that the store's own sweep would have, and counts the rest.
// It never drops a head's, since the peer may be ahead. It need not be durable: damage that a crash brings back is found again.
func (m *mender) Forget(chunk Chunk, dropped Positions) (left int, err error) {
	first := position(chunk)
	var swept position
	if err := m.db.use(func(p *pebble.DB) (err error) {
		swept, err = getPosition(p, sweptRow)
		return err
	}); err != nil {
		return 0, err
	}
	for at := first; at < first+chunkRecords; at++ {
		if m.records.sweptAway(at, swept) { // A source of an earlier release sends placeholders for some of these.
			dropped |= bitOf(at)
		}
	}
	m.db.dropMu.Lock()
	defer m.db.dropMu.Unlock()
	err = m.db.use(func(p *pebble.DB) error {
		c, err := m.contentsOf(p, first)
		if err != nil {
			return err
		}
		if dropped == 0 {
			left = len(c.damaged)
			return nil
		}
		replaced, err := replacedIn(p, first)
		if err != nil {
			return err
		}
		b := p.NewBatch()
		defer b.Close()
		pointed := len(c.list)
		for _, bad := range c.damaged {
			if dropped&replaced&bitOf(bad.position) == 0 {
				left++
				continue
			}
			c.list = slices.DeleteFunc(c.list, func(p pointer) bool { return p.position == bad.position })
			_ = b.Delete(bad.key(contentsRow), nil)
		}
		if len(c.list) < pointed {
			_ = b.Set(first.key(pointersRow), c.appendTo(nil), nil)
		}
		return b.Commit(pebble.NoSync)
	})
	return left, err
}

// replacedIn returns the receipts of a chunk that a later one has replaced, or whose objects have been split off for good.
func replacedIn(p *pebble.DB, chunk position) (replaced Positions, err error) {
	lastOwned := uint64(math.MaxUint64)
	err = eachSplitSnapshot(p, func(_ string, _ uint64, b *pb.Bequest) {
		if b.Spent {
			lastOwned = min(lastOwned, b.First-1)
		}
	})
	if err != nil {
		return 0, err
	}
	key := chunk.key(recordsRow)
	records, err := get(p, key)
	if records == nil {
		return 0, err
	}
	var failure error
	err = eachRecord(key, records, func(r *Found) {
		if r.Kind != proof.Receipt || failure != nil {
			return
		}
		var row []byte
		if row, failure = get(p, namedKey(objectRow, r.Object)); row == nil {
			return
		}
		var o Object
		if o, failure = parseObject(r.Object, namedValue(row)); o.headAt > r.position || o.locator > lastOwned {
			replaced |= bitOf(r.position)
		}
	})
	return replaced, errors.Join(err, failure)
}
