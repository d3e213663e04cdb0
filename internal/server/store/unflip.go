package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A damaged block of a small table hides every head in its range, and that may be nearly all names. If each replica has one,
// none can vouch for any of those heads. A checksum can then still tell which bit has flipped, if that is all.
//
// That is only a guess: other damage to a block of 4 KiB passes for one flipped bit about once in 100,000 times.
// So a guessed row counts only if a peer, whose damage is different, arrives at the very same row from its own disk,
// or if a hash or a wrapped key shows that the bit was indeed wrong. The block's checksum then vouches for the rest, as it does in any block.
// Guesses are made in a second view of a store, so that no other reader, cache or compaction ever sees one.

// largeBlock is the size in bytes from which a block is left as it is, since the search for the bit takes long.
const largeBlock = 32 << 10

// Unflipped opens a second view of a store for reading, with a flipped bit undone in any block,
// but for the damage that the asker of a patch has undone. That would mislead both alike.
func (s *Store) Unflipped(askers []uint64) (*Store, error) {
	return s.viewThrough(&unflipper{askers: askers})
}

func (s *Store) viewThrough(u *unflipper) (*Store, error) {
	c := s.config
	c.FS = unflippingFS{c.FS, u}
	view, err := OpenReadOnly(c)
	if err == nil && view.Stored() != s.Stored() {
		return nil, errors.Join(errors.New("its last entry is in doubt, or has just changed"), view.Close())
	}
	return view, err
}

// Guess is what a snapshot's next heads or values are, if no block of theirs has more damage than a flipped bit.
type Guess struct {
	patch Patch
	bits  []undoneBit
	// Undone is what a peer has to pass to Unflipped.
	Undone []uint64
}

// Guess returns about size bytes of rows from NamedFrom on, or nil if undoing a bit does not help.
func (s *Snapshot) Guess(size int) *Guess {
	u := new(unflipper)
	view, err := s.store.viewThrough(u)
	if err != nil {
		return nil
	}
	defer view.Close() // This closes its snapshot too.
	snapshot, err := view.Snapshot(0)
	if err != nil || snapshot.Point != s.Point {
		return nil
	}
	patch, err := snapshot.Patch(s.NamedFrom(), s.Index, Changes{}, size)
	if err != nil || bytes.Equal(patch.Until, s.NamedFrom()) {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return &Guess{patch, slices.Clone(u.bits), slices.Clone(u.undone)}
}

// TakeAgreed is TakePatch for one from a peer's Unflipped view. It takes nothing unless the rows are those of the guess.
func (s *Snapshot) TakeAgreed(p Patch, g *Guess) (rows []*pb.Transfer_Row, moved bool) {
	rows, until := s.complete(p)
	if bytes.Compare(g.patch.Until, until) < 0 {
		until = g.patch.Until
	}
	beyond := func(row *pb.Transfer_Row) bool { return bytes.Compare(row.Key, until) >= 0 }
	rows = slices.DeleteFunc(rows, beyond)
	if !slices.EqualFunc(rows, slices.DeleteFunc(slices.Clone(g.patch.Rows), beyond), (*pb.Transfer_Row).EqualVT) || !s.moveTo(until) {
		return nil, false
	}
	return rows, true
}

// TakeConfirmed goes on with a guess, if each bit that it has undone lies in a head, and is now as that head's receipt has it,
// or lies in a key that now unwraps.
func (s *Snapshot) TakeConfirmed(g *Guess) (rows []*pb.Transfer_Row, moved bool) {
	for _, bit := range g.bits {
		if !slices.ContainsFunc(g.patch.Rows, func(row *pb.Transfer_Row) bool { return s.confirms(row, bit) }) {
			return nil, false
		}
	}
	return s.TakePatch(g.patch)
}

// confirms reports whether a bit lies in the hash of a row's receipt, or in all that this receipt would have made of the row.
// In a value, it has to lie in an authentic part, which an overwritten row may have too.
func (s *Snapshot) confirms(row *pb.Transfer_Row, bit undoneBit) bool {
	name := string(row.Key[1:])
	if authentic := s.store.config.Authentic; row.Key[0] == valueRow {
		return authentic != nil && slices.ContainsFunc(authentic(name, namedValue(row.Value)), bit.liesIn)
	}
	guessed, err := parseObject(name, namedValue(row.Value))
	if err != nil || !bit.liesIn(row.Value) {
		return false
	}
	receipt, err := s.store.read(guessed.headAt)
	if err != nil || receipt.Kind != proof.Receipt || receipt.Object != name {
		return false
	}
	var o Object
	o.follow(&receipt.Statement, guessed.headAt)
	return bit.liesIn(o.Head.Hash[:]) || bit.liesIn(o.appendTo(binary.AppendUvarint(nil, guessed.headAt.index())))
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
	askers []uint64 // Damage with one of these fingerprints stays.
	mu     sync.Mutex
	undone []uint64 // These are the fingerprints of the damage that it has undone.
	bits   []undoneBit
}

// fingerprintOf is the same for the same damage to blocks that end with the same rows. Their starts may differ in Pebble's sequence numbers.
func fingerprintOf(data []byte, difference uint32) uint64 {
	const lastRow = 64
	return uint64(difference)<<32 | uint64(Checksum(data[max(len(data)-lastRow, 0):]))
}

func (u *unflipper) unflip(data, checksum []byte) {
	difference := checksumDifference(data, binary.LittleEndian.Uint32(checksum))
	damage := fingerprintOf(data, difference)
	if difference == 0 || slices.Contains(u.askers, damage) {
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
	if !slices.Contains(u.undone, damage) {
		u.undone = append(u.undone, damage)
	}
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
