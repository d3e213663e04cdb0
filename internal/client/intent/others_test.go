package intent

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// These tests have another process in the way.

func TestHeadsThatCouldNotBeWrittenAreWrittenLater(t *testing.T) {
	for _, obstacle := range []string{"lock", "full disk"} {
		w := machine.NewWorld(t, 1)
		disk := w.NewDisk("state")
		run(t, w, func(p *machine.Process) {
			d := open(p, disk)
			check(t, d.Save(ctx, object, id(1), request(1, 1)))
			host.Sleep(ctx, p, time.Second)
			lock, err := p.Dir(disk).Lock()
			if check(t, err); obstacle == "full disk" {
				disk.Full = true
				check(t, lock.Close())
			}
			prove(d, 1)
			host.Sleep(ctx, p, 5*time.Second)
			prove(d, 2)
			if disk.Full = false; obstacle == "lock" {
				check(t, lock.Close())
			}
			host.Sleep(ctx, p, 15*time.Second)
			after := open(p, disk.Copy())
			check(t, after.Ready(ctx))
			if proven, _ := after.Heads(object).Get(); proven != head(2) {
				t.Errorf("after a %s the log has version %d", obstacle, proven.Version)
			}
			check(t, d.Close())
			check(t, after.Close())
		})
	}
}
