package intent

import (
	"context"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A gateway turns away a write that may have been sent before an Open (gateway/opens.go). To spare the writes that follow it,
// reconcile waits until each gateway has seen its Open. No verdict depends on that wait.
//
// Each mark has a range of lock numbers, and a watcher locks one in the range of the last mark that it has confirmed.

const (
	firstWatching, lastWatching = 1 << 40, 1<<41 - 1
	watchersOfMark              = 1 << 20
	// maxWatcherWait is how long a watcher that is paused holds an Open up.
	maxWatcherWait = 2 * time.Second
	// WatcherPoll is how often an idle watcher should look for Opens.
	WatcherPoll = 100 * time.Millisecond
)

func firstWatcherOf(mark uint64) uint64 { return firstWatching | mark*watchersOfMark&lastWatching }

// OpensWatcher follows the Opens of all objects.
type OpensWatcher struct {
	directory *Directory

	// The directory's lock guards these.
	seen, confirmed uint64
	lock            io.Closer
	lockedIn        uint32 // Directory.logs had this value then. A restore may have replaced the lock's file with the log.
	closed          bool
}

// WatchOpens returns a watcher, which must be closed once it has confirmed anything.
func (d *Directory) WatchOpens() *OpensWatcher { return &OpensWatcher{directory: d} }

// Look is [Directory.Opens], and notes what Confirm will confirm.
func (w *OpensWatcher) Look(ctx context.Context) OpenCount {
	d := w.directory
	d.Opens(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	w.seen = d.state.lastMark
	return d.state.opens
}

// Confirm shows other processes that the watcher has acted on its last look.
func (w *OpensWatcher) Confirm() {
	d := w.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	log := d.logs.Load()
	if w.closed || d.log.dir == nil || w.lock != nil && w.confirmed == w.seen && log == w.lockedIn {
		return
	}
	next, _ := d.log.dir.LockNumber(fileName, firstWatcherOf(w.seen)+host.Random()%watchersOfMark) // Without it, nobody waits for this watcher.
	w.unlock()
	w.lock, w.confirmed, w.lockedIn = next, w.seen, log
}

// Close lets Opens go on without this watcher.
func (w *OpensWatcher) Close() {
	w.directory.mu.Lock()
	defer w.directory.mu.Unlock()
	w.closed = true
	w.unlock()
}

func (w *OpensWatcher) unlock() {
	if w.lock != nil {
		_ = w.lock.Close() // Nothing was written through it.
		w.lock = nil
	}
}

// AwaitWatchers waits a short while for every watcher to confirm the latest Open.
func (d *Directory) AwaitWatchers(ctx context.Context) {
	for end := d.rt.Elapsed() + maxWatcherWait; d.hasLaggingWatcher() && d.rt.Elapsed() < end && host.Sleep(ctx, d.rt, 10*time.Millisecond); {
		d.Opens(ctx) // A watcher may have gone on to a later Open.
	}
}

func (d *Directory) hasLaggingWatcher() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.log.dir == nil {
		return false
	}
	first := firstWatcherOf(d.state.lastMark)
	below, _ := d.log.dir.IsAnyNumberLocked(fileName, firstWatching, first-1) // An error only ends the wait.
	above, _ := d.log.dir.IsAnyNumberLocked(fileName, first+watchersOfMark, lastWatching+1)
	return below || above
}
