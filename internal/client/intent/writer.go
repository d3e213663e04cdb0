package intent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The writer is the one goroutine that touches the disk. It runs only while there is work, and holds the directory's
// lock from its first write until intents stop coming. So processes take turns, and an idle client holds no file.
const (
	// linger is how long the writer waits for another intent. The verdict of the last usually comes within it.
	linger = 20 * time.Millisecond
	// headsAfter is how long a busy writer leaves heads that have moved, since they may well move again.
	headsAfter = 2 * time.Second
	// retryAfter is how long the writer leaves what a failed write has not stored. After a wait for the lock it is headsAfter.
	retryAfter = 10 * time.Second
	// From gatherFrom intents on, the writer waits for more to share a write. With fewer, that would gather only a handful.
	gatherFrom = 8 * host.Crowd
	// The log is rewritten once it is this many times the state's size, plus the slack.
	garbageFactor = 4
	garbageSlack  = 1 << 20
	// A busy client has intents of about this many bytes under way at most. Any more are only waiting.
	busyIntentBytes = 64 << 20
)

// logFile is what the writer knows of the log.
type logFile struct {
	dir       host.Dir
	unmade    error         // This says why there is no directory, if the disk is full or read-only.
	reads     uint32        // This counts the reads of the log.
	lock      io.Closer     // This is nil unless the lock is held.
	file      host.File     // This is open while the lock is held, if the log exists.
	edition   uint64        // This is 0 if the log is missing or its header is damaged.
	end       int64         // The intact records end here, and the state has them all.
	last      []byte        // The log has these bytes just before that, unless an older copy of it has been put back.
	torn      bool          // Something else follows the intact records.
	failed    bool          // A write has failed, so the disk may not hold what reads return.
	readOnly  error         // This says why the file is open only for reading.
	named     bool          // This edition's directory entry is known to be durable.
	rewrite   *rewrite      // This is nil unless a rewrite is under way.
	sideFiles []string      // The queue or the log has these files' changes.
	turnEnds  time.Duration // The writer then looks whether another process wants the lock.
	wroteAt   time.Duration
	kept      int      // After a failed flush, so many changes of the queue are not worth another try.
	spare     []change // This is the queue's other buffer.
	records   []byte
}

func (d *Directory) startWriter() {
	if !d.running {
		d.running = true
		d.rt.Go(d.runWriter)
	}
}

func (d *Directory) unwritten() bool {
	return len(d.queue) > 0 || len(d.state.dirty) > 0 || (d.state.nodes.unlogged || d.state.home.unlogged || d.state.decisions.unlogged || len(d.state.acknowledgements.unlogged) > 0) && d.loaded.Load()
}

// owes reports whether the queue has a drop or an acknowledgement.
func (d *Directory) owes() bool { return slices.ContainsFunc(d.queue, change.owed) }

// unlocked runs f, which may wait, without the mutex.
func (d *Directory) unlocked(f func() error) error {
	d.mu.Unlock()
	defer d.mu.Lock()
	return f()
}

func (d *Directory) wait(ctx context.Context, signal host.Signal, timeout time.Duration) (woken bool) {
	d.mu.Unlock()
	defer d.mu.Lock()
	return signal.Wait(ctx, timeout)
}

func (d *Directory) pause(timeout time.Duration) (woken bool) {
	return d.wait(context.Background(), d.wake, timeout)
}

// dearStarts is how many dear steps one goroutine takes. If the writer took them all, the clients that share it
// would be limited to one core's system calls, and their next sync would wait.
const dearStarts = 8

func (d *Directory) answer(waiters []*waiter, err error) {
	var dear []*waiter
	for _, w := range waiters {
		w.err = cmp.Or(err, w.refusal)
		w.done.Store(true)
		switch {
		case w.err != nil || !w.sleeps.Swap(false):
			w.wake.Notify()
		case len(waiters) > dearStarts && w.next.IsDear():
			dear = append(dear, w)
		default:
			startAll(w)
		}
	}
	for chunk := range slices.Chunk(dear, dearStarts) {
		d.rt.Go(func() { startAll(chunk...) })
	}
}

func startAll(waiters ...*waiter) {
	for _, w := range waiters {
		if !w.next.Start() {
			w.wake.Notify()
		}
	}
}

func take(list *[]*waiter) (taken []*waiter) {
	taken, *list = *list, nil
	return taken
}

