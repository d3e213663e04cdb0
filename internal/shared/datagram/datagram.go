// Package datagram is the format in which small calls travel without a connection. It does no I/O.
//
// The construction is that of Network Time Security (RFC 8915), except that a ticket is used many times. One TLS connection
// gives both sides two keys, and the client a ticket: those keys and its identity, sealed for the nodes (ticket.go).
// Each request brings the ticket along, so a node keeps nothing for a client between its calls.
//
//	request = u8(1) ‖ field(ticket) ‖ nonce ‖ ChaCha20-Poly1305(up key, tag ‖ u32(date) ‖ u8(n) ‖ n signers ‖ field(piece) ‖ zeros)
//	reply   = u8(2) ‖ nonce ‖ ChaCha20-Poly1305(down key, tag ‖ field(piece) ‖ zeros)
//	refusal = u8(3) ‖ the ticket's first 16 bytes
//	nonce   = 11 random bytes ‖ u4(index) ‖ u4(parts - 1)
//
// All that comes before a nonce is additional data. A message is cut into pieces, each in a datagram called a part.
// The parts of one copy share their random bytes. Those are no counter, since a counter goes back with a restored disk.
package datagram

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// MaxSize is the largest datagram. Nearly every path carries that without fragments (RFC 9000, section 14).
	MaxSize = 1200
	// MaxParts is the most datagrams that a message takes.
	MaxParts = 4
	// Amplification bounds the bytes that a node sends, by those that it has received (RFC 9000, section 8).
	Amplification = 3
	// MaxSigners is the most that a request names.
	MaxSigners = 8
	// Window is how far a request's date may be from the node's time.
	Window = 30 * time.Second
)

const (
	kindRequest = 1 + iota
	kindReply
	kindRefusal
)

const (
	nonceSize  = chacha20poly1305.NonceSize
	tagSize    = 8
	lengthSize = 2
	// framing is what each part has beside its clear header, its inner header and its piece.
	framing = nonceSize + lengthSize + chacha20poly1305.Overhead
)

var (
	// ErrNotAuthentic means that a datagram is malformed, or was not sealed with the expected keys.
	ErrNotAuthentic = errors.New("the datagram is not authentic")
	// ErrTooLarge means that a message does not fit in MaxParts datagrams.
	ErrTooLarge = errors.New("the message is too large for datagrams")
	// ErrUnknownKey means that a node lacks the key of a ticket.
	ErrUnknownKey = errors.New("the node does not know the ticket's key")
)

// Keys protect the datagrams of one ticket. Up is for requests, and Down for replies.
type Keys struct {
	Up, Down [chacha20poly1305.KeySize]byte
}

// Exporter is that of a TLS connection (RFC 8446, section 7.5).
type Exporter func(label string, context []byte, length int) ([]byte, error)

// ExportKeys returns a ticket's keys, at either end of the connection that carries it. Each ticket has its own context.
func ExportKeys(export Exporter, context []byte) (keys Keys, _ error) {
	material, err := export("EXPORTER-ledgerlock-datagrams", context, len(keys.Up)+len(keys.Down))
	if err != nil {
		return Keys{}, err
	}
	copy(keys.Down[:], material[copy(keys.Up[:], material):])
	return keys, nil
}

func cipherOf(key *[chacha20poly1305.KeySize]byte) cipher.AEAD {
	c, _ := chacha20poly1305.New(key[:]) // It fails only for a key of another size.
	return c
}

// Copy names one sending of a message. It is the random part of its nonces.
type Copy [nonceSize - 1]byte

func newCopy() (c Copy) {
	rand.Read(c[:])
	return c
}

// Split yields the datagrams that were sealed together. All but the last have MaxSize bytes.
func Split(sealed []byte) iter.Seq[[]byte] { return slices.Chunk(sealed, MaxSize) }

// sealedSize is the size of all the parts of a message, if each has so many bytes beside its piece.
func sealedSize(message, overhead int) int {
	room := MaxSize - overhead
	return message + max((message+room-1)/room, 1)*overhead
}

