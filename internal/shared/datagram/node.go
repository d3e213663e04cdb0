package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"time"
)

// Request is a part of a request, as a node has opened it. It is scratch space, and points into its datagram.
type Request struct {
	Part
	Ticket  OpenedTicket
	Date    time.Time
	Signers Signers
}

// Signers are those whose certificates a client has.
type Signers struct {
	count int
	ids   [MaxSigners]uint32
}

// Has reports whether a signer is among them.
func (s *Signers) Has(signer uint64) bool { return slices.Contains(s.ids[:s.count], uint32(signer)) }

// KeyOf returns the ID of the ticket key that a datagram names, if it has the form of a request.
func KeyOf(datagram []byte) (id uint32, ok bool) {
	if len(datagram) == 0 || len(datagram) > MaxSize || datagram[0] != kindRequest {
		return 0, false
	}
	ticket, ok := fieldAt(datagram[1:])
	if !ok || len(ticket) < minTicket || len(ticket) > MaxTicket || len(datagram) < 1+lengthSize+len(ticket)+framing+new(Header).size() {
		return 0, false
	}
	return binary.BigEndian.Uint32(ticket), true
}

const refusalSize = 1 + len(TicketID{})

// AppendRefusal appends the answer to a datagram whose key, by KeyOf, the cluster does not have. It is far shorter than any request.
func AppendRefusal(out, datagram []byte) []byte {
	return append(append(out, kindRefusal), datagram[1+lengthSize:][:len(TicketID{})]...)
}

// Open decrypts a datagram in place. It spoils one that it fails on.
func (r *Request) Open(key *TicketKey, datagram []byte) error {
	if _, ok := KeyOf(datagram); !ok {
		return ErrNotAuthentic
	}
	ticket, _ := fieldAt(datagram[1:])
	if !r.Ticket.open(key, ticket) {
		return ErrNotAuthentic
	}
	inner, ok := openPart(&r.Part, cipherOf(&r.Ticket.Keys.Up), datagram, 1+lengthSize+len(ticket))
	if !ok || !r.parse(inner) {
		return ErrNotAuthentic
	}
	return nil
}

// parse reads what follows the tag. KeyOf has seen to it that the date and the count are there.
func (r *Request) parse(inner []byte) (ok bool) {
	r.Date, r.Signers.count = time.Unix(int64(binary.BigEndian.Uint32(inner)), 0), int(inner[dateSize])
	rest := inner[dateSize+1:]
	if r.Signers.count > MaxSigners || r.Signers.count*signerSize > len(rest) {
		return false
	}
	for i := range r.Signers.count {
		r.Signers.ids[i] = binary.BigEndian.Uint32(rest[i*signerSize:])
	}
	r.Piece, ok = fieldAt(rest[r.Signers.count*signerSize:])
	return ok
}

const replyOverhead = 1 + tagSize + framing

// ReplySize is the size of all the datagrams that an encoded reply takes.
func ReplySize(reply int) int { return sealedSize(reply, replyOverhead) }

// SealReply appends an encoded reply, as datagrams for Split. They have at least padTo bytes together.
func SealReply(out []byte, keys *Keys, tag uint64, reply []byte, padTo int) ([]byte, error) {
	return sealReply(out, cipherOf(&keys.Down), newCopy(), tag, reply, padTo)
}

func sealReply(out []byte, key cipher.AEAD, id Copy, tag uint64, reply []byte, padTo int) ([]byte, error) {
	var inner [tagSize]byte
	binary.BigEndian.PutUint64(inner[:], tag)
	return sealParts(out, key, id, []byte{kindReply}, inner[:], reply, padTo)
}
