package compression

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"
)

// A difference is three varints and a frame. The varints are the numbers of bytes that the contents share with the base
// at their start, that lie in between, and that they share at their end. The frame holds the bytes in between,
// with the base's as its dictionary. So a single edit costs no search, however large the contents are.

// Diff appends to dst the difference that makes the contents from the base.
func Diff(dst, base, contents []byte) []byte {
	prefix := sharedLength(base, contents, func(b []byte, at, n int) []byte { return b[at:][:n] })
	base, contents = base[prefix:], contents[prefix:]
	suffix := sharedLength(base, contents, func(b []byte, at, n int) []byte { return b[len(b)-at-n:][:n] })
	base, contents = base[:len(base)-suffix], contents[:len(contents)-suffix]
	for _, n := range []int{prefix, len(contents), suffix} {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	// Below the first size a dictionary is not worth its tables. Above the second, the fastest level's are too small for it.
	const minDictionary, maxFastDictionary = 256, 32 << 10
	level := zstd.SpeedFastest
	if min(len(base), len(contents)) < minDictionary {
		return Compress(dst, contents)
	} else if len(base) > maxFastDictionary {
		level = zstd.SpeedDefault
	}
	return newEncoder(len(base)+len(contents), zstd.WithEncoderLevel(level), zstd.WithEncoderDictRaw(0, base)).EncodeAll(contents, dst)
}

// sharedLength counts the bytes that a and b share at one end. Piece returns n bytes, at a distance from that end.
func sharedLength(a, b []byte, piece func(b []byte, at, n int) []byte) (shared int) {
	for step := 4096; step > 0; step /= 16 {
		for shared+step <= min(len(a), len(b)) && bytes.Equal(piece(a, shared, step), piece(b, shared, step)) {
			shared += step
		}
	}
	return shared
}

// Patch returns the contents that a difference makes from a base, unless they are over a limit.
// Another base may give other contents, so the caller must check their digest.
func Patch(base, difference []byte, limit int) ([]byte, error) {
	var lengths [3]int
	for i := range lengths {
		length, n := binary.Uvarint(difference)
		if n <= 0 || length > uint64(limit) {
			return nil, errors.New("the difference is malformed")
		}
		lengths[i], difference = int(length), difference[n:]
	}
	prefix, middle, suffix := lengths[0], lengths[1], lengths[2]
	if prefix+suffix > len(base) || prefix+middle+suffix > limit {
		return nil, errors.New("the difference does not fit its base")
	}
	end := len(base) - suffix
	contents := append(make([]byte, 0, prefix+middle+suffix+Slack), base[:prefix]...)
	contents, err := decode(newDecoder(zstd.WithDecoderDictRaw(0, base[prefix:end])), contents, difference, middle)
	if err != nil {
		return nil, err
	}
	return append(contents, base[end:]...), nil
}
