package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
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
	difference := checksumDifference(data, binary.LittleEndian.Uint32(checksum))
	if difference == 0 {
		return
	}
	before, at := bytes.Clone(data), 0
	if !unflipBy(data, difference) && !unflipChecksum(data, checksum) {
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

// unflipChecksum flips the bit of a stored checksum that keeps it from matching some data, if there is one.
func unflipChecksum(data, checksum []byte) bool {
	for bit := range 32 {
		if other := binary.LittleEndian.Uint32(checksum) ^ 1<<bit; checksumDifference(data, other) == 0 {
			binary.LittleEndian.PutUint32(checksum, other)
			return true
		}
	}
	return false
}

// checksumDifference compares the checksum of some bytes with one that Pebble has stored.
func checksumDifference(data []byte, stored uint32) uint32 {
	const mask = 0xa282ead8 // Pebble stores a CRC-32C rotated, and with this added.
	return Checksum(data) ^ bits.RotateLeft32(stored-mask, 15)
}

// unflipBy flips the bit that explains a difference in the checksum of bytes that end with some data, if there is one.
// A CRC-32C tells every flipped bit from every other, and from any two.
func unflipBy(data []byte, difference uint32) bool {
	effect := uint32(crc32.Castagnoli) // This is what flipping a bit does to the checksum, starting with the last bit.
	for bit := 8*len(data) - 1; bit >= 0; bit-- {
		if effect == difference {
			data[bit/8] ^= 1 << (bit % 8)
			return true
		}
		effect = effect>>1 ^ (effect&1)*crc32.Castagnoli
	}
	return false
}
