package host_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestZerosAheadOfADirectWriteDestroyNothing(t *testing.T) {
	const size = 3 << 20
	for seed := range uint64(4) {
		dir, random := must.Get(host.OpenDir(t.TempDir())), rand.New(rand.NewPCG(seed, 0))
		f := must.Get(dir.CreateDirect("segment", size))
		want, unit := make([]byte, size), host.WriteUnit(f)
		for i := range 40 {
			data := host.Blocks(unit << random.IntN(6))
			copy(data, bytes.Repeat([]byte{byte(i + 1)}, len(data)))
			at := random.IntN((size-len(data))*(i+1)/40/unit+1) * unit // Some go back over earlier ones.
			must.Equal(t, must.Get(f.WriteAt(data, int64(at))), len(data))
			copy(want[at:], data)
		}
		must.Do(f.Close())
		must.Equal(t, bytes.Equal(must.Get(host.ReadFile(dir, "segment")), want), true)
	}
}
