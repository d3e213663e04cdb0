package daemon

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyALargeHeapOfContentsIsCollectedSooner(t *testing.T) {
	const mib = 1 << 20
	must.Equal(t, garbagePercent(450*mib, 20*mib, 0), 100)
	must.Equal(t, garbagePercent(2000*mib, 900*mib, 0), 100) // Many connections make such a heap.
	must.Equal(t, garbagePercent(900*mib, 20*mib, 0), 50)
	must.Equal(t, garbagePercent(8000*mib, 20*mib, 0), 25)
}

func TestOnlyABurstOnAHeapOfConnectionsIsCollectedLater(t *testing.T) {
	const mib = 1 << 20
	must.Equal(t, garbagePercent(100*mib, 50*mib, 600*mib), 400)
	must.Equal(t, garbagePercent(100*mib, 50*mib, 150*mib), 100)
	must.Equal(t, garbagePercent(100*mib, 5*mib, 600*mib), 100)
	must.Equal(t, garbagePercent(300*mib, 50*mib, 6000*mib), 100)
}
