package anchor_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestDistanceIsWhatOtherZonesAddToARoundTrip(t *testing.T) {
	const ms = time.Millisecond
	r := newWarmRig(t, 3)
	r.SetRoundTrip("a", "b", 20*ms)
	r.SetRoundTrip("a", "c", 60*ms)
	for i, zone := range []string{"a", "b", "c"} {
		r.anchors[i].Site = zone
	}
	n := r.start().joinsWith(1)
	n.machine.Site = "a"
	is := func(want time.Duration) {
		t.Helper()
		for range 15 {
			must.Equal(t, n.stores(2), true)
			r.RunFor(900 * ms)
		}
		must.Equal(t, n.set.Distance().Round(5*ms), want)
	}
	is(0)

	for i, s := range r.anchors {
		r.cluster.Anchors[i].Zone = s.Site
	}
	n.set.Locate("a", r.cluster.Anchors)
	is(20 * ms)
	r.anchors[1].disk.SyncTime, r.anchors[1].disk.Steady = 30*ms, true
	is(20 * ms)
	n.machine.Delay = 100 * ms
	is(20 * ms)
	r.switchOff(r.anchors[1])
	is(60 * ms)
	r.SetRoundTrip("a", "c", 80*ms)
	is(80 * ms)
}
