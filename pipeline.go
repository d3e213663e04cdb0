package ledgerlock

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Pipeline makes many writes and reads at once, without a goroutine for each. It is safe for concurrent use, and needs no closing.
//
// Each method starts the write of the blocking call that it is named after, and returns without waiting for the verdict.
// It waits only while the pipeline is full. If it returns an error, as for a bad name or a ctx that ended during that wait,
// nothing was sent and done is not called. Otherwise done is called exactly once, with what the blocking call would
// have returned: an error if nothing was sent, or else a verdict, which is Unknown if ctx ended first.
// The contents must not change until then. A read follows the same rules, and counts as a write. Its contents count once they
// arrive. If there is no room for them then, it waits for room, and reads again.
//
// The pipeline's own goroutine calls done, for one write at a time, and all other verdicts wait meanwhile.
// So done should be quick, and must not call the pipeline's methods, which may be waiting for it.
//
// Writes end in any order. Those to one object race as blocking calls would, so start each after the verdict of the last.
type Pipeline struct {
	client *Client
	loop   *loop
}

// PipelineLimits bound the writes that a pipeline has under way, and so its memory. A field that is 0 takes its default.
type PipelineLimits struct {
	// Writes is their number. The default is 4,096.
	Writes int
	// Bytes is the size of their contents. The default is 64 MiB. A write that is larger goes alone.
	Bytes int
}

// Pipeline returns a new pipeline.
func (c *Client) Pipeline(limits PipelineLimits) *Pipeline {
	if limits.Writes <= 0 {
		limits.Writes = 4096
	}
	if limits.Bytes <= 0 {
		limits.Bytes = 64 << 20
	}
	return &Pipeline{c, &loop{rt: c.rt, limits: limits, wake: c.rt.NewSignal()}}
}

// As returns the same pipeline for the writes of another client, such as one of the identities that a gateway holds.
func (p *Pipeline) As(c *Client) *Pipeline { return &Pipeline{c, p.loop} }

// Put starts a [Client.Put].
func (p *Pipeline) Put(ctx context.Context, object string, contents []byte, done func(Verdict, error), opts ...WriteOption) error {
	e := newEntry(done)
	e.write.begin(ctx, p.client, object, contents, opts)
	return p.loop.start(ctx, e)
}

// Commit starts a [Client.Commit].
func (p *Pipeline) Commit(ctx context.Context, object string, expected Head, contents []byte, done func(Verdict, error), opts ...WriteOption) error {
	e := newEntry(done)
	e.write.expect(kindCommit, expected).begin(ctx, p.client, object, contents, opts)
	return p.loop.start(ctx, e)
}

// SessionCommit starts a [Session.Commit]. The session may be any client's.
func (p *Pipeline) SessionCommit(ctx context.Context, s *Session, expected Head, contents []byte, done func(Verdict, error), opts ...WriteOption) error {
	e := newEntry(done)
	e.write.expect(kindSession, expected).beginIn(ctx, s, contents, opts)
	return p.loop.start(ctx, e)
}

// Delete starts a [Client.Delete].
func (p *Pipeline) Delete(ctx context.Context, object string, done func(Verdict, error), opts ...WriteOption) error {
	return p.Put(ctx, object, nil, done, deleting(opts)...)
}

// Head starts a [Client.Head].
func (p *Pipeline) Head(ctx context.Context, object string, done func(Head, error)) error {
	w := p.client.newRead(ctx, object)
	w.reading.onHead = done
	return p.loop.start(ctx, &entry{write: w})
}

// Get starts a [Client.Get].
func (p *Pipeline) Get(ctx context.Context, object string, done func(Value, error)) error {
	w := p.client.newGet(ctx, object, 0)
	w.reading.onValue = done
	e := &entry{write: w}
	w.reading.room = e
	return p.loop.start(ctx, e)
}

// Wait returns once no write is under way, and every done has returned. To hurry that, end the writes' contexts.
func (p *Pipeline) Wait() {
	l := p.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writes > 0 {
		idle := l.rt.NewSignal()
		l.idle = append(l.idle, idle)
		l.unlocked(func() { idle.Wait(context.Background(), host.Forever) })
	}
}

