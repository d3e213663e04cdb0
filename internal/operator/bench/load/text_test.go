package load

import (
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestTextShrinksAlmostAsMuchAsRealConfigurations(t *testing.T) {
	t.Parallel()
	for level := zstd.SpeedFastest; level <= zstd.SpeedBestCompression; level++ {
		encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
		if err != nil {
			t.Fatal(err)
		}
		for size, limit := range map[int]float64{1 << 10: 2.2, 4 << 10: 3} {
			const samples = 500
			scratch, packed, seen := NewScratch(), 0, map[string]bool{}
			for range samples {
				text := scratch.Text(size)
				packed, seen[string(text)] = packed+len(encoder.EncodeAll(text, nil)), true
			}
			ratio := float64(samples*size) / float64(packed)
			t.Logf("%v shrinks %d bytes %.2f times", level, size, ratio)
			if ratio > limit || ratio < 0.8*limit || len(seen) != samples {
				t.Errorf("%v shrinks %d bytes %.2f times, and %d of %d samples differ", level, size, ratio, len(seen), samples)
			}
		}
	}
}

func BenchmarkText(b *testing.B) {
	scratch := NewScratch()
	for b.Loop() {
		scratch.Text(1024)
	}
}
