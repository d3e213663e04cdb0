// Package logqueue stands between a daemon and whatever reads its output, which may be slow, stopped or gone.
// A write never waits and never fails. What the reader can't take is dropped, and counted once it reads again.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueued bounds the bytes that wait for one reader.
	maxQueued = 1 << 20
	// flushTimeout is how long a process that is ending waits for its readers.
	flushTimeout = 2 * time.Second
	// syncTimeout is how long Sync waits.
	syncTimeout = 50 * time.Millisecond
)

// Writer queues each write whole, and passes them on in order. It is safe for concurrent use.
type Writer struct {
	out       io.Writer
	onDropped func(bytes int)

	mu       sync.Mutex
	queue    [][]byte
	queued   int // This counts the bytes in the queue, and in the write that is under way.
	dropped  int // This counts the dropped bytes that onDropped has not been told of.
	draining bool
	stalled  bool // Sync has timed out since the queue was last empty.
}

// busy counts the process's writers that are draining.
var busy atomic.Int64

// New returns a writer to out. It calls onDropped once the reader has caught up, and onDropped may write to it.
func New(out io.Writer, onDropped func(bytes int)) *Writer {
	return &Writer{out: out, onDropped: onDropped}
}

// Write always reports success.
func (w *Writer) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queued+len(p) > maxQueued {
		w.dropped += len(p)
		return len(p), nil
	}
	w.queue, w.queued = append(w.queue, bytes.Clone(p)), w.queued+len(p)
	if !w.draining {
		w.draining = true
		busy.Add(1)
		go w.drain()
	}
	return len(p), nil
}

func (w *Writer) drain() {
	defer busy.Add(-1)
	for {
		p, found := w.next()
		if !found {
			return
		}
		_, err := w.out.Write(p)
		if dropped := w.finish(len(p), err); dropped > 0 {
			w.onDropped(dropped)
		}
	}
}

// next takes the oldest write from the queue. If there is none, the draining has ended.
func (w *Writer) next() (p []byte, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		w.queue, w.draining, w.stalled = nil, false, false
		return nil, false
	}
	p, w.queue[0], w.queue = w.queue[0], nil, w.queue[1:]
	return p, true
}

// finish accounts for a write. It returns the loss to report, once the reader has caught up and the report has room.
func (w *Writer) finish(size int, err error) (dropped int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued -= size
	if err != nil {
		w.dropped += size
	} else if w.queued < maxQueued/2 {
		dropped, w.dropped = w.dropped, 0
	}
	return dropped
}

// Sync gives the reader a moment to take what is queued, which may be the last words before a crash.
// A reader that has missed one such moment gets no other until it has caught up.
func (w *Writer) Sync() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for deadline := time.Now().Add(syncTimeout); w.draining && !w.stalled; {
		w.mu.Unlock()
		time.Sleep(time.Millisecond)
		w.mu.Lock()
		w.stalled = w.draining && (w.stalled || time.Now().After(deadline))
	}
}

// Flush waits until every writer of the process has passed on what it has, or for two seconds. It comes before an exit.
func Flush() {
	for deadline := time.Now().Add(flushTimeout); busy.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}
