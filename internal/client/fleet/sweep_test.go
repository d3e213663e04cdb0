package fleet

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestSweepIsAsWideAsItsContentsAllow(t *testing.T) {
	for size, workers := range map[int]int{1 << 10: maxCalls, 64 << 10: 256, proof.MaxContents: 16} {
		s, contents, done := Fleet{Runtime: host.Real}.contentsSweep(nil), make([]byte, size), make([]int, 3*maxCalls)
		must.Do(s.run(t.Context(), len(done), func(_ context.Context, i int) error {
			s.holds(contents)
			done[i]++
			return nil
		}))
		must.Equal(t, s.workers, workers)
		for i := range done {
			must.Equal(t, done[i], 1)
		}
	}
}
