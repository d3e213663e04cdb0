// Package intent is the client's state directory: the requests that have no verdict yet and, for each object,
// the newest proven head. All of it is a hint, never the truth:
// losing any part can't make a verdict wrong.
//
// The directory holds one append-only log. Intents are synced before Save returns, and share their syncs.
// Their drops are synced a moment later. Everything else is written a moment later too, without a sync of its own.
package intent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Store keeps requests from before they are sent until they have a verdict. It is safe for concurrent use.
type Store interface {
	// Save stores a request in place of any other with that object and ID, and returns once it would survive
	// a power cut. It may keep the slice. If it fails before ctx has ended, it must not have stored the request.
	Save(ctx context.Context, object string, id proof.ID, request []byte) error
	// Load returns the stored request, or nil if there is none.
	Load(ctx context.Context, object string, id proof.ID) ([]byte, error)
	// Unsettled returns the IDs of an object's stored requests.
	Unsettled(ctx context.Context, object string) ([]proof.ID, error)
	// Settle drops a request, if it is there. One that stays, or comes back after a crash, is taken to be in doubt.
	Settle(object string, id proof.ID)
}

// maxIntentBytes bounds the unsettled requests, which are also held in memory.
const maxIntentBytes = 1 << 30

// ErrMayBeSaved comes with the error of a save whose request may be in the store all the same.
var ErrMayBeSaved = errors.New("it may have been saved all the same")

// ErrUnrecorded is Close's error if a drop, or the acknowledgement of a loss, could not be made durable.
var ErrUnrecorded = errors.New("cannot record that an intent was settled or a loss acknowledged, so that must be done again")

var errClosed = errors.New("the state directory is closed")

// Directory is a Store that also keeps heads. It is safe for concurrent use, and beside other processes.
type Directory struct {
	rt      host.Runtime
	cluster pki.ClusterID
	open    func() (host.Dir, error) // This is nil if nothing is to be stored.
	log     logFile                  // Only the writer uses this.
	command bool                     // This process is the ledgerlock command.

	storedNowhere uint64 // This stands in for the identity while there is no directory.

	limits Limits
	names  names

	// These are read without the lock:
	certificates sync.Map      // These are keyed by SignerID.
	loaded       atomic.Bool   // The log has been read.
	logs         atomic.Uint32 // This counts how often another log has taken the place of the one that was read.

	mu       sync.Mutex
	state    state
	writes   writes
	queue    []change  // The state has these changes, and the log lacks them.
	savers   []*waiter // These wait for the queue to be durable.
	readers  []*waiter // These wait for the state to have all of the log.
	closers  []*waiter // These wait for the writer to end.
	wake     host.Signal
	running  bool  // The writer's goroutine is running.
	current  bool  // The writer holds the lock and has read the log, so nobody else has added to it.
	blocked  error // This says why the writer can't have the lock.
	closed   bool
	refusal  error       // This ends the uses of a closed directory.
	stale    bool        // The savers or the queue have entries of calls that have given up.
	retry    host.Signal // While this is set, a goroutine waits to start the writer again. Close ends its wait.
	retryDue bool        // A write has failed, and the writer is to try again even if nothing is new.
	// These count the writes that may have put an intent on the disk. They differ while one is under way.
	writesBegun, writesEnded uint64

	holding bool     // While this is set, Settle leaves its work to Release.
	held    []change // Settle has been asked to make these meanwhile.
}

type waiter struct {
	wake    host.Notifier
	err     error
	done    atomic.Bool // Once this is set, err may be read.
	next    Starter
	write   Write       // A saver's request belongs to this write.
	refusal error       // The writer has found that the request must not be sent.
	sleeps  atomic.Bool // The waiter is asleep, so the writer may start next in place of waking it.

	// The directory's mutex guards these. They spare a search of the lists for each call that gives up.
	gone      bool // It no longer waits.
	withdrawn bool // Its intent must not be written.
	discarded bool // The writer has found no room for its intent, and has taken that out of the state.
}

// Starter is what follows a save. The writer starts it, so that the saver needs waking only for the result:
// waking a goroutine costs a busy client more than sealing its contents.
type Starter interface {
	// Start never waits. It reports whether it took the step, whose result will notify the saver.
	Start() bool
	// IsDear reports whether Start is likely to make a system call.
	IsDear() bool
}

