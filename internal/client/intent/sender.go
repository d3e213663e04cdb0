package intent

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// sender lets other processes see that this one is still running. Each intent that it saves carries its number,
// and it holds the lock on that number, which the system takes back when the process ends.
//
// Invariant: the lock is taken before any intent with its number is written, and is held until all those have been
// dropped or the directory is closed. No number is locked twice.
type sender struct {
	number  uint64 // This is 0 from when the lock is let go until the next save.
	intents int    // The state has so many intents with that number.
	lock    io.Closer
}

// own returns this process's number, for an intent that it is about to save.
func (s *sender) own() uint64 {
	if s.number == 0 {
		s.number = host.Random() | 1
	}
	return s.number
}

// count notes that the state has gained or lost an intent.
func (s *sender) count(v saved, change int) {
	if v.sender != 0 && v.sender == s.number {
		s.intents += change
	}
}

func (s *sender) closeLock() {
	if s.lock != nil {
		_ = s.lock.Close() // Nothing was written through it.
		s.lock = nil
	}
}

// lockSender is for the writer, before it writes intents.
func (d *Directory) lockSender() (err error) {
	if s := &d.state.sender; s.lock == nil {
		s.lock, err = d.log.dir.LockNumber(fileName, s.own())
	}
	return err
}

// unlockSender lets go of the lock if it is no longer needed, so that an idle client holds no file.
func (d *Directory) unlockSender() {
	if s := &d.state.sender; d.closed || s.intents == 0 && !d.owes() {
		s.closeLock()
		*s = sender{}
	}
}

// Abandoned returns the IDs of an object's intents whose process has ended, or has closed its client. They rise.
func (d *Directory) Abandoned(ctx context.Context, object string) ([]proof.ID, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.refresh(ctx); err != nil {
		return nil, err
	}
	ended := map[uint64]bool{}
	for _, id := range d.state.idsOf(object) {
		ended[d.state.intents[key{object, id}].sender] = true
	}
	if len(ended) == 0 {
		return nil, nil
	}
	for _, number := range slices.Sorted(maps.Keys(ended)) {
		if number == 0 { // An earlier release has named no sender.
			continue
		}
		running, err := d.log.dir.IsNumberLocked(fileName, number)
		if err != nil {
			return nil, d.describe(err)
		}
		ended[number] = !running
	}
	// A process that has ended has written all that it ever will, but perhaps only just now.
	err := d.await(ctx, &d.readers)
	return slices.DeleteFunc(d.state.idsOf(object), func(id proof.ID) bool { return !ended[d.state.intents[key{object, id}].sender] }), err
}
