package compression

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// edited replaces some pieces of the base with lines of other lengths.
func edited(r *rand.Rand, base []byte, edits int) []byte {
	contents := slices.Clone(base)
	for range edits {
		at := r.IntN(len(contents) + 1)
		contents = slices.Replace(contents, at, min(at+r.IntN(60), len(contents)), text(r.Uint64(), r.IntN(60))...)
	}
	return contents
}

func TestADifferenceGrowsWithTheEditsAndNotWithTheContents(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 100, 5000, 16 << 10, 200 << 10, 1 << 20} {
		for edits, most := range []int{20, 100, 1000, 1000} {
			base := text(r.Uint64(), size)
			contents := edited(r, base, edits)
			difference := Diff(nil, base, contents)
			if !bytes.Equal(must.Get(Patch(base, difference, len(contents))), contents) || len(difference) > most {
				t.Errorf("%d edits of %d bytes gave a difference of %d, or other contents", edits, size, len(difference))
			}
		}
	}
}

func TestSmallContentsMayComeFromFarInsideTheirBase(t *testing.T) {
	base := text(1, 1<<20)
	contents := base[500_000:][:2000]
	must.Equal(t, string(must.Get(Patch(base, Diff(nil, base, contents), 2000))), string(contents))
}

func TestPatchRefusesAShortBaseAndContentsOverTheLimit(t *testing.T) {
	base := text(1, 1000)
	difference := Diff(nil, base, append(slices.Clone(base), 'x'))
	_, err := Patch(base[:999], difference, 2000)
	must.Fail(t, err, "does not fit")
	_, err = Patch(base, difference, 1000)
	must.Fail(t, err, "does not fit")
}

func FuzzDifference(f *testing.F) {
	base := text(1, 2000)
	contents := edited(rand.New(rand.NewPCG(1, 2)), base, 3)
	f.Add(base, contents)
	f.Add(base, Diff(nil, base, contents))
	f.Fuzz(func(t *testing.T, base, other []byte) {
		must.Equal(t, bytes.Equal(must.Get(Patch(base, Diff(nil, base, other), len(other))), other), true)
		if contents, _ := Patch(base, other, 3000); len(contents) > 3000 {
			t.Errorf("made %d bytes", len(contents))
		}
	})
}

func BenchmarkDiff(b *testing.B) {
	for _, size := range []int{16 << 10, 128 << 10, 1 << 20} {
		for _, edits := range []int{1, 2, 20} {
			b.Run(fmt.Sprint(size, "/", edits), func(b *testing.B) {
				r, base := rand.New(rand.NewPCG(1, 2)), text(1, size)
				var total, most int
				for b.Loop() {
					b.StopTimer()
					contents := edited(r, base, edits)
					b.StartTimer()
					n := len(Diff(nil, base, contents))
					total, most = total+n, max(most, n)
				}
				b.ReportMetric(float64(total/b.N), "bytes")
				b.ReportMetric(float64(most), "most-bytes")
			})
		}
	}
}