// sealParts appends the parts of a message, with at least padTo bytes in all. Each has both headers.
func sealParts(out []byte, key cipher.AEAD, id Copy, outer, inner, message []byte, padTo int) ([]byte, error) {
	overhead := len(outer) + len(inner) + framing
	left := max(sealedSize(len(message), overhead), padTo)
	parts := (left + MaxSize - 1) / MaxSize
	if parts > MaxParts {
		return out, ErrTooLarge
	}
	out = slices.Grow(out, left+overhead)
	for index := range parts {
		room := max(min(left, MaxSize)-overhead, 0)
		piece := message[:min(len(message), room)]
		message, left = message[len(piece):], left-MaxSize

		start := len(out)
		out = append(append(append(out, outer...), id[:]...), byte(index<<4|(parts-1)))
		sealed := len(out)
		out = appendField(append(out, inner...), piece)
		out = append(out, make([]byte, room-len(piece))...)
		out = key.Seal(out[:sealed], out[sealed-nonceSize:sealed], out[sealed:], out[start:sealed-nonceSize])
	}
	return out, nil
}

// Part is an authentic datagram. It points into that datagram.
type Part struct {
	Copy Copy
	// Invariant: 0 <= Index < Count <= MaxParts.
	Index, Count int
	// Tag is that of the call. It stands for the tag of a Request or a Reply, which need not have their own.
	Tag   uint64
	Piece []byte
}

// openPart decrypts a datagram in place, given the size of its clear header. It returns what follows the tag.
func openPart(p *Part, key cipher.AEAD, datagram []byte, outer int) (inner []byte, ok bool) {
	if len(datagram) < outer+framing+tagSize || len(datagram) > MaxSize {
		return nil, false
	}
	nonce, sealed := datagram[outer:][:nonceSize], datagram[outer+nonceSize:]
	inner, err := key.Open(sealed[:0], nonce, sealed, datagram[:outer])
	if err != nil {
		return nil, false
	}
	place := nonce[len(Copy{})]
	*p = Part{Copy: Copy(nonce), Index: int(place >> 4), Count: int(place&15) + 1, Tag: binary.BigEndian.Uint64(inner)}
	return inner[tagSize:], p.Index < p.Count && p.Count <= MaxParts
}

func appendField(out, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(out, uint16(len(field))), field...)
}

// fieldAt returns the field that some bytes start with.
func fieldAt(data []byte) (field []byte, ok bool) {
	if len(data) < lengthSize {
		return nil, false
	}
	size, rest := int(binary.BigEndian.Uint16(data)), data[lengthSize:]
	if size > len(rest) {
		return nil, false
	}
	return rest[:size], true
}

// Assembly gathers the parts of one copy of a message. The zero value is ready, and may be used again and again.
type Assembly struct {
	copy        Copy
	count, have int // Count is 0 unless some parts have come, and others have not.
	has         [MaxParts]bool
	pieces      [MaxParts][]byte
}

// Reset forgets the parts so far.
func (a *Assembly) Reset() { a.count = 0 }

// Add takes a part, and returns the message once that is whole. The message lasts as long as the part, and until the next call.
// A part of another copy replaces those so far, unless it is a message by itself.
func (a *Assembly) Add(p *Part) (message []byte, whole bool) {
	if p.Count == 1 {
		return p.Piece, true
	}
	if p.Copy != a.copy || p.Count != a.count {
		a.copy, a.count, a.have, a.has = p.Copy, p.Count, 0, [MaxParts]bool{}
	}
	if a.has[p.Index] {
		return nil, false
	}
	a.has[p.Index] = true
	a.pieces[p.Index] = append(a.pieces[p.Index][:0], p.Piece...)
	if a.have++; a.have < a.count {
		return nil, false
	}
	for _, piece := range a.pieces[1:a.count] {
		a.pieces[0] = append(a.pieces[0], piece...)
	}
	a.count = 0
	return a.pieces[0], true
}
