package anchoredlog

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func newMeasuredLog(t *testing.T) *Log {
	w, _, err := wal.Open(must.Get(host.OpenDir(t.TempDir())), 32<<20)
	must.Do(err)
	t.Cleanup(func() { _ = w.Close() })
	return &Log{WAL: w}
}

func TestAShortageBeginsAtTheReserveAndEndsAboveIt(t *testing.T) {
	for size, reserve := range map[int64]int64{64 << 20: 16 << 20, 400 << 20: 100 << 20, 8 << 30: 2 << 30, 100 << 40: 2 << 30} {
		l := newMeasuredLog(t)
		shortAt := func(free int64) bool { l.NoteDisk(size, free, 0); return l.Disk().Short }
		must.Equal(t, [...]bool{shortAt(reserve), shortAt(reserve - 1), shortAt(reserve), shortAt(reserve + reserve/8)}, [...]bool{false, true, true, false})
	}
}