func (d *Directory) runWriter() {
	d.mu.Lock()
	defer d.mu.Unlock()
	var err error
	for lingerEnds := d.rt.Elapsed() + linger; ; {
		d.serveReaders()
		if len(d.savers) > 0 {
			d.gather()
			err = d.flush(false)
			lingerEnds = d.rt.Elapsed() + linger
			continue
		}
		// Readers don't extend the wait, or one that polls would keep the drops from the disk, and the lock from others.
		if left := lingerEnds - d.rt.Elapsed(); left > 0 && (len(d.readers) > 0 || !d.closed && d.pause(left)) {
			continue
		}
		if d.unwritten() || d.log.rewrite != nil || d.retryDue {
			d.retryDue = false
			err = d.flush(true)
		}
		if len(d.savers) == 0 {
			d.unlock()
		}
		// After a failure, only a drop that has come since is worth another try.
		if len(d.savers)+len(d.readers) == 0 && (err != nil && len(d.queue) <= d.log.kept || !d.unwritten()) {
			break
		}
		lingerEnds = d.rt.Elapsed() + linger
	}
	if errors.Is(err, host.ErrLocked) && d.unwritten() {
		d.retryIn(headsAfter)
	} else if err != nil && d.log.failed {
		d.retryIn(retryAfter)
	}
	if d.owes() {
		err = fmt.Errorf("%w: %w", ErrUnrecorded, err)
	} else if d.queue = nil; errors.Is(err, host.ErrLocked) || host.IsReadOnly(err) { // Only hints are lost.
		err = nil
	}
	d.unlockSender()
	d.answer(take(&d.closers), err)
	d.running, d.log.spare, d.log.records = false, nil, nil
}

// retryIn has the writer try again. Nothing else might start it, since heads that the log already lacks don't when they move.
func (d *Directory) retryIn(pause time.Duration) {
	if d.closed || d.retry != nil {
		return
	}
	closed := d.rt.NewSignal()
	d.retry = closed
	d.rt.Go(func() {
		closed.Wait(context.Background(), pause)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.retry, d.retryDue = nil, pause == retryAfter && !d.closed
		d.changed()
	})
}

func (d *Directory) serveReaders() {
	if readers := take(&d.readers); len(readers) > 0 {
		d.answer(readers, d.describe(d.read()))
	}
}

func (d *Directory) describe(err error) error {
	switch {
	case err == nil:
		return nil
	case d.log.dir == nil || errors.Is(err, host.ErrLocked):
		return fmt.Errorf("state directory: %w", err)
	}
	return fmt.Errorf("state directory %s: %w", d.log.dir, err)
}

// flush writes the queue, and answers those who wait for it.
func (d *Directory) flush(withHeads bool) error {
	wasSound := !d.log.failed
	savers, batch, err := d.writeQueue(withHeads)
	// Only the lock's holder makes a new log. So if another process is making one too, the lock is that of a directory which has gone.
	if (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)) && d.log.rewrite == nil {
		d.savers, d.queue, d.stale = append(savers, d.savers...), slices.Concat(batch, d.queue), true
		clear(batch)
		_ = d.remake() // The next write meets any error.
		savers, batch, err = d.writeQueue(withHeads)
	}
	if host.NoRoom(err) {
		d.discardUnsaved(batch)
	}
	if err != nil {
		if d.keepDrops(batch); wasSound && d.log.failed {
			d.log.kept = 0 // The next write makes a new log, which may well work.
		}
	}
	clear(batch)
	if err = d.describe(err); d.closed && len(savers) > 0 && errors.Is(err, host.ErrLocked) {
		err = fmt.Errorf("%w: %w", d.refusal, err)
	}
	for _, w := range savers {
		w.refusal = w.write.overtaken()
	}
	return d.unlocked(func() error {
		d.answer(savers, err)
		return err
	})
}

// writeQueue takes the queue and those who wait for it, and writes it.
func (d *Directory) writeQueue(withHeads bool) (savers []*waiter, batch []change, err error) {
	err = d.lock()
	if d.sweep(); err == nil && len(d.savers) > 0 {
		err = d.lockSender()
	}
	savers, batch = take(&d.savers), d.queue
	d.queue = d.log.spare[:0]
	if d.log.spare = batch; err == nil {
		err = d.write(batch, withHeads)
	}
	return savers, batch, err
}

// discardUnsaved forgets the new intents of a batch that has found no room. None of them will be sent.
// Otherwise each rewrite would need room for them all, and so could never free any for their repeats.
func (d *Directory) discardUnsaved(batch []change) {
	for _, c := range batch {
		if c.by != nil && d.state.intents[c.key].by == c.by {
			d.state.settle(c.key)
			c.by.discarded = true
		}
	}
}

// keepDrops puts the drops of a batch that has failed back in the queue. Its saves have failed for good.
func (d *Directory) keepDrops(batch []change) {
	d.queue = append(slices.DeleteFunc(slices.Clone(batch), func(c change) bool { return !c.owed() }), d.queue...)
	d.log.kept = len(d.queue)
}

