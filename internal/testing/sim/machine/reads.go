package machine

import (
	"bytes"
	"context"
	"time"
)

// A store reads its files while it holds locks, so a task can't be suspended in a read. Instead it goes on ahead of
// the world: its clock shows when the read would have ended, and its next wait lasts at least until then.

// ChargeRead makes the running task pay for a read of so many bytes. It is for files that share the disk, such as a store's.
func (d *Disk) ChargeRead(size int) {
	w := d.world
	if d.ReadTime == 0 && d.ReadRate == 0 || w.current == nil {
		return
	}
	end := w.taskTime()
	if d.OnRead != nil {
		d.OnRead(end)
	}
	if d.ReadRate > 0 {
		d.readUntil = max(d.readUntil, end) + time.Duration(size)*time.Second/time.Duration(d.ReadRate)
		end = d.readUntil
	}
	w.current.readsEnd = end + d.ReadTime
}

// chargeRemoval suspends the running task while the disk frees a file.
func (d *Disk) chargeRemoval() {
	if w := d.world; d.RemoveTime > 0 && w.current != nil {
		d.readUntil = max(d.readUntil, w.taskTime()) + d.RemoveTime
		w.wait(context.Background(), d.readUntil-w.taskTime())
	}
}

// chargeWeakSector does suspend the task, so its store must not be swept or closed meanwhile.
func (d *Disk) chargeWeakSector(read []byte) {
	if w := d.world; d.WeakSector != nil && w.current != nil && bytes.Contains(read, d.WeakSector) {
		w.wait(context.Background(), 10*time.Second)
	}
}

// taskTime is the true time as the running task has it.
func (w *World) taskTime() time.Duration {
	if w.current == nil {
		return w.now
	}
	return max(w.now, w.current.readsEnd)
}
