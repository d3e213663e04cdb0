package ledgerlock

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// An intent that has reached the disk is sent by the next call with its ID, whatever that call's contents are.
// So a write whose save has failed may return an error only if no crash can leave its intent behind.
func TestAWriteWhoseIntentMayHaveReachedTheDiskIsUnknown(t *testing.T) {
	for name, c := range map[string]struct {
		spoil   func(*stage, *machine.Disk)
		unknown bool
	}{
		"the sync is slow": {func(s *stage, d *machine.Disk) { s.After(time.Minute, d.Stall()) }, true},
		"the disk fails":   {func(_ *stage, d *machine.Disk) { d.FailNext = machine.StoredAnyway }, true},
		"the disk is full": {func(_ *stage, d *machine.Disk) { d.Full = true }, false},
		"the lock is another's": {func(s *stage, d *machine.Disk) {
			lock := must.Get(s.app.Dir(d).Lock())
			s.app.Go(func() { host.Sleep(s.ctx, s.app, 2*time.Second); must.Do(lock.Close()) })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *stage) {
				disk := s.NewDisk("state")
				client := s.clientOn(disk)
				s.put(client, "a")
				s.sleep(time.Second)
				id := must.Get(client.NewID(s.ctx))
				c.spoil(s, disk)
				v, err := client.Put(s.within(time.Second), object, []byte("withdrawn"), WithID(id))
				s.equal("unknown", err == nil && v.Outcome == Unknown && v.Cause != nil, c.unknown)
				if disk.Full = false; c.unknown {
					return
				}
				s.put(client, "b")
				s.equal("files", len(disk.Names()), 1)
				s.equal("the log has it", bytes.Contains(disk.Durable(disk.Names()[0]), id[:]), false)
			})
		})
	}
}
