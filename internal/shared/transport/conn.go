// Package transport is the framed protocol. A frame is a 4-byte big-endian length, then one protobuf
// message of proto/. The first frame in each direction is a Hello, which names the wire format and
// the connection's purpose; the purpose decides the type of every later frame.
package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Format numbers the wire format.
const Format = pb.WireFormat

// Frame limits.
const (
	maxHello = 16 << 10
	// MaxRequest holds the largest contents, with room for the rest of the request.
	MaxRequest = 1<<20 + 8<<10
	// MaxFrame bounds every other frame.
	MaxFrame = 16 << 20
	// maxBacklog is how much may wait to be sent before the peer counts as dead.
	maxBacklog = 128 << 20
)

var (
	// ErrProtocol means that the peer sent something that this format doesn't allow.
	ErrProtocol = errors.New("protocol error")
	// ErrRefused means that the peer refused the connection, and said why. Trying again won't help.
	ErrRefused = errors.New("connection refused by the server")
	errBacklog = errors.New("the peer does not read what is sent to it")
)

// Outgoing is a message that can be sent.
type Outgoing interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Incoming is a message that can be received. Its strings and bytes point into the frame,
// so whoever keeps one for long should copy it.
type Incoming interface{ UnmarshalVTUnsafe([]byte) error }

// Conn sends and receives frames. Any goroutine may send; one at a time may receive.
// Frames that are sent while a write is under way go out together in the next one.
type Conn struct {
	rt       host.Runtime
	stream   Stream
	length   [FrameHeader]byte
	canDelay bool          // The connection carries requests, which can wait a moment. Every commit waits for the other kinds.
	yields   atomic.Bool   // YieldBeforeWrites has been called.
	wroteAt  time.Duration // Only whoever writes uses this.
	member   membership
	progress

	mu       sync.Mutex
	queued   *[]byte       // This is nil if nothing waits.
	splices  splices       // These are the splices of queued.
	inFlight int           // This counts the bytes in the write that is under way.
	gap      time.Duration // This is the gap that the last message allows.
	writing  bool          // A goroutine is running flush.
	drained  host.Signal   // This is nil unless somebody waits.
	err      error         // This says why the connection was closed.
}

// NewConn takes over a stream, and sends the Hello.
func NewConn(rt host.Runtime, stream Stream, hello *pb.Hello) *Conn {
	c := &Conn{rt: rt, stream: stream, canDelay: hello.Purpose == pb.Hello_REQUESTS}
	hello.WireFormat, hello.Level = Format, pb.Level
	c.Send(hello)
	return c
}

// YieldBeforeWrites lets the goroutines that are ready add their frames to each write.
func (c *Conn) YieldBeforeWrites() { c.yields.Store(true) }

// Peer is who holds the other end.
func (c *Conn) Peer() pki.Identity { return c.stream.Peer() }

// Send queues a message and never waits. If it can't be sent, the connection closes, which Receive reports.
func (c *Conn) Send(m Outgoing) { c.SendAfter(m, 0) }

// SendAfter is Send for a message that can wait for others to share its write, until the last write is this old.
func (c *Conn) SendAfter(m Outgoing, gap time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.startFrame() {
		*c.queued = AppendFrame(*c.queued, m, 0)
		c.endFrame(gap)
	}
}

// startFrame reports whether a frame may be added to the queue. The caller holds the lock.
func (c *Conn) startFrame() bool {
	if c.err != nil {
		return false
	}
	if c.queued == nil {
		c.queued = c.buffers().Get().(*[]byte)
	}
	if len(*c.queued)+c.splices.size > maxBacklog {
		c.closeLocked(errBacklog)
		return false
	}
	return true
}

// endFrame sees to it that the queue will be written. The caller holds the lock.
func (c *Conn) endFrame(gap time.Duration) {
	if c.gap = gap; !c.writing && !c.writeDirectly() {
		c.writing = true
		c.rt.Go(c.flush)
	}
}

// requestBuffers are apart from the far larger ones of Raft and transfers, or each would have to grow to that size.
var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (c *Conn) buffers() *sync.Pool {
	if c.canDelay {
		return &requestBuffers
	}
	return &buffers
}

func (c *Conn) reuse(queue *[]byte) {
	*queue = (*queue)[:0]
	c.buffers().Put(queue)
}

func (c *Conn) flush() {
	if c.canDelay || c.yields.Load() {
		runtime.Gosched() // On a busy machine, this lets the goroutines that are ready add their frames.
	}
	c.gather()
	for batch, spliced := c.nextBatch(); batch != nil; batch, spliced = c.nextBatch() {
		if err := c.write(*batch, spliced); err != nil {
			c.CloseWith(err)
		}
		c.reuse(batch)
		c.gather()
	}
}

