package check

import "encoding/binary"

// cursor reads fields. Past the end it gives zeros, and sets short.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) bytes(n int) []byte {
	if len(c.rest) < n {
		c.short = true
		return make([]byte, n)
	}
	field := c.rest[:n]
	c.rest = c.rest[n:]
	return field
}

func (c *cursor) number() uint64 {
	n, size := binary.Uvarint(c.rest)
	c.short = c.short || size <= 0
	c.rest = c.rest[max(size, 0):]
	return n
}

// field reads bytes that follow their length.
func (c *cursor) field() []byte { return c.bytes(int(min(c.number(), uint64(len(c.rest))+1))) }
