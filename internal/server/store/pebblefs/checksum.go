package pebblefs

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// UnflipChecksum flips the bit of a stored checksum that keeps it from matching some data, if there is one.
func UnflipChecksum(data, checksum []byte) bool {
	for bit := range 32 {
		if other := binary.LittleEndian.Uint32(checksum) ^ 1<<bit; ChecksumDifference(data, other) == 0 {
			binary.LittleEndian.PutUint32(checksum, other)
			return true
		}
	}
	return false
}

// ChecksumDifference compares the checksum of some bytes with one that Pebble has stored.
func ChecksumDifference(data []byte, stored uint32) uint32 {
	const mask = 0xa282ead8 // Pebble stores a CRC-32C rotated, and with this added.
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) ^ bits.RotateLeft32(stored-mask, 15)
}

// UnflipBy flips the bit that explains a difference in the checksum of bytes that end with some data, if there is one.
// A CRC-32C tells every flipped bit from every other, and from any two.
func UnflipBy(data []byte, difference uint32) bool {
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
