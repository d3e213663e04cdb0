package transport

import "encoding/binary"

// recordBounds follows the bounds of the TLS records that a connection has received, which crypto/tls does not show.
type recordBounds struct {
	header [5]byte
	has    int // So many bytes of the next header have arrived.
	left   int // So many bytes of the current record are yet to come.
}

// pass takes the next bytes from the network.
func (r *recordBounds) pass(p []byte) {
	for len(p) > r.left {
		n := copy(r.header[r.has:], p[r.left:])
		p, r.left, r.has = p[r.left+n:], 0, r.has+n
		if r.has == len(r.header) {
			r.left, r.has = int(binary.BigEndian.Uint16(r.header[3:])), 0
		}
	}
	r.left -= len(p)
}

// within reports whether only a part of the last record has arrived.
func (r *recordBounds) within() bool { return r.has > 0 || r.left > 0 }