const (
	// A sweep looks at every write, in place of a timer for each. It comes when the first of them is due, but within these bounds.
	// The upper one is how late a pipeline may notice that a context has ended.
	minSweep, maxSweep = 2 * time.Millisecond, 50 * time.Millisecond
)

// loop owns a pipeline's writes once they have started. Its goroutine runs only while there are any.
type loop struct {
	rt     host.Runtime
	limits PipelineLimits
	wake   host.Signal

	mu            sync.Mutex // This is taken last, and never held while a write advances.
	running       bool
	writes, bytes int           // These count the writes that have room, until their done has returned.
	queue         []*roomWaiter // These wait for room, oldest first.
	rereads       []*roomWaiter // These reads have started, and wait for room for their contents. They go before the queue.
	idle          []host.Signal // These wait for the last write to end.
	ready         []*entry      // These are to be advanced.
	all           []*entry      // These have started, and have not ended.
	sweepAt       time.Duration
}

// entry is a write in a pipeline.
type entry struct {
	write  *op
	driver driver
	done   func(Verdict, error)
	loop   *loop

	// The loop's mutex guards these.
	size   int           // It has room for so many bytes.
	listed bool          // It is in all, so it belongs to the loop's goroutine.
	index  int           // This is its place there.
	woken  bool          // It needs advancing. If it is listed, it is among the ready.
	due    time.Duration // It needs advancing by then.

	// These are the result of its last advance.
	wait  time.Duration
	ended bool
}

type roomWaiter struct {
	size   int
	signal host.Signal
}

func newEntry(done func(Verdict, error)) *entry { return &entry{write: getOp(), done: done} }

func (l *loop) unlocked(f func()) {
	l.mu.Unlock()
	defer l.mu.Lock()
	f()
}

// start takes a write's first steps in the caller's goroutine, so that callers seal side by side.
func (l *loop) start(ctx context.Context, e *entry) error {
	if e.write.err != nil {
		return e.write.err
	}
	e.loop, e.size = l, len(e.write.plain)
	e.write.enter(ctx)
	if err := l.reserve(ctx, e.size); err != nil {
		e.write.underWay.End()
		return err
	}
	e.driver = driver{op: e.write, ctx: ctx, wake: e, shared: true, action: e.write.start()}
	e.wait, e.ended = e.driver.advance()
	now := l.rt.Elapsed()

	l.mu.Lock()
	defer l.mu.Unlock()
	e.listed, e.index, l.all = true, len(l.all), append(l.all, e)
	if !l.running {
		l.running, l.sweepAt = true, now+maxSweep
		l.rt.Go(l.run)
	}
	if l.schedule(e, now) {
		l.wake.Notify()
	}
	if e.woken = e.woken || e.ended; e.woken {
		l.push(e)
	}
	return nil
}

func (l *loop) hasRoom(size int) bool {
	return l.writes == 0 || l.writes < l.limits.Writes && l.bytes+size <= l.limits.Bytes && len(l.rereads) == 0
}

func (l *loop) hasBytes(size int) bool { return l.bytes == 0 || l.bytes+size <= l.limits.Bytes }

// takeRoom reports whether a read has room for the contents that have arrived.
func (e *entry) takeRoom(size int) bool {
	l := e.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.size == 0 && l.hasBytes(size) {
		e.size = size
		l.bytes += size
	}
	return e.size > 0
}

// awaitRoom follows if it has none. The next reply may bring another version, so it waits for room for the largest.
func (e *entry) awaitRoom(ctx context.Context) error {
	l := e.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	w := &roomWaiter{MaxContents, l.rt.NewSignal()}
	l.rereads = append(l.rereads, w)
	l.admit()
	if err := l.awaitTurn(ctx, &l.rereads, w); err != nil {
		return err
	}
	e.size = w.size
	return nil
}

// reserve waits for room, in turn.
func (l *loop) reserve(ctx context.Context, size int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 && l.hasRoom(size) {
		l.writes, l.bytes = l.writes+1, l.bytes+size
		return nil
	}
	w := &roomWaiter{size, l.rt.NewSignal()}
	l.queue = append(l.queue, w)
	return l.awaitTurn(ctx, &l.queue, w)
}

