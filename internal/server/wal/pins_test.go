package wal

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestANewSegmentIsPinnedEarlyOnlyWhileTheLogStaysBusy(t *testing.T) {
	const size, long, short = 64 * host.BlockSize, 8*host.BlockSize - 100, 10
	for _, c := range []struct {
		name         string
		before, next int // These are the sizes of the entries in the first segment, and in the second.
		pinned       bool
	}{{"busy", long, long, true}, {"busy only now", short, long, false}, {"no longer busy", long, short, false}} {
		r := newRig(t, 1)
		r.NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
			l, _, err := Open(p.Dir(r.disk), size)
			must.Do(err)
			pins, index := l.Pins(1), uint64(0)
			write := func(size int) {
				index++
				record := entries(1, 1, index, index)
				record.Entries[0].Data = make([]byte, size)
				must.Do(l.Write(1, []*Record{record}))
			}
			for write(c.before); l.room > 0; {
				write(c.before)
			}
			first := l.Newest()
			write(c.next)
			must.Equal(t, pins.PinIfDense(first), c.before == long)
			if got := pins.PinIfDense(l.Newest()); got != c.pinned || l.Newest() == first {
				t.Errorf("%s: segment %s is pinned: %v", c.name, l.Newest(), got)
			}
		})
	}
}
