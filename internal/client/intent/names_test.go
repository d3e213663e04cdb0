package intent

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestMemoryStopsGrowingWithTheNamesAskedAbout(t *testing.T) {
	for name, exist := range map[string]bool{"absent": false, "proven": true} {
		t.Run(name, func(t *testing.T) {
			const batch = 20_000
			d := New(host.Real, pki.ClusterID{}, nil)
			if exist {
				d.SetLimits(Limits{Blank: 1000, Proven: 5000})
			}
			var sizes []int
			for round := range 12 {
				for i := range batch {
					if h := d.Heads(fmt.Sprint(round, "/", i)); exist {
						h.Printed(Mark{}, head(1))
					}
				}
				sizes = append(sizes, liveHeap())
			}
			// Keeping them takes over 300 bytes each.
			if grown := sizes[11] - sizes[3]; grown > 8*batch*50 {
				t.Errorf("%d more names took %d more bytes", 8*batch, grown)
			}
			runtime.KeepAlive(d)
		})
	}
}

func TestHeadsThatAreInUseStayTheObjects(t *testing.T) {
	d := New(host.Real, pki.ClusterID{}, nil)
	d.SetLimits(Limits{Blank: 2, Proven: 2})
	blank, proven := d.Heads("blank"), d.Heads("proven")
	proven.Printed(Mark{}, head(1))
	for i := range 3000 {
		d.Heads(fmt.Sprint(i)).Printed(Mark{}, head(1))
	}
	if runtime.GC(); d.Heads("blank") != blank || d.Heads("proven") != proven {
		t.Error("an object has two sets of heads")
	}
}

func TestOnlyTheLongestUnusedHeadsAreForgotten(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		d := open(p, disk)
		d.SetLimits(Limits{Blank: 4, Proven: 100})
		remembered := func(object string) bool {
			_, cursor := d.Heads(object).Get()
			return cursor.Version > 0
		}
		d.Heads("idle").Printed(Mark{}, head(1))
		d.Heads("busy").Printed(Mark{}, head(1))
		for i := range 1000 {
			d.Heads(fmt.Sprint("absent/", i))
		}
		if runtime.GC(); !remembered("idle") {
			t.Error("absent names have pushed out a proven head")
		}
		for i := range 1000 {
			d.Heads(fmt.Sprint(i)).Printed(Mark{}, head(1))
			d.Heads("busy")
		}
		host.Sleep(ctx, p, time.Second)
		d.Heads("last").Printed(Mark{}, head(1))
		if runtime.GC(); !remembered("busy") || !remembered("last") || len(d.state.all) > 100 {
			t.Errorf("%d heads are kept, with the busy one: %v, and the last: %v", len(d.state.all), remembered("busy"), remembered("last"))
		}
	})
}

func TestAFullDirectoryAdmitsNoMoreHeadsAndKeepsItsOwn(t *testing.T) {
	d := New(host.Real, pki.ClusterID{}, nil)
	d.SetLimits(Limits{Blank: 2, Proven: 1000, Admitted: 3})
	for i := range 3000 {
		d.Heads(fmt.Sprint(i)).Printed(Mark{}, head(1))
	}
	if len(d.state.all) != 3 || d.state.all[0].object != "0" || len(d.names.kept) != 3+2 {
		t.Errorf("it stores %d heads, and holds %d", len(d.state.all), len(d.names.kept))
	}
}
