package transport

import (
	"encoding/binary"
	"slices"
)

// minSplice is the size from which a part of a frame is sent from where it lies. A shorter one is cheaper to copy.
const minSplice = 4 << 10

// splices are parts of frames that belong between the bytes of a queue.
type splices struct {
	list []splice
	size int
}

type splice struct {
	at    int // This is its place in the queue.
	bytes []byte
}

// SendParts is Send for a message that is already encoded, in parts. Nobody may change them afterwards, since long ones
// are not copied: an entry is then in memory once, however many followers wait for it.
func (c *Conn) SendParts(parts ...[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.startFrame() {
		return
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	queued := binary.BigEndian.AppendUint32(*c.queued, uint32(size))
	for _, part := range parts {
		if len(part) < minSplice {
			queued = append(queued, part...)
		} else {
			c.splices = splices{append(c.splices.list, splice{len(queued), part}), c.splices.size + len(part)}
		}
	}
	*c.queued = queued
	c.endFrame(0)
}

// appendParts appends the parts of a queue and its splices, in order.
func appendParts(parts [][]byte, queue []byte, spliced []splice) [][]byte {
	from := 0
	for _, next := range spliced {
		parts, from = append(parts, queue[from:next.at], next.bytes), next.at
	}
	return append(parts, queue[from:])
}

// write sends a queue with its splices.
func (c *Conn) write(queue []byte, spliced []splice) error {
	parts := appendParts(make([][]byte, 0, 8), queue, spliced)
	if stream, ok := c.stream.(*tlsStream); ok {
		return stream.writeParts(parts, c.moved)
	}
	for _, part := range parts {
		for piece := range slices.Chunk(part, maxWrite) {
			if _, err := c.stream.Write(piece); err != nil {
				return err
			}
			if len(part) > maxWrite {
				c.moved()
			}
		}
	}
	return nil
}
