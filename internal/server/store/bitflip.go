package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Receipts and wrapped keys can't be remade, so one flipped bit in their last copy would cost a block of verdicts, or the whole shard.
// A block's checksum points to that bit, but wider damage passes for one about once in 100,000 times. So the bit is corrected only where
// that is proved: by the receipt's hash in its chain, or by a key that now unwraps. The checksum then vouches for the rest, as it does in any block.
//
// This is done in a second view of the store, so that no other reader, cache or compaction sees a block before it is proved.

// largeBlock is the size in bytes from which a block is left as it is, since the search for the bit takes long.
const largeBlock = 32 << 10

// Correct takes a snapshot past the damage that has stopped it, through about size bytes, if that is a flipped bit which can be proved.
func (s *Snapshot) Correct(size int) (rows []*pb.Transfer_Row, moved bool) {
	if !s.AtNamed() {
		return s.correctRecords(size)
	}
	authentic := s.store.config.Authentic
	if s.NamedFrom()[0] != valueRow || authentic == nil {
		return nil, false
	}
	s.unflipped(func(view *Snapshot, u *unflipper) {
		patch, err := view.Patch(s.NamedFrom(), s.Index, size)
		if err == nil && u.allProved(patch.Rows, func(row *pb.Transfer_Row, bit undoneBit) bool {
			return slices.ContainsFunc(authentic(string(row.Key[1:]), namedValue(row.Value)), bit.liesIn)
		}) {
			rows, moved = s.TakePatch(patch)
		}
	})
	return rows, moved
}

// unflipped passes read a second view of the snapshot, with a flipped bit undone in any block, if it can be opened.
func (s *Snapshot) unflipped(read func(*Snapshot, *unflipper)) {
	u, c := new(unflipper), s.store.config
	c.FS = unflippingFS{c.FS, u}
	store, err := OpenReadOnly(c)
	if err != nil {
		return
	}
	defer store.Close() // This closes its snapshot too.
	if view, err := store.Snapshot(0); err == nil && view.Point == s.Point {
		read(view, u)
	}
}

// allProved reports whether some row proves each bit that has been undone.
func (u *unflipper) allProved(rows []*pb.Transfer_Row, proves func(*pb.Transfer_Row, undoneBit) bool) bool {
	u.mu.Lock()
	undone := slices.Clone(u.bits)
	u.mu.Unlock()
	for _, bit := range undone {
		if !slices.ContainsFunc(rows, func(row *pb.Transfer_Row) bool { return proves(row, bit) }) {
			return false
		}
	}
	return true
}

// undoneBit is a block as it has been mended, and the offset of the byte that was changed. For a bit of the checksum, that is the block's end.
type undoneBit struct {
	block []byte
	at    int
	was   byte // The disk has this there.
}

// liesIn reports whether the block has some bytes in a place that includes the bit.
func (b undoneBit) liesIn(part []byte) bool {
	return len(part) > 0 && bytes.Contains(b.block[max(b.at-len(part)+1, 0):min(b.at+len(part), len(b.block))], part)
}

// unflipper undoes the flipped bits of one view.
type unflipper struct {
	mu   sync.Mutex
	bits []undoneBit
}

