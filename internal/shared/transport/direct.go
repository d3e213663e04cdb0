package transport

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"time"
)

// Starting a goroutine for a write wakes another thread, which costs more than a short write does, and delays it.
// So on a connection that has been quiet, the sender encrypts a short frame itself, and offers it to the kernel.
// It still never waits: what the kernel has no room for is left to a goroutine. journal/direct-writes.md has the measurements.

const (
	// maxDirect is the longest frame that its sender writes.
	maxDirect = 32 << 10
	// A write that follows another within directGap goes to a goroutine, so that the frames of a burst share a system call.
	directGap = 200 * time.Microsecond
)

// writeDirectly takes care of the queue if it may, and reports whether it has. The caller holds the lock, and no write is under way.
func (c *Conn) writeDirectly() bool {
	stream, isTLS := c.stream.(*tlsStream)
	if trial.Get("inline") == 0 || c.canDelay && trial.Get("inline") < 2 || !isTLS || c.gap > 0 || c.yields.Load() {
		return false
	}
	size, last := len(*c.queued)+c.splices.size, c.wroteAt
	if c.wroteAt = c.rt.Elapsed(); c.wroteAt-last < directGap && c.canDelay || size > maxDirect || !stream.raw.corkAtOnce() {
		return false
	}
	queue, spliced := c.queued, c.splices.list
	c.queued, c.splices = nil, splices{}
	defer c.reuse(queue)
	for _, part := range appendParts(make([][]byte, 0, 8), *queue, spliced) {
		if _, err := stream.Conn.Write(part); err != nil {
			c.closeLocked(err)
			return true
		}
	}
	if !stream.raw.uncorkAtOnce() {
		c.writing, c.inFlight = true, size
		c.rt.Go(func() {
			if err := stream.raw.uncork(); err != nil {
				c.CloseWith(err)
			}
			c.flush()
		})
	}
	return true
}

// corkAtOnce is cork, unless that would wait, or the connection can't be written without waiting.
// Only a write that TLS makes from its Read can hold the lock. After this, such a write is gathered too.
func (c *corked) corkAtOnce() bool {
	if !canOffer(c.Conn) || !c.mu.TryLock() {
		return false
	}
	defer c.mu.Unlock()
	c.gathered = getBuffer()
	return true
}

// uncorkAtOnce sends as much as the kernel takes. Unless that is all, the caller must still uncork.
func (c *corked) uncorkAtOnce() bool {
	if !c.mu.TryLock() {
		return false
	}
	defer c.mu.Unlock()
	if sent := offer(c.Conn, *c.gathered); sent < len(*c.gathered) {
		*c.gathered = (*c.gathered)[sent:]
		return false
	}
	putBuffer(c.gathered)
	c.gathered = nil
	return true
}
