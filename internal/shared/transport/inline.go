package transport

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"net"
	"syscall"
)

// maxInline is the most that a sender encrypts and writes by itself.
const maxInline = 32 << 10

// startWriting sees to the frames that are queued. The caller holds the lock, and has just set writing.
func (c *Conn) startWriting() {
	stream, ok := c.stream.(*tlsStream)
	on := trial.Inline.Load() > 0 && !c.canDelay || c.canDelay && trial.ClientInline.Load() > 0 && c.gap == 0
	if on && ok && !c.yields.Load() && len(*c.queued)+c.splices.size <= maxInline && stream.raw.tryCork() {
		err := c.encrypt(stream)
		if err != nil {
			c.closeLocked(err)
			return
		}
		if stream.raw.tryUncork() {
			c.writing = false
			return
		}
		c.rt.Go(func() {
			if err := stream.raw.uncork(); err != nil {
				c.CloseWith(err)
			}
			c.flush()
		})
		return
	}
	c.rt.Go(c.flush)
}

func (c *Conn) encrypt(s *tlsStream) error {
	q, from := *c.queued, 0
	for _, next := range c.splices.list {
		s.Conn.Write(q[from:next.at])
		s.Conn.Write(next.bytes)
		from = next.at
	}
	_, err := s.Conn.Write(q[from:])
	*c.queued = q[:0]
	c.buffers().Put(c.queued)
	c.queued, c.splices = nil, splices{}
	return err
}

func (c *corked) tryCork() bool {
	if _, ok := c.Conn.(*net.TCPConn); !ok || !c.mu.TryLock() {
		return false
	}
	defer c.mu.Unlock()
	c.gathered = getBuffer()
	return true
}

func (c *corked) tryUncork() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	raw, _ := c.Conn.(*net.TCPConn).SyscallConn()
	n := 0
	raw.Control(func(fd uintptr) { n, _ = transfer(syscall.SYS_SENDTO, int(fd), *c.gathered, syscall.MSG_NOSIGNAL) })
	if n < len(*c.gathered) {
		*c.gathered = (*c.gathered)[max(n, 0):]
		return false
	}
	putBuffer(c.gathered)
	c.gathered = nil
	return true
}
