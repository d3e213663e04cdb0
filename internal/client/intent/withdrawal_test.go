package intent

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestASaveThatGaveUpOnTheLockIsNeverWritten(t *testing.T) {
	w := machine.NewWorld(t, 1)
	disk := w.NewDisk("state")
	run(t, w, func(p *machine.Process) {
		d := open(p, disk)
		check(t, d.Save(ctx, object, id(3), request(3, 100))) // A new log is written from the state, and not from the queue.
		host.Sleep(ctx, p, time.Minute)
		lock, err := p.Dir(disk).Lock()
		check(t, err)
		limited, _ := p.WithTimeout(time.Second)
		if err := d.Save(limited, object, id(1), request(1, 100)); err == nil || errors.Is(err, ErrMayBeSaved) {
			t.Errorf("the save gives %v", err)
		}
		check(t, lock.Close())
		check(t, d.Save(ctx, object, id(2), request(2, 100)))
	})
	if log := disk.Durable(fileName); bytes.Contains(log, request(1, 100)) || !bytes.Contains(log, request(2, 100)) {
		t.Error("the log has the withdrawn intent, or lacks the other")
	}
}
