package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Only nodes read a ticket, so its inside may change with any feature level.
//
//	ticket = u32(key's ID) ‖ 12 random bytes ‖ AES-256-GCM(ticket key, up key ‖ down key ‖ holder, additional data = the ID)

const (
	// MaxTicket is the size of the largest ticket. A client with longer names and rights stays with TLS.
	MaxTicket = 512
	keyIDSize = 4
	keysSize  = len(Keys{}.Up) + len(Keys{}.Down)
	minTicket = len(TicketID{}) + keysSize + 16
)

// TicketID tells tickets apart. It is the key's ID and the nonce.
type TicketID [keyIDSize + 12]byte

// Key returns the ID of the key that has sealed the ticket.
func (id TicketID) Key() uint32 { return binary.BigEndian.Uint32(id[:]) }

// TicketKey seals and opens tickets. Any goroutine may use it.
type TicketKey struct {
	ID   uint32
	ca   ed25519.PublicKey
	aead cipher.AEAD
}

// NewTicketKey returns a key for the clients of a CA.
func NewTicketKey(id uint32, secret [32]byte, ca ed25519.PublicKey) *TicketKey {
	block, _ := aes.NewCipher(secret[:]) // These fail only for other sizes.
	aead, _ := cipher.NewGCM(block)
	return &TicketKey{ID: id, ca: ca, aead: aead}
}

// Holder is what a ticket says of its client.
type Holder struct {
	// Who lacks only the online issuer's mark, which bears on nothing but a renewal.
	Who pki.Identity
	// Ends is when the ticket runs out.
	Ends time.Time

	// These are the storage of Who.
	prefixes [4]string
	online   pki.Online
	issuer   [ed25519.PublicKeySize]byte
}

// These are the bits of a holder's first byte.
const (
	isRecorded = 1 << iota
	noRenewal
	plansRollouts
	isOnline
	underNewCA
)

// Seal makes a ticket for a client of the key's CA.
func (k *TicketKey) Seal(keys Keys, who *pki.Identity, ends time.Time) ([]byte, error) {
	var id TicketID
	binary.BigEndian.PutUint32(id[:], k.ID)
	rand.Read(id[keyIDSize:])
	return k.seal(id, keys, who, ends)
}

func (k *TicketKey) seal(id TicketID, keys Keys, who *pki.Identity, ends time.Time) ([]byte, error) {
	switch {
	case who.Role != pki.Client:
		return nil, errors.New("only clients get tickets")
	case who.Online != nil && !k.ca.Equal(who.Online.CA), who.NewCA != nil && !k.ca.Equal(ed25519.PublicKey(who.NewCA)):
		return nil, errors.New("the certificate is from another CA than the ticket key")
	}
	plain := appendHolder(append(keys.Up[:], keys.Down[:]...), who, ends)
	ticket := k.aead.Seal(id[:], id[keyIDSize:], plain, id[:keyIDSize])
	if len(ticket) > MaxTicket {
		return nil, errors.New("the certificate's name and rights are too long for a ticket")
	}
	return ticket, nil
}

func appendHolder(out []byte, who *pki.Identity, ends time.Time) []byte {
	var flags byte
	for bit, set := range [...]bool{who.Recorded, who.NoRenewal, who.Rollouts, who.Online != nil, who.NewCA != nil} {
		if set {
			flags |= 1 << bit
		}
	}
	out = append(out, flags)
	for _, n := range []uint64{uint64(ends.Unix()), uint64(who.Expires.Unix()), who.Enrolled, uint64(who.NewAfter.Epoch)} {
		out = binary.AppendUvarint(out, n)
	}
	out = appendText(appendText(out, who.NewAfter.Restore), who.Name)
	for _, prefixes := range [][]string{who.Write, who.Read, who.Follow} {
		out = binary.AppendUvarint(out, uint64(len(prefixes)))
		for _, prefix := range prefixes {
			out = appendText(out, prefix)
		}
	}
	if who.Online != nil {
		out = append(append(out, who.Online.Issuer...), who.Online.Key[:]...)
	}
	return out
}

func appendText(out []byte, text string) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

// OpenedTicket is an authentic ticket.
type OpenedTicket struct {
	ID   TicketID
	Keys Keys

	key    *TicketKey
	holder []byte // This lies in plain.
	plain  [MaxTicket]byte
	sealed []byte // This is a copy of the ticket, or empty if that was not authentic.
}

func (t *OpenedTicket) open(key *TicketKey, ticket []byte) bool {
	if key == t.key && bytes.Equal(ticket, t.sealed) {
		return true // The parts of a request mostly come together.
	}
	t.ID, t.sealed = TicketID(ticket), t.sealed[:0]
	plain, err := key.aead.Open(t.plain[:0], t.ID[keyIDSize:], ticket[len(t.ID):], t.ID[:keyIDSize])
	if err != nil {
		return false
	}
	copy(t.Keys.Down[:], plain[copy(t.Keys.Up[:], plain):])
	t.key, t.holder, t.sealed = key, plain[keysSize:], append(t.sealed, ticket...)
	return true
}

// ReadHolder fills a holder in, whose Who then points into it. It fails only for a ticket that no node has made.
func (t *OpenedTicket) ReadHolder(h *Holder) (ok bool) {
	r := reader{rest: string(t.holder)}
	flags := r.number()
	h.Ends = time.Unix(int64(r.number()), 0)
	h.Who = pki.Identity{Role: pki.Client, Recorded: flags&isRecorded != 0, NoRenewal: flags&noRenewal != 0, Rollouts: flags&plansRollouts != 0}
	who := &h.Who
	who.Expires = time.Unix(int64(r.number()), 0)
	who.Enrolled = r.number()
	who.NewAfter.Epoch = uint32(r.number())
	who.NewAfter.Restore = r.text()
	who.Name = r.text()
	all := h.prefixes[:0]
	for _, prefixes := range [...]*[]string{&who.Write, &who.Read, &who.Follow} {
		first := len(all)
		for n := r.number(); n > 0 && !r.short; n-- {
			all = append(all, r.text())
			*prefixes = all[first:len(all):len(all)]
		}
	}
	if flags&isOnline != 0 {
		h.online = pki.Online{Issuer: h.issuer[:], CA: t.key.ca}
		copy(h.issuer[:], r.take(uint64(len(h.issuer))))
		copy(h.online.Key[:], r.take(uint64(len(h.online.Key))))
		who.Online = &h.online
	}
	if flags&underNewCA != 0 {
		who.NewCA = t.key.ca
	}
	return !r.short && r.rest == ""
}

// reader takes a holder apart. Its texts share one allocation.
type reader struct {
	rest  string
	short bool // Something was missing.
}

func (r *reader) number() uint64 {
	var first [binary.MaxVarintLen64]byte
	n, size := binary.Uvarint(first[:copy(first[:], r.rest)])
	if size <= 0 {
		r.short = true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) text() string { return r.take(r.number()) }

func (r *reader) take(size uint64) (taken string) {
	if size > uint64(len(r.rest)) {
		r.short = true
		return ""
	}
	taken, r.rest = r.rest[:size], r.rest[size:]
	return taken
}
