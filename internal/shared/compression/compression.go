// Package compression shrinks contents with Zstandard (RFC 8878): by themselves, or as a difference from other contents.
//
// Whoever unpacks says how many bytes it expects. The time and memory that unpacking takes are bounded by that number,
// whatever the input is.
package compression

import (
	"errors"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// window covers the largest contents.
const window = 1 << 20

// Slack is the room after its output with which Decompress neither allocates nor takes a slower path.
const Slack = 32

// The collector empties these pools, so an idle process holds no tables.
var (
	// The fastest level gives up on contents that don't shrink after about 1 µs for 1 KiB. See journal/compression.md.
	encoders = sync.Pool{New: func() any { return newEncoder(window, zstd.WithEncoderLevel(zstd.SpeedFastest)) }}
	decoders = sync.Pool{New: func() any { return newDecoder() }}
)

// newEncoder returns one that looks back at least so many bytes, and starts no goroutine.
// Its frames have no checksum, since a digest covers the contents.
func newEncoder(reach int, options ...zstd.EOption) *zstd.Encoder {
	reach = max(1<<bits.Len(uint(reach-1)), zstd.MinWindowSize)
	e, err := zstd.NewWriter(nil, append(options, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithWindowSize(reach), zstd.WithLowerEncoderMem(true))...)
	if err != nil {
		panic(err) // Only the options can be wrong.
	}
	return e
}

func newDecoder(options ...zstd.DOption) *zstd.Decoder {
	d, err := zstd.NewReader(nil, append(options, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true))...)
	if err != nil {
		panic(err) // Only the options can be wrong.
	}
	return d
}

// Compress appends one frame with the contents to dst.
func Compress(dst, contents []byte) []byte {
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	return e.EncodeAll(contents, dst)
}

// Decompress appends the contents of a frame to dst, if they have this size.
func Decompress(dst, frame []byte, size int) ([]byte, error) {
	d := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(d)
	return decode(d, dst, frame, size)
}

func decode(d *zstd.Decoder, dst, frame []byte, size int) ([]byte, error) {
	if err := checkFrame(frame, size); err != nil {
		return nil, err
	}
	dst = slices.Grow(dst, size+Slack)
	contents, err := d.DecodeAll(frame, dst[len(dst):len(dst):len(dst)+size+Slack])
	if err != nil {
		return nil, err
	}
	return append(dst, contents...), nil
}

// A frame may have minBlocks, and one more for each bytesPerBlock of its contents.
const minBlocks, bytesPerBlock = 4, 4 << 10

// checkFrame requires exactly one frame, of a single segment with this size. It also bounds the number of blocks,
// since each may have the decoder build tables, however little it holds.
func checkFrame(frame []byte, size int) error {
	var header zstd.Header
	blocks, err := header.DecodeAndStrip(frame)
	if err != nil || !header.SingleSegment || header.FrameContentSize != uint64(size) {
		return errors.New("the frame is not a single segment of the stated size")
	}
	const headerSize, runLength = 3, 1
	for range minBlocks + size/bytesPerBlock {
		if len(blocks) < headerSize {
			return errors.New("the frame is cut short")
		}
		fields := int(blocks[0]) | int(blocks[1])<<8 | int(blocks[2])<<16
		last, kind, length := fields&1 == 1, fields>>1&3, fields>>3
		if kind == runLength {
			length = 1
		}
		if last && len(blocks) != headerSize+length {
			return errors.New("the frame does not end with its last block")
		} else if last {
			return nil
		}
		blocks = blocks[min(headerSize+length, len(blocks)):]
	}
	return errors.New("the frame has too many blocks")
}
