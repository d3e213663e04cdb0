package transport

import (
	"io"
	"net"
	"sync"
	"time"
)

// corked is the connection under TLS. Between cork and uncork it gathers what is written.
type corked struct {
	net.Conn
	// polled takes the place of Conn once a poller has the connection.
	polled io.ReadWriter
	// onBytes, if set, is called after each read that has brought something.
	onBytes func()
	// records belongs to the reading goroutine, and is not kept up once polled is set.
	records recordBounds

	mu       sync.Mutex // TLS may also write from its Read.
	gathered *[]byte
	unsent   []byte // This is the end of the handshake, until the first write.
}

func (c *corked) Read(p []byte) (int, error) {
	if c.polled != nil {
		return c.polled.Read(p)
	}
	n, err := c.Conn.Read(p)
	if c.records.pass(p[:n]); n > 0 && c.onBytes != nil {
		c.onBytes()
	}
	return n, err
}

func (c *corked) Write(p []byte) (int, error) {
	if c.polled != nil {
		return c.polled.Write(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unsent != nil {
		_, err := c.Conn.Write(append(c.unsent, p...))
		c.unsent = nil
		return len(p), err
	}
	if c.gathered == nil {
		return c.Conn.Write(p)
	}
	if *c.gathered = append(*c.gathered, p...); len(*c.gathered) < maxWrite {
		return len(p), nil
	}
	return len(p), c.sendGathered()
}

// endHandshake sends the end of the handshake, unless a write has.
func (c *corked) endHandshake() (err error) {
	if c.unsent != nil {
		_, err = c.Write(nil)
	}
	return err
}

func (c *corked) sendGathered() (err error) {
	if len(*c.gathered) > 0 {
		_, err = c.Conn.Write(*c.gathered)
		*c.gathered = (*c.gathered)[:0]
	}
	return err
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gathered = getBuffer()
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.sendGathered()
	putBuffer(c.gathered)
	c.gathered = nil
	return err
}

// buffers are shared by all connections, so that an idle one holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func getBuffer() *[]byte { return buffers.Get().(*[]byte) }

func putBuffer(b *[]byte) {
	*b = (*b)[:0]
	buffers.Put(b)
}

// followRecords reports a TLS record that stays incomplete for a moment, since no Read returns for it.
// Reporting it at once would cost the loop an empty read for each piece of a large frame.
func (s *goroutineSocket) followRecords(raw *corked) {
	const moment = 50 * time.Millisecond
	var within bool // The poller's lock guards this.
	stalled := time.AfterFunc(moment, func() {
		s.poller.mu.Lock()
		defer s.poller.mu.Unlock()
		if s.withinRecord = within; within && !s.paused {
			s.announce()
		}
	})
	note, earlier := func() {
		s.poller.mu.Lock()
		defer s.poller.mu.Unlock()
		if within = raw.records.within(); within {
			stalled.Reset(moment)
		}
		if s.withinRecord && !s.paused {
			s.announce()
		}
		s.withinRecord = s.withinRecord && within
	}, raw.onBytes
	note()
	raw.onBytes = func() {
		if note(); earlier != nil {
			earlier()
		}
	}
}
