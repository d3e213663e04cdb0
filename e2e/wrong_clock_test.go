package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
)

// One node's clock is up to an hour wrong, and jumps. Each of the others is killed in turn, so that it serves and leads beside only one right clock.
func TestOneWrongClockMisdatesNoReceiptWhileNodesFail(t *testing.T) {
	long(t)
	t.Parallel()
	wrong, installed := buildWithWrongClocks(t), filepath.Join(t.TempDir(), "ledgerlock")
	install(t, must(local.Binary()), installed)
	c := start(t, local.Options{Shards: 4, Binary: installed})
	began, load := time.Now(), c.startLoad()
	install(t, wrong, installed)
	check(t, c.Restart("node-1"))
	c.admin().run(ok, "status", "--wait", patience.String())
	install(t, must(local.Binary()), installed)
	for _, name := range []string{"node-2", "node-3"} {
		check(t, c.Kill(name))
		load.progress()
		check(t, c.Restart(name))
		c.admin().run(ok, "status", "--wait", patience.String())
	}
	load.finish(0)

	earliest, latest := began.Add(-clock.Tolerance), time.Now().Add(clock.Tolerance)
	for i := range load.writers {
		for _, v := range load.writers[i].committed {
			for _, date := range []time.Time{v.Receipt.Time, v.ID.Time()} {
				if date.Before(earliest) || date.After(latest) {
					t.Fatalf("a commit from after %v is dated %v: %v", began, date, v)
				}
			}
		}
	}
}
