package store

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A damaged block of a small table hides every head in its range, and that may be nearly all names. If each replica has one,
// none can vouch for any of those heads. A checksum can then still tell which bit has flipped, if that is all.
//
// It is the last resort, and only for heads and values: other damage to a block of 4 KiB passes for one flipped bit
// about once in 100,000 times, where it passes for none once in four billion.

// largeBlock is the size in bytes from which a block is left as it is, since that risk grows with its size.
const largeBlock = 32 << 10

// NextUnflipped is Next for the heads and values, with a flipped bit in any block undone. It reports whether it has moved on.
func (s *Snapshot) NextUnflipped(size int) (rows []*pb.Transfer_Row, moved bool) {
	s.store.db.unflipping.Add(1)
	defer s.store.db.unflipping.Add(-1)
	from := s.NamedFrom()
	rows, _ = s.Next(size) // The next read meets any error again.
	return rows, s.Done() || !slices.Equal(from, s.NamedFrom())
}

// unflippingFS undoes a flipped bit in each block that it reads, while a counter is above 0. Pebble reads one whole block at a time.
type unflippingFS struct {
	vfs.FS
	on *atomic.Int32
}

func (fs unflippingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return unflippingTable{f, fs.on}, nil
}

type unflippingTable struct {
	vfs.File
	on *atomic.Int32
}

func (t unflippingTable) ReadAt(b []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(b, offset)
	if err == nil && t.on.Load() > 0 && n > block.TrailerLen && n < largeBlock {
		unflipBlock(b[:n-crc32.Size], b[n-crc32.Size:n])
	}
	return n, err
}

func unflipBlock(data, checksum []byte) {
	stored := binary.LittleEndian.Uint32(checksum)
	if difference := checksumDifference(data, stored); difference == 0 || unflipBy(data, difference) {
		return
	}
	for bit := range 32 {
		if checksumDifference(data, stored^1<<bit) == 0 {
			binary.LittleEndian.PutUint32(checksum, stored^1<<bit)
		}
	}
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
