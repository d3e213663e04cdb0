package transport

import (
	"io"
	"sync/atomic"
)

// A long frame takes a long time on a slow link, and all later ones wait behind it. That is not silence,
// so a connection notes each part of a frame that goes through.

// progress is what a connection knows of its long frames.
type progress struct {
	movedAt atomic.Int64 // This is when a part of one was last read or written.
	onPart  func()       // Only the receiver uses this.
}

// OnPart has Receive call fn whenever a part of a frame has arrived, and the rest has not. It is for the receiver.
func (c *Conn) OnPart(fn func()) { c.onPart = fn }

// OnBytes has a dialed stream's Read call fn whenever bytes arrive, if the stream holds them back until a TLS record is whole.
// That can take seconds on a slow link. It comes before the first Read.
func OnBytes(s Stream, fn func()) {
	if records, ok := s.(interface{ OnBytes(func()) }); ok {
		records.OnBytes(fn)
	}
}

func (c *Conn) moved() { c.movedAt.Store(int64(c.rt.Elapsed())) }

// partReader reads the body of a frame for io.ReadFull.
type partReader struct{ *Conn }

func (r partReader) Read(rest []byte) (int, error) {
	n, err := r.stream.Read(rest)
	if n > 0 && n < len(rest) {
		if r.moved(); r.onPart != nil {
			r.onPart()
		}
	}
	return n, err
}

func (c *Conn) readBody(frame []byte) error {
	_, err := io.ReadFull(partReader{c}, frame)
	return err
}