// New returns a cluster's state directory. It calls open when it first needs the disk.
// With a nil open it keeps heads in memory, and is no Store.
func New(rt host.Runtime, cluster pki.ClusterID, open func() (host.Dir, error)) *Directory {
	d := &Directory{rt: rt, cluster: cluster, open: open, limits: defaultLimits, names: names{kept: map[string]*Heads{}}, wake: rt.NewSignal()}
	d.storedNowhere = host.Random()
	d.loaded.Store(open == nil)
	return d
}

// await joins a list of the writer's, and returns its answer. It unlocks while it waits.
func (d *Directory) await(ctx context.Context, list *[]*waiter) error {
	signal := d.rt.NewSignal()
	w := &waiter{wake: signal}
	d.join(list, w)
	d.wait(ctx, signal, host.Forever)
	return d.leave(ctx, w)
}

func (d *Directory) join(list *[]*waiter, w *waiter) {
	if *list = append(*list, w); len(*list) == 1 {
		d.startWriter()
		d.wake.Notify()
	}
}

// leave returns the writer's answer, or why there is none.
func (d *Directory) leave(ctx context.Context, w *waiter) error {
	if w.done.Load() {
		return w.err
	}
	w.gone, d.stale = true, true
	if d.blocked != nil {
		return fmt.Errorf("%w: %w", d.blocked, context.Cause(ctx))
	}
	return fmt.Errorf("waiting for the state directory: %w", context.Cause(ctx))
}

// Ready reads the log, unless that has been done. It comes before any use of the heads, and never waits for the lock.
func (d *Directory) Ready(ctx context.Context) error {
	if d.loaded.Load() {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.refresh(ctx)
}

// Refresh is Ready, and also takes in what other processes have written since. It comes before each call.
func (d *Directory) Refresh(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == nil || d.closed && d.loaded.Load() { // The call itself then finds the client closed.
		return nil
	}
	return d.refresh(ctx)
}

// Reading is a Refresh that is under way.
type Reading struct {
	directory *Directory
	waiter    waiter
}

// StartRefresh is a Refresh that never waits. It returns nil if there is nothing to wait for.
func (d *Directory) StartRefresh(wake host.Notifier) *Reading {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == nil || d.closed || d.current {
		return nil
	}
	r := &Reading{directory: d, waiter: waiter{wake: wake}}
	d.join(&d.readers, &r.waiter)
	return r
}

// Poll reports whether the read has ended, as it does with ctx. If not, the caller will be notified when it has.
func (r *Reading) Poll(ctx context.Context) (ended bool, _ error) {
	if r == nil || !r.waiter.done.Load() && ctx.Err() == nil {
		return r == nil, nil
	}
	r.directory.mu.Lock()
	defer r.directory.mu.Unlock()
	return true, r.directory.leave(ctx, &r.waiter)
}

// Reread takes in all that other processes have written by now. It never waits for the lock.
func (d *Directory) Reread(ctx context.Context) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open == nil || d.closed {
		return nil
	}
	return d.await(ctx, &d.readers)
}

// refresh takes in what other processes have written.
func (d *Directory) refresh(ctx context.Context) error {
	switch {
	case d.closed:
		return d.refusal
	case d.current:
		return nil
	}
	return d.await(ctx, &d.readers)
}

// Save implements Store. While another process writes, it waits for its turn.
func (d *Directory) Save(ctx context.Context, object string, id proof.ID, request []byte) error {
	signal := d.rt.NewSignal()
	s, err := d.StartSave(object, id, request, signal, nil)
	for ended := err != nil; !ended; ended, err = s.Poll(ctx) {
		signal.Wait(ctx, host.Forever)
	}
	return err
}

// Saving is a request on its way to the disk.
type Saving struct {
	directory *Directory
	key       key
	waiter    waiter
	// writesBefore is the number of writes that had ended before the state had the request.
	writesBefore uint64
}

// StartSave is a Save that never waits. Once the request is durable the writer starts next, unless that is nil
// or the saver has polled meanwhile. If it starts nothing, as after any error, it notifies the saver.
func (d *Directory) StartSave(object string, id proof.ID, request []byte, wake host.Notifier, next Starter) (*Saving, error) {
	return d.StartSaveFor(Write{}, object, id, request, wake, next)
}

