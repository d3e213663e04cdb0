package wire

import "slices"

// piece is how much of a shared tail is written at once: one TLS record, which needs no buffer of its own.
const piece = 16 << 10

// maxWrite keeps what TLS has encrypted in the processor's cache until it is sent.
const maxWrite = 16 * piece

// tails are shared bytes that belong between those of a batch.
type tails struct {
	list []tail
	size int
}

type tail struct {
	at    int // in the batch
	bytes []byte
}

// SendShared is Send for a message that goes on with more encoded fields, which nobody may change.
// It doesn't copy a long tail, so sending one to a crowd of slow readers takes little memory.
func (c *Conn) SendShared(m Outgoing, shared []byte) { c.send(m, shared, 0) }

// splice puts a tail after all that is queued. The caller holds the lock.
func (c *Conn) splice(shared []byte) {
	if len(shared) <= piece {
		*c.queued = append(*c.queued, shared...)
		return
	}
	c.tails = tails{append(c.tails.list, tail{len(*c.queued), shared}), c.tails.size + len(shared)}
}

// write sends a batch, with its tails.
func (c *Conn) write(batch []byte, tails []tail) (err error) {
	put := func(b []byte) {
		for b := range slices.Chunk(b, maxWrite) {
			if err == nil {
				_, err = c.stream.Write(b)
			}
		}
	}
	from := 0
	for _, t := range tails {
		put(batch[from:t.at])
		for b := range slices.Chunk(t.bytes, piece) {
			put(b)
		}
		from = t.at
	}
	put(batch[from:])
	return err
}
