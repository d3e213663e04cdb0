package compression

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// text returns lines of configuration, which resemble each other as real ones do.
func text(seed uint64, size int) (b []byte) {
	for r := rand.New(rand.NewPCG(seed, 0)); len(b) < size; {
		b = fmt.Appendf(b, "route 10.%d.%d.0/24 via eth%d metric %d\n", r.IntN(256), r.IntN(256), r.IntN(4), r.IntN(100))
	}
	return b[:size]
}

func TestContentsOfAnySizeComeBack(t *testing.T) {
	for _, size := range []int{0, 1, 255, 256, 1023, 1024, 1025, 128 << 10, 128<<10 + 1, 1 << 20} {
		for _, contents := range [][]byte{text(1, size), make([]byte, size)} {
			got := must.Get(Decompress([]byte("kept"), Compress(nil, contents), size))
			must.Equal(t, bytes.Equal(got, append([]byte("kept"), contents...)), true)
		}
	}
}

// runs returns a frame that claims 200 bytes, and has so many blocks, each a run of zeros.
func runs(blocks, length int) []byte {
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, 0x20, 200}
	for n := range blocks {
		header := length<<3 | 1<<1
		if n == blocks-1 {
			header |= 1
		}
		frame = append(frame, byte(header), byte(header>>8), byte(header>>16), 0)
	}
	return frame
}

func TestAFrameCannotCostMoreThanItsStatedSize(t *testing.T) {
	must.Get(Decompress(nil, runs(4, 50), 200))
	good := Compress(nil, text(1, 200))
	windowed := must.Get(zstd.NewWriter(nil, zstd.WithSingleSegment(false), zstd.WithEncoderCRC(false))).EncodeAll(text(1, 200), nil)
	for flaw, frame := range map[string][]byte{
		"empty": nil, "larger": Compress(nil, make([]byte, 1<<20)), "a little larger": Compress(nil, text(1, 201)), "smaller": Compress(nil, text(1, 199)),
		"larger than it says": runs(4, 128<<10), "smaller than it says": runs(3, 50), "many blocks": runs(200, 1),
		"cut": good[:len(good)-1], "two frames": slices.Concat(good, Compress(nil, nil)), "a window": windowed,
	} {
		if contents, err := Decompress(nil, frame, 200); err == nil {
			t.Errorf("%s: unpacked %d bytes", flaw, len(contents))
		}
	}
}

func FuzzDecompress(f *testing.F) {
	f.Add(Compress(nil, text(1, 500)), uint16(500))
	f.Add(runs(4, 50), uint16(200))
	f.Fuzz(func(t *testing.T, frame []byte, size uint16) {
		if contents, err := Decompress(nil, frame, int(size)); err == nil {
			must.Equal(t, len(contents), int(size))
		}
		must.Equal(t, bytes.Equal(must.Get(Decompress(nil, Compress(nil, frame), len(frame))), frame), true)
	})
}
