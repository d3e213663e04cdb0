package wire

import (
	"net"
	"sync"
)

// corked is the connection under TLS. Between cork and uncork it gathers what is written.
type corked struct {
	net.Conn
	// pass is set during a server's handshake, which holds a slot except while it reads.
	pass *pass

	mu       sync.Mutex // TLS may also write from its Read
	gathered *[]byte
}

func (c *corked) Read(p []byte) (int, error) {
	if c.pass != nil {
		c.pass.pause()
		defer c.pass.resume()
	}
	return c.Conn.Read(p)
}

func (c *corked) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathered == nil {
		return c.Conn.Write(p)
	}
	*c.gathered = append(*c.gathered, p...)
	return len(p), nil
}

func (c *corked) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gathered = getBuffer()
}

func (c *corked) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(*c.gathered)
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