// gather waits for as long as the last message that is queued allows.
func (c *Conn) gather() {
	c.mu.Lock()
	gap, idle := c.gap, c.queued == nil
	c.mu.Unlock()
	if gap == 0 || idle {
		return
	}
	if left := c.wroteAt + gap - c.rt.Elapsed(); left > 0 {
		host.Sleep(context.Background(), c.rt, left)
	}
	c.wroteAt = c.rt.Elapsed()
}

func (c *Conn) nextBatch() (batch *[]byte, spliced []splice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	batch, c.queued, c.inFlight = c.queued, nil, 0
	if c.writing = batch != nil; c.writing {
		c.inFlight, spliced, c.splices = len(*batch)+c.splices.size, c.splices.list, splices{}
	}
	if c.drained != nil {
		c.drained.Notify()
	}
	return batch, spliced
}

// Backlog is the number of bytes that wait to be sent.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queued == nil {
		return c.inFlight
	}
	return c.inFlight + len(*c.queued) + c.splices.size
}

// Drain waits until the backlog is at most limit. One goroutine at a time may call it.
func (c *Conn) Drain(ctx context.Context, limit int) error {
	if c.Backlog() > limit {
		drained := c.rt.NewSignal()
		c.notifyOfWrites(drained)
		defer c.notifyOfWrites(nil)
		for c.Backlog() > limit && c.Err() == nil && ctx.Err() == nil {
			drained.Wait(ctx, host.Forever)
		}
	}
	return errors.Join(c.Err(), ctx.Err())
}

func (c *Conn) notifyOfWrites(drained host.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drained = drained
}

// Receive reads the next frame into m. A frame over limit is refused before any of it is read.
// The caller closes the connection after an error.
func (c *Conn) Receive(m Incoming, limit int) error {
	if _, err := io.ReadFull(c.stream, c.length[:]); err != nil {
		return c.cause(err)
	}
	size, err := FrameSize(c.length[:], limit)
	if err != nil {
		return err
	}
	frame := make([]byte, size-FrameHeader)
	if err := c.readBody(frame); err != nil {
		return c.cause(err)
	}
	if err := m.UnmarshalVTUnsafe(frame); err != nil {
		return fmt.Errorf("%w: malformed frame: %w", ErrProtocol, err)
	}
	return nil
}

// Received is the size of the last frame, which its message keeps in memory. It is for the receiver.
func (c *Conn) Received() int { return int(binary.BigEndian.Uint32(c.length[:])) }

// ErrOldRelease follows the name of a machine whose feature level is below pb.PreviousLevel.
var ErrOldRelease = errors.New("runs a release before 0.6, which can't run beside this one: upgrade it")

// ReceiveHello reads the peer's first frame. It refuses a machine that is too old, so no other code need allow for one.
func (c *Conn) ReceiveHello() (*pb.Hello, error) {
	hello := new(pb.Hello)
	if err := c.Receive(hello, maxHello); err != nil {
		return nil, err
	}
	if hello.WireFormat != Format {
		return nil, fmt.Errorf("%w: the peer speaks wire format %d, and this release speaks %d", ErrProtocol, hello.WireFormat, Format)
	}
	if hello.Unregistered {
		return nil, fmt.Errorf("%w: %s", errUnregistered, hello.Refusal)
	}
	if hello.Refusal != "" {
		return nil, fmt.Errorf("%w: %s", ErrRefused, hello.Refusal)
	}
	if role := c.Peer().Role; (role == pki.Node || role == pki.Anchor) && hello.Level < pb.PreviousLevel {
		return nil, fmt.Errorf("%w: %s %w", ErrProtocol, c.Peer().Name, ErrOldRelease)
	}
	return hello, nil
}

// ReceiveReply reads the next reply on a connection for requests, and skips the notices before it.
func (c *Conn) ReceiveReply(limit int) (*pb.Reply, error) {
	for {
		reply := new(pb.Reply)
		if err := c.Receive(reply, limit); err != nil {
			return nil, err
		}
		if reply.Tag != 0 {
			return reply, nil
		}
	}
}

// cause prefers the reason why this end closed the connection to the error that follows from it.
func (c *Conn) cause(err error) error {
	if closed := c.Err(); closed != nil {
		return closed
	}
	return err
}

// Err is why the connection was closed at this end, or nil.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Close drops whatever is queued, and ends the connection.
func (c *Conn) Close() { c.CloseWith(net.ErrClosed) }

// CloseWith is Close with a reason for Receive to report.
func (c *Conn) CloseWith(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(err)
}

func (c *Conn) closeLocked(err error) {
	if c.err == nil {
		c.err, c.queued, c.splices = err, nil, splices{}
		_ = c.stream.Close()
	}
}