// StartSaveFor is StartSave for a request of that write. If it ends with ErrOvertaken, the request has been saved.
func (d *Directory) StartSaveFor(w Write, object string, id proof.ID, request []byte, wake host.Notifier, next Starter) (*Saving, error) {
	k := key{object, id}
	s := &Saving{directory: d, key: k, waiter: waiter{wake: wake, next: next, write: w}}
	s.waiter.sleeps.Store(next != nil)
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.closed:
		return nil, d.refusal
	case w.err != nil:
		return nil, w.err
	case d.state.intentBytes+len(request) > maxIntentBytes && d.state.intents[k].request == nil: // A retry is how room is made.
		return nil, fmt.Errorf("the requests without a verdict are at their limit of %d bytes: open or reconcile their objects", maxIntentBytes)
	}
	c := change{key: k, saved: saved{request, d.state.sender.own(), &s.waiter}}
	s.writesBefore = d.writesEnded
	d.state.save(c.key, c.saved)
	d.queue = append(d.queue, c)
	d.join(&d.savers, c.by)
	return s, nil
}

// Poll reports whether the save has ended, as it does with ctx. If not, the saver will be notified when it has.
// After an error the request must not be sent, and next is never started. Unless that matches ErrMayBeSaved, no log will ever have it.
func (s *Saving) Poll(ctx context.Context) (ended bool, _ error) {
	d, w := s.directory, &s.waiter
	w.sleeps.Store(false)
	if done := w.done.Load(); done && w.err == nil || !done && ctx.Err() == nil {
		return done, nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.leave(ctx, w)
	switch {
	case err == nil:
	case d.writesBegun != s.writesBefore, !w.discarded && d.state.intents[s.key].by != w:
		err = fmt.Errorf("%w (%w)", err, ErrMayBeSaved)
	case !w.discarded:
		d.state.settle(s.key)
		w.withdrawn, d.stale = true, true
	}
	return true, err
}

// sweep takes the calls that have given up out of the savers and the queue.
func (d *Directory) sweep() {
	if d.stale {
		d.savers = slices.DeleteFunc(d.savers, func(w *waiter) bool { return w.gone })
		d.queue, d.stale = slices.DeleteFunc(d.queue, change.withdrawn), false
	}
}

// Load implements Store.
func (d *Directory) Load(ctx context.Context, object string, id proof.ID) ([]byte, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.refresh(ctx)
	return slices.Clone(d.state.intents[key{object, id}].request), err
}

// TryLoad is a Load that never waits. It works while the writer is at work, since no other process can then add to the log.
func (d *Directory) TryLoad(object string, id proof.ID) (request []byte, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.state.intents[key{object, id}].request), d.current && !d.closed
}

// Unsettled implements Store. The IDs rise.
func (d *Directory) Unsettled(ctx context.Context, object string) ([]proof.ID, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.refresh(ctx)
	return d.state.idsOf(object), err
}

// Settle implements Store.
func (d *Directory) Settle(object string, id proof.ID) { d.Drop(object, id) }

// Drop is Settle, and reports whether the directory has let go of every request that it has made durable under the ID.
func (d *Directory) Drop(object string, id proof.ID) (dropped bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := change{key: key{object, id}}
	if d.holding {
		d.held = append(d.held, c)
		return false
	}
	if d.note(c) && d.closed { // The verdict came just as the client was closed.
		_ = d.await(context.Background(), &d.closers) // There is nobody left to tell of a failure.
	}
	return true
}

// note makes a change that nobody waits for, and reports whether it had any effect.
func (d *Directory) note(c change) (found bool) {
	if found = d.state.make(c); found {
		d.queue = append(d.queue, c)
		d.changed()
	}
	return found
}

func (d *Directory) changed() {
	if d.open != nil && !d.closed {
		d.startWriter()
	}
}

// Close writes what the log lacks. If another process keeps the lock, or the directory is read-only, the hints are dropped.
// It fails if a drop can't be made durable, since that intent will look as if it were in doubt.
func (d *Directory) Close() error { return d.CloseWith(errClosed) }

// CloseWith is Close with the error for later uses, and for the saves that still wait for the lock.
func (d *Directory) CloseWith(refusal error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed, d.refusal = true, refusal
	if d.open == nil {
		return nil
	}
	if d.retry != nil {
		d.retry.Notify()
	}
	defer d.unlockSender()
	if !d.running && !d.unwritten() {
		return nil
	}
	return d.await(context.Background(), &d.closers)
}
