package e2e

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// keys runs a keys command, and tells the load what it reports as retired.
func (l *load) keys(args ...string) uint64 {
	l.t.Helper()
	var report struct {
		RetiredBelow uint64 `json:"retired_below"`
	}
	cmd := l.admin().run(ok, slices.Concat([]string{"keys"}, args, []string{"--json"})...)
	check(l.t, json.Unmarshal([]byte(cmd.stdout.String()), &report))
	l.retiredBelow.Store(report.RetiredBelow)
	return report.RetiredBelow
}

// spans requires that every chain's key generations never fall, and take at least this many values.
func (l *load) spans(generations int) {
	l.t.Helper()
	for i := range l.writers {
		w, seen := &l.writers[i], 1
		for j := 1; j < len(w.committed); j++ {
			before, after := w.committed[j-1].Receipt, w.committed[j].Receipt
			if after.KeyGeneration < before.KeyGeneration {
				l.t.Errorf("%s went from %+v back to %+v", w.object, before, after)
			}
			if after.KeyGeneration > before.KeyGeneration {
				seen++
			}
		}
		if seen < generations {
			l.t.Errorf("%s was sealed under %d generations, want %d", w.object, seen, generations)
		}
	}
}

func TestRotationUnderLoadClosesNothing(t *testing.T) {
	t.Parallel()
	load := start(t, local.Options{Shards: 4}).startLoad()
	for range 4 {
		if before, after := load.retiredBelow.Load(), load.keys("rotate"); after <= before {
			t.Fatalf("rotate left the retired generations below %d", after)
		}
		load.progress()
	}
	load.finish(0)
	load.spans(5)
}

func TestScheduledRotationUnderLoadClosesNothing(t *testing.T) {
	t.Parallel()
	load := start(t, local.Options{RotateEvery: 3 * time.Second}).startLoad()
	goal := max(load.keys("status"), 1) + 2
	eventually(t, "two more generations are retired", func() bool { return load.keys("status") >= goal })
	load.progress()
	load.finish(0)
	load.spans(3)
}

func TestEmergencyRotationClosesEachWriterOnceAtMost(t *testing.T) {
	t.Parallel()
	load := start(t, local.Options{}).startLoad()
	load.keys("rotate", "--emergency")
	load.progress()
	load.finish(1)
	load.spans(2)
	for i := range load.writers {
		for _, v := range load.writers[i].closed {
			if v.Closure.Reason != ledgerlock.KeyRetired {
				t.Errorf("%s was closed: %+v", v.Object, v.Closure)
			}
		}
	}
}
