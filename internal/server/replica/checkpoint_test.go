package replica

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// An entry for a read weighs next to nothing, but takes a block of the log and holds its segment.
func TestACheckpointIsDueBeforeSmallWritesFillTheDisk(t *testing.T) {
	const free = 256 << 10
	w, _, err := wal.Open(must.Get(host.OpenDir(t.TempDir())), DefaultSizes.Segment)
	must.Do(err)
	t.Cleanup(func() { _ = w.Close() })
	l := &anchoredlog.Log{WAL: w}
	l.NoteDisk(64<<20, free, 0)
	c := &checkpointer{group: &group{env: &env{Config: Config{Log: l}}, Sizes: DefaultSizes}}
	c.unstored, c.limit, c.deadline = 1, DefaultSizes.Checkpoint, checkpointEvery
	must.Equal(t, c.checkpointDue(0), false)
	for range free / 4 / host.BlockSize {
		must.Do(l.WAL.Write(1, []*wal.Record{{Kind: wal.Append, Promise: new(pb.Promise)}}))
	}
	must.Equal(t, c.checkpointDue(0), true)
}