// gather spaces the writes of a busy client on a quick disk, so that its intents share them, and then their sends.
func (d *Directory) gather() {
	if left := d.log.wroteAt + host.Gather - d.rt.Elapsed(); left > 0 && len(d.state.intents) >= gatherFrom {
		d.wait(context.Background(), d.rt.NewSignal(), left)
	}
	d.log.wroteAt = d.rt.Elapsed()
}

// openDir is called without the mutex.
func (d *Directory) openDir() error {
	if d.log.dir != nil {
		return nil
	}
	dir, err := d.open()
	if err == nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.log.dir = dir
	}
	return err
}

// remake makes the directory again, after someone has removed it. The locks have gone with it.
func (d *Directory) remake() error {
	d.unlock()
	d.state.sender.closeLock()
	return d.unlocked(func() error {
		_, err := d.open()
		return err
	})
}

func (l *logFile) closeFile() {
	if l.file != nil {
		_ = l.file.Close() // Whatever had to be durable has been synced.
		l.file = nil
	}
}

// write appends records that the state already has, or rewrites the log from the state.
func (d *Directory) write(batch []change, withHeads bool) (err error) {
	l := &d.log
	broken := l.edition == 0 || l.torn || l.failed
	if l.rewrite == nil && (broken || l.end > d.tolerated() || d.crowdsTheDisk()) {
		d.startRewrite(!broken && !withHeads && (d.busy() || len(d.state.all) > manyHeads))
	}
	d.writesBegun++
	rewrites := l.rewrite != nil && (l.rewrite.waiting || broken || withHeads)
	wroteNoIntent, err := d.writeOnce(rewrites, batch, withHeads)
	for tries := 2; host.NoRoom(err) && l.rewrite == nil; tries-- {
		sound, hasRoom := d.makeRoom()
		if tries == 0 || !hasRoom && (!sound || !rewrites) {
			break
		}
		if rewrites = hasRoom; rewrites { // Otherwise the batch may fit where a new log did not.
			d.startRewrite(false)
		}
		var again bool
		again, err = d.writeOnce(rewrites, batch, withHeads)
		wroteNoIntent = wroteNoIntent && again
	}
	if wroteNoIntent {
		d.writesBegun--
	} else {
		d.writesEnded++
	}
	if l.failed = err != nil; !l.failed {
		l.removeSideFiles()
	}
	return err
}

func (d *Directory) writeOnce(rewrites bool, batch []change, withHeads bool) (wroteNoIntent bool, err error) {
	l, r, now := &d.log, d.log.rewrite, d.rt.Elapsed()
	if rewrites {
		err = d.finishRewrite()
		return !r.filled, err
	}
	if !withHeads {
		now -= headsAfter
	}
	if l.records = l.records[:0]; r == nil { // Heads that move during a rewrite wait for the new log.
		l.records = d.state.appendDirty(l.records, now)
	}
	err = d.unlocked(func() (err error) {
		wroteNoIntent, err = l.append(batch)
		return err
	})
	return wroteNoIntent, err
}

func (d *Directory) busy() bool { return len(d.state.intents) >= host.Crowd }

// tolerated is the size beyond which the log is rewritten.
func (d *Directory) tolerated() int64 {
	size := int64(d.state.size())
	switch {
	case d.closed: // The next process has to read it all before its first call.
		return size*3/2 + garbageSlack
	case d.busy(): // Its garbage comes so fast that rewrites would be much of its work.
		return garbageFactor*(size+2*int64(d.state.headBytes+min(d.state.intentBytes, busyIntentBytes))) + garbageSlack
	}
	return garbageFactor*size + garbageSlack
}

// append also reports whether it ran out of space before the end of its first intent.
func (l *logFile) append(batch []change) (wroteNoIntent bool, _ error) {
	firstEnds := 0
	for _, c := range batch {
		if l.records = c.appendTo(l.records); c.request != nil {
			firstEnds = cmp.Or(firstEnds, len(l.records))
		}
	}
	if _, err := l.file.WriteAt(l.records, l.end); err != nil {
		size, unknown := l.file.Size() // An os.File counts no byte of a write that fails partway.
		return host.NoRoom(err) && unknown == nil && size < l.end+int64(firstEnds), err
	}
	if l.advance(l.records); !slices.ContainsFunc(batch, change.needsSync) {
		return false, nil
	}
	if err := l.file.Sync(); err != nil || l.named {
		return false, err
	}
	l.named = true // The process that made this edition may have died before it synced the directory.
	return false, l.dir.SyncDir()
}
