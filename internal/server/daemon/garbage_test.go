package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyALargeHeapOfContentsIsCollectedSooner(t *testing.T) {
	const mib = 1 << 20
	must.Equal(t, garbagePercent(450*mib, 20*mib, false, 0), 100)
	must.Equal(t, garbagePercent(2000*mib, 900*mib, false, 0), 100) // Many connections make such a heap.
	must.Equal(t, garbagePercent(700*mib, 20*mib, false, 0), 50)
	must.Equal(t, garbagePercent(8000*mib, 20*mib, false, 0), 25)
}

func TestAHeapThatCanStayWithinTheManualsMemoryDoes(t *testing.T) {
	const mib = 1 << 20
	for live := uint64(100 * mib); live <= 920*mib; live += 4 * mib {
		must.Equal(t, live+live*uint64(garbagePercent(live, live/2, true, 24))/100 <= 1153*mib, true)
	}
}

func TestABusyNodeGetsRoomUpToALimit(t *testing.T) {
	const mib = 1 << 20
	must.Equal(t, garbagePercent(120*mib, 50*mib, true, 15_000), 575)
	must.Equal(t, garbagePercent(450*mib, 100*mib, true, 15_000), 150)
	must.Equal(t, garbagePercent(320*mib, 20*mib, true, 0), 200) // A fleet that sends datagrams has no connections.
	must.Equal(t, garbagePercent(320*mib, 20*mib, false, 0), 100)
	must.Equal(t, garbagePercent(500*mib, 50*mib, true, 24), 100)
	must.Equal(t, garbagePercent(2000*mib, 900*mib, true, 200_000), 100)
}

func TestANodeThatFetchesLimitsItsGarbageOnlyUntilItServes(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(usualPercent))
	percent := func() uint64 {
		setting := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(setting)
		return setting[0].Value.Uint64()
	}
	contents := make([]byte, 700<<20) // No page of it is touched.
	runtime.GC()
	stop := limitGarbage(t.Context())
	for end := time.Now().Add(time.Minute); percent() == usualPercent && time.Now().Before(end); {
		time.Sleep(loadTick)
	}
	must.Equal(t, percent() < usualPercent, true)
	stop()
	must.Equal(t, percent(), usualPercent)
	runtime.KeepAlive(contents)
}
