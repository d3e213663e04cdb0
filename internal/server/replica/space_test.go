package replica

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func newMeasuredLog(t *testing.T) *Log {
	w, _, err := wal.Open(must.Get(host.OpenDir(t.TempDir())), DefaultSizes.Segment)
	must.Do(err)
	t.Cleanup(func() { _ = w.Close() })
	return &Log{wal: w}
}

func TestAShortageBeginsAtTheReserveAndEndsAboveIt(t *testing.T) {
	for size, reserve := range map[int64]int64{64 << 20: 16 << 20, 400 << 20: 100 << 20, 8 << 30: 2 << 30, 100 << 40: 2 << 30} {
		l := newMeasuredLog(t)
		shortAt := func(free int64) bool { l.NoteDisk(size, free, 0); return l.Disk().Short }
		must.Equal(t, [...]bool{shortAt(reserve), shortAt(reserve - 1), shortAt(reserve), shortAt(reserve + reserve/8)}, [...]bool{false, true, true, false})
	}
}

// An entry for a read weighs next to nothing, but takes a block of the log and holds its segment.
func TestACheckpointIsDueBeforeSmallWritesFillTheDisk(t *testing.T) {
	const free = 256 << 10
	l := newMeasuredLog(t)
	l.NoteDisk(64<<20, free, 0)
	m := &member{Replica: &Replica{Config: Config{Log: l}}, Sizes: DefaultSizes}
	m.unstored, m.limit, m.deadline = 1, DefaultSizes.Checkpoint, checkpointEvery
	must.Equal(t, m.checkpointDue(0), false)
	for range free / 4 / host.BlockSize {
		must.Do(l.wal.Write(1, []*wal.Record{{Kind: wal.Append, Promise: new(pb.Promise)}}))
	}
	must.Equal(t, m.checkpointDue(0), true)
}
