package datagram

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"time"
)

// Header is what each part of a request says beside its piece.
type Header struct {
	// Tag is random, never 0, and the same in all copies of a call. It is all that ties a reply to its request.
	Tag uint64
	// Date is when this copy is sent, by the nodes' clock. Only its seconds are sent.
	Date time.Time
	// Signers are some whose certificates the client has, so that the reply can leave those out. Only MaxSigners are sent.
	Signers []uint64
}

const dateSize, signerSize = 4, 4

func (h *Header) size() int {
	return tagSize + dateSize + 1 + min(len(h.Signers), MaxSigners)*signerSize
}

func (h *Header) append(out []byte) []byte {
	signers := h.Signers[:min(len(h.Signers), MaxSigners)]
	out = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(out, h.Tag), uint32(h.Date.Unix()))
	out = append(out, byte(len(signers)))
	for _, signer := range signers {
		out = binary.BigEndian.AppendUint32(out, uint32(signer))
	}
	return out
}

// Client is a ticket in its holder's hands. Any goroutine may use it.
type Client struct {
	outer    []byte // This is the clear header of every request.
	up, down cipher.AEAD
}

// NewClient takes a sealed ticket with its keys.
func NewClient(ticket []byte, keys Keys) (*Client, error) {
	if len(ticket) < minTicket || len(ticket) > MaxTicket {
		return nil, errors.New("the ticket is malformed")
	}
	return &Client{outer: appendField([]byte{kindRequest}, ticket), up: cipherOf(&keys.Up), down: cipherOf(&keys.Down)}, nil
}

// Fits reports whether an encoded request of a size can be sealed.
func (c *Client) Fits(h Header, size int) bool {
	return sealedSize(size, len(c.outer)+h.size()+framing) <= MaxParts*MaxSize
}

// Seal appends a new copy of an encoded request, as datagrams for Split. They have at least padTo bytes together.
func (c *Client) Seal(out []byte, h Header, request []byte, padTo int) ([]byte, error) {
	return c.seal(out, newCopy(), h, request, padTo)
}

func (c *Client) seal(out []byte, id Copy, h Header, request []byte, padTo int) ([]byte, error) {
	var inner [tagSize + dateSize + 1 + MaxSigners*signerSize]byte
	return sealParts(out, c.up, id, c.outer, h.append(inner[:0]), request, padTo)
}

// Open decrypts a datagram from a node, in place. It spoils one that it fails on.
//
// ErrUnknownKey reports a refusal of this ticket. Anyone who has seen a request can forge that, so it is only a reason for a handshake.
func (c *Client) Open(datagram []byte) (p Part, _ error) {
	if len(datagram) == refusalSize && datagram[0] == kindRefusal && bytes.HasPrefix(c.outer[1+lengthSize:], datagram[1:]) {
		return Part{}, ErrUnknownKey
	}
	if len(datagram) == 0 || datagram[0] != kindReply {
		return Part{}, ErrNotAuthentic
	}
	inner, ok := openPart(&p, c.down, datagram, 1)
	if ok {
		p.Piece, ok = fieldAt(inner)
	}
	if !ok {
		return Part{}, ErrNotAuthentic
	}
	return p, nil
}

// PaddingFor returns the size that a request needs for an encoded reply of a size. If no datagrams hold that, neither do they this.
func PaddingFor(reply int) int {
	size := ReplySize(reply)
	if size > MaxParts*MaxSize {
		return size
	}
	return (size + Amplification - 1) / Amplification
}
