package wal

import "encoding/binary"

// Cursor reads varints and the bytes that they measure. After a read past the end, all reads give zeros.
type Cursor struct {
	rest   []byte
	failed bool
}

// NewCursor starts at the first byte.
func NewCursor(data []byte) *Cursor { return &Cursor{rest: data} }

// OK reports whether every read so far succeeded.
func (c *Cursor) OK() bool { return !c.failed }

// More reports whether anything is left.
func (c *Cursor) More() bool { return len(c.rest) > 0 }

// Rest is what is left.
func (c *Cursor) Rest() []byte { return c.rest }

// Number reads an unsigned varint.
func (c *Cursor) Number() uint64 {
	n, size := binary.Uvarint(c.rest)
	if size <= 0 {
		*c = Cursor{failed: true}
		return 0
	}
	c.rest = c.rest[size:]
	return n
}

// Sized reads a size, and then that many bytes.
func (c *Cursor) Sized() (field []byte) {
	n := c.Number()
	if n > uint64(len(c.rest)) {
		*c = Cursor{failed: true}
		return nil
	}
	field, c.rest = c.rest[:n:n], c.rest[n:]
	return field
}

// Segment reads what SegmentID.Append wrote.
func (c *Cursor) Segment() SegmentID { return SegmentID{c.Number(), c.Number()} }

// AppendSized writes what Sized reads.
func AppendSized(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}
