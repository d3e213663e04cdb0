package store_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sweepWhileUnreadable applies the history up to an entry, and sweeps all of it while the log's files are empty.
func (r *rig) sweepWhileUnreadable(through uint64) {
	r.apply(through)
	r.checkpoint()
	segments := map[string][]byte{}
	for _, name := range must.Get(r.logDir.List()) {
		segments[name] = must.Get(host.ReadFile(r.logDir, name))
		must.Do(host.WriteFile(r.logDir, name, nil))
	}
	r.restart()
	must.Do(r.log.Write(r.starts, []*wal.Record{{Kind: wal.Reset, Promise: new(pb.Promise)}})) // A log deletes nothing before its first write.
	r.sweepAll()
	for _, name := range must.Get(r.logDir.List()) {
		if data, had := segments[name]; had {
			must.Do(host.WriteFile(r.logDir, name, data))
		}
	}
}

func (r *rig) sweepAll() {
	r.clock += 2 * retention
	must.Do(r.Collect())
	r.log.Stored(0, r.Stored().Index)
	must.Do(r.log.Collect())
}

func TestASweepKeepsTheSegmentsOfContentsThatItCannotRead(t *testing.T) {
	r, twin := newRig(t, retention), newRig(t, retention)
	twin.apply(12)
	twin.checkpoint()
	twin.sweepAll()

	r.sweepWhileUnreadable(5)
	r.holds(5)
	r.sweepWhileUnreadable(8) // This replaces some of those contents.
	r.restart()
	r.holds(8)
	r.apply(12)
	r.checkpoint()
	r.sweepAll()
	must.Equal(t, r.holds(12), twin.holds(12))
	must.Equal(t, len(must.Get(r.logDir.List())), 1)
	must.Equal(t, len(r.scrub()), 0)
}