func (u *unflipper) unflip(data, checksum []byte) {
	difference := pebblefs.ChecksumDifference(data, binary.LittleEndian.Uint32(checksum))
	if difference == 0 {
		return
	}
	before, at := bytes.Clone(data), 0
	if !pebblefs.UnflipBy(data, difference) && !pebblefs.UnflipChecksum(data, checksum) {
		return
	}
	for at < len(data) && data[at] == before[at] {
		at++
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bits = append(u.bits, undoneBit{bytes.Clone(data), at, append(before, 0)[at]})
}

// unflippingFS undoes a flipped bit in each block that it reads. Pebble reads one whole block at a time.
type unflippingFS struct {
	vfs.FS
	*unflipper
}

func (fs unflippingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return unflippingTable{f, fs.unflipper}, nil
}

type unflippingTable struct {
	vfs.File
	*unflipper
}

func (t unflippingTable) ReadAt(b []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(b, offset)
	if err == nil && n > block.TrailerLen && n < largeBlock {
		t.unflip(b[:n-crc32.Size], b[n-crc32.Size:n])
	}
	return n, err
}

// correctRecords is Correct for a bit in a receipt, whose chain shows that the bit was wrong.
func (s *Snapshot) correctRecords(size int) (rows []*pb.Transfer_Row, moved bool) {
	if s.contents >= firstOf(s.Index+1) {
		rows, s.records = s.confirmedRecords(s.records, size)
		return rows, len(rows) > 0
	}
	// Only their receipts lead past contents that are damaged as well.
	records := slices.DeleteFunc(s.corrected, func(row *pb.Transfer_Row) bool { return positionIn(row.Key) < s.contents })
	if len(records) == 0 {
		records, s.correctedTo = s.confirmedRecords(s.contents, size)
	}
	if s.corrected = records; len(records) == 0 {
		return nil, false
	}
	var f frame
	if err := s.store.db.use(func(p *pebble.DB) error {
		_, err := s.readChunkOrLost(p, records[0].Key, records[0].Value, func(at position, contents []byte) { f.add(at.key(contentsRow), contents) })
		return err
	}); err != nil {
		return nil, false
	}
	if s.contents = s.correctedTo; len(records) > 1 {
		s.contents = positionIn(records[1].Key)
	}
	return f.rows, true
}

// confirmedRecords returns rows of records from a position on, and the position that follows them. It returns none if it would have to guess.
func (s *Snapshot) confirmedRecords(from position, size int) (confirmed []*pb.Transfer_Row, next position) {
	next = from
	s.unflipped(func(view *Snapshot, u *unflipper) {
		var rows []*pb.Transfer_Row
		for view.contents, view.records = firstOf(s.Index+1), from; size > 0 && !view.AtNamed(); {
			more, err := view.Next(1)
			for _, row := range more {
				rows, size = append(rows, row), size-len(row.Value)
			}
			if _, damage := s.store.read(view.records); err != nil || damage == nil && len(rows) > 0 {
				break
			}
		}
		if u.allProved(rows, func(row *pb.Transfer_Row, bit undoneBit) bool {
			return bit.liesIn(row.Value) && view.store.chainConfirms(row, bit)
		}) {
			confirmed, next = rows, view.records
		}
	})
	return confirmed, next
}

// chainConfirms reports whether a bit lies in one of a row's receipts, which has its place in a chain with the bit undone, and none without.
func (s *recordSet) chainConfirms(row *pb.Transfer_Row, bit undoneBit) (confirmed bool) {
	err := eachRecord(row.Key, row.Value, func(r *Found) {
		stored, err := proof.ParseBody(bit.flippedIn(r.AppendBody(nil)))
		if err == nil && r.Kind == proof.Receipt && (stored.Head != r.Head || stored.Object != r.Object) {
			confirmed = s.isInChain(r)
		}
	})
	return confirmed && err == nil
}

// isInChain reports whether the head of a receipt's object, or the next receipt, has its hash and its position.
func (s *recordSet) isInChain(receipt *Found) bool {
	row, err := s.db.getNamed(objectRow, receipt.Object)
	if err != nil {
		return false
	}
	o, err := parseObject(receipt.Object, row)
	at, hash := o.headAt, o.Head.Hash
	for err == nil && at > receipt.position {
		var later Found
		if later, err = s.read(at); later.previous >= at {
			return false
		}
		at, hash = later.previous, later.Previous
	}
	return err == nil && at == receipt.position && hash == receipt.Head.Hash
}

// flippedIn returns some bytes of the block as the disk has them, or nil if the bit does not lie in them.
func (b undoneBit) flippedIn(part []byte) []byte {
	if !b.liesIn(part) {
		return nil
	}
	from := max(b.at-len(part)+1, 0)
	stored := bytes.Clone(part)
	stored[b.at-from-bytes.Index(b.block[from:], part)] = b.was
	return stored
}