// awaitTurn returns once admit has taken a waiter from its list.
func (l *loop) awaitTurn(ctx context.Context, list *[]*roomWaiter, w *roomWaiter) error {
	l.unlocked(func() { w.signal.Wait(ctx, host.Forever) })
	i := slices.Index(*list, w)
	if i < 0 {
		return nil
	}
	*list = slices.Delete(*list, i, i+1)
	l.admit()
	return fmt.Errorf("the pipeline is full: %w", context.Cause(ctx))
}

// admit passes room on to those who wait for it.
func (l *loop) admit() {
	for len(l.rereads) > 0 && l.hasBytes(l.rereads[0].size) {
		l.bytes += l.rereads[0].size
		l.rereads[0].signal.Notify()
		l.rereads = slices.Delete(l.rereads, 0, 1)
	}
	for len(l.queue) > 0 && l.hasRoom(l.queue[0].size) {
		l.writes, l.bytes = l.writes+1, l.bytes+l.queue[0].size
		l.queue[0].signal.Notify()
		l.queue = slices.Delete(l.queue, 0, 1)
	}
}

// Notify has the write advanced. It may come at any time, even after the write has ended.
func (e *entry) Notify() {
	l := e.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if !e.woken && e.listed {
		l.push(e)
	}
	e.woken = true
}

func (l *loop) push(e *entry) {
	if l.ready = append(l.ready, e); len(l.ready) == 1 {
		l.wake.Notify()
	}
}

// schedule notes when a write is due, and reports whether that brings the sweep forward.
func (l *loop) schedule(e *entry, now time.Duration) (sooner bool) {
	if e.due = now + e.wait; e.wait == host.Forever {
		e.due = 1<<63 - 1
	}
	at := max(e.due, now+minSweep)
	sooner, l.sweepAt = at < l.sweepAt, min(at, l.sweepAt)
	return sooner
}

func (l *loop) sweep(now time.Duration) {
	next := now + maxSweep
	for _, e := range l.all {
		switch {
		case e.woken:
		case e.due <= now || e.driver.ctx.Err() != nil:
			e.woken, l.ready = true, append(l.ready, e)
		default:
			next = min(next, e.due)
		}
	}
	l.sweepAt = max(next, now+minSweep)
}

func (l *loop) run() {
	l.mu.Lock()
	defer l.mu.Unlock()
	var batch []*entry
	for len(l.all) > 0 {
		if now := l.rt.Elapsed(); now >= l.sweepAt {
			l.sweep(now)
		} else if wait := l.sweepAt - now; len(l.ready) == 0 {
			l.unlocked(func() { link.Await(context.Background(), l.wake, wait) })
		}
		batch, l.ready = l.ready, batch[:0]
		l.advance(batch)
		clear(batch)
	}
	l.running = false
}

// advance advances a batch of writes, and reports those that end.
func (l *loop) advance(batch []*entry) {
	batch = slices.DeleteFunc(batch, func(e *entry) bool { return !e.listed })
	for _, e := range batch {
		e.woken = false
	}
	l.unlocked(func() {
		for _, e := range batch {
			if e.wait, e.ended = e.driver.advance(); e.ended {
				e.report()
			}
		}
	})
	now := l.rt.Elapsed()
	for _, e := range batch {
		if e.ended {
			l.remove(e)
		} else {
			l.schedule(e, now)
		}
	}
	if l.admit(); l.writes == 0 {
		for _, idle := range l.idle {
			idle.Notify()
		}
		l.idle = nil
	}
}

// report passes on the result of an entry that has ended, and releases its write.
func (e *entry) report() {
	if e.write.kind == kindRead {
		e.write.reportRead()
		return
	}
	e.done(e.write.verdict, e.write.err)
	e.write.release()
}

func (l *loop) remove(e *entry) {
	last := len(l.all) - 1
	l.all[e.index], l.all[last].index = l.all[last], e.index
	l.all[last], l.all = nil, l.all[:last]
	e.listed, l.writes, l.bytes = false, l.writes-1, l.bytes-e.size
}
