package proof

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Format numbers the encodings of this package. It is the first byte of every statement.
const Format = pb.ProofFormat

// Kind is what a statement says.
type Kind byte

const (
	// Receipt says that an ID committed.
	Receipt Kind = iota + 1
	// Closure says that an ID can never commit.
	Closure
	// Refusal says that the attempts of an ID, up to this one, can never commit. It is no verdict.
	Refusal
	// State gives an object's head and fence to the caller whose nonce stands in the ID's place.
	State
	// Horizon says that a retention has dropped an object's history up to and including this head.
	Horizon
	// Loss says that an admin has accepted the loss of a version, whose hash stands in the digest's place.
	// Its head is the last version before that which has come through. Otherwise it is a state, for no caller in particular.
	Loss
	// BareLoss is a Loss with no head: the shard can't name the last version that came through.
	BareLoss
	// PossibleLoss is a BareLoss of a version that may have come through after all. The shard can no longer tell, or can't verify the proof of it.
	PossibleLoss
)

// These statements say where the log of an object's shard changed its keys. They are made from the rotation's own
// entry, so they are evidence about a receipt that doesn't come from the receipt. They have no ID, hash, head or fence.
const (
	// Activation says that the key generation became the active one at this position.
	Activation Kind = 9
	// Retirement says that a later key generation replaced this one at this position.
	Retirement Kind = 10
)

// Authorship says who committed the receipt with its ID and head. It has no other hash, and no fence or key generation.
const Authorship Kind = 11

// Page says that a shard has made the page of records whose SHA-256 stands in the digest's place. It is about no object.
const Page Kind = 12

// Reason is why an ID was closed, or an attempt refused.
type Reason byte

// The reasons.
const (
	Fenced Reason = iota + 1
	KeyRetired
	HeadMoved
	Resolved
)

func (r Reason) String() string {
	return [...]string{"", "fenced", "key_retired", "head_moved", "resolved"}[r]
}

// Statement is one fact about an object, as of a position in its shard's log.
type Statement struct {
	Kind    Kind
	Reason  Reason // This is set for a closure or a refusal.
	Object  string
	ID      ID
	Attempt uint32
	// Binding, Digest and Change are the transaction's. They are zero where there was none:
	// in a state, and in a closure by Resolve.
	Binding, Digest, Change Hash
	// Head and Fence are the object's, once the transaction has been decided.
	Head          Head
	Fence         Writer
	Previous      Hash          // For a receipt, this is the hash of the version before.
	KeyGeneration KeyGeneration // This is the shard's active generation.
	Shard, Epoch  uint32
	Index         uint64 // This is the position in the log.
	TimeMillis    int64  // This was read from the leader's clock.
	// Author is the enrolled name that committed a receipt, where that is known. Only an Authorship encodes it.
	Author string
}

// IsVerdict reports whether the statement settles its ID for ever.
func (s *Statement) IsVerdict() bool { return s.Kind == Receipt || s.Kind == Closure }

// Concerns reports whether the statement holds for a transaction with its ID and these digests.
// If not, that transaction reuses the ID. A closure by Resolve holds for any contents.
// An Update is known by its change, since each of its attempts has other contents.
func (s *Statement) Concerns(digest, change Hash) bool {
	return s.Reason == Resolved || s.Change == change && (!change.IsZero() || s.Digest == digest)
}

// Link computes the hash of the version that a receipt makes.
func (s *Statement) Link() Hash {
	b := append(make([]byte, 0, 192), "ledgerlock/1/version\x00"...)
	b = append(b, s.Previous[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(s.Head.Version))
	b = binary.BigEndian.AppendUint64(b, uint64(s.KeyGeneration))
	b = append(b, s.ID[:]...)
	b = append(b, s.Binding[:]...)
	return sha256.Sum256(append(b, s.Digest[:]...))
}

// hashes are the optional fields, in the order of their bits. A receipt leaves out its own hash,
// which follows from the rest, so no receipt can disagree with its chain.
func (s *Statement) hashes() [4]*Hash {
	if s.Kind == Receipt {
		return [...]*Hash{&s.Binding, &s.Digest, &s.Change, &s.Previous}
	}
	return [...]*Hash{&s.Binding, &s.Digest, &s.Change, &s.Head.Hash}
}

// AppendBody appends the statement's canonical encoding, less the format and the cluster:
//
//	kind, reason, present   a byte each; present has a bit for each hash that follows
//	ID                      16 bytes
//	hashes                  32 bytes each: binding, digest, change, then previous or the head's
//	fence nonce             8 bytes
//	numbers                 minimal unsigned varints, in the order below
//	author                  only in an authorship: its length as such a varint, and its bytes
//	object                  the rest
func (s *Statement) AppendBody(b []byte) []byte {
	present := len(b) + 2
	b = append(append(b, byte(s.Kind), byte(s.Reason), 0), s.ID[:]...)
	for bit, h := range s.hashes() {
		if !h.IsZero() {
			b = append(b, h[:]...)
			b[present] |= 1 << bit
		}
	}
	b = binary.BigEndian.AppendUint64(b, s.Fence.Nonce)
	for _, n := range [...]uint64{
		uint64(s.Attempt), uint64(s.Head.Version), uint64(s.Fence.Epoch), s.Fence.Number, uint64(s.KeyGeneration),
		uint64(s.Shard), uint64(s.Epoch), s.Index, uint64(s.TimeMillis),
	} {
		b = binary.AppendUvarint(b, n)
	}
	if s.Kind == Authorship {
		b = append(binary.AppendUvarint(b, uint64(len(s.Author))), s.Author...)
	}
	return append(b, s.Object...)
}

var errMalformed = errors.New("malformed statement")

// ParseBody reads what AppendBody wrote, and accepts no other spelling of it.
func ParseBody(body []byte) (s Statement, err error) {
	rest := body
	take := func(field []byte) { rest = rest[copy(field, rest):] }
	number := func() uint64 {
		n, size := binary.Uvarint(rest)
		rest = rest[max(size, 0):]
		return n
	}
	var header [3]byte
	var nonce [8]byte
	take(header[:])
	take(s.ID[:])
	s.Kind, s.Reason = Kind(header[0]), Reason(header[1])
	for bit, h := range s.hashes() {
		if header[2]&(1<<bit) != 0 {
			take(h[:])
		}
	}
	take(nonce[:])
	s.Attempt, s.Head.Version = uint32(number()), Version(number())
	s.Fence = Writer{Epoch: uint32(number()), Number: number(), Nonce: binary.BigEndian.Uint64(nonce[:])}
	s.KeyGeneration, s.Shard, s.Epoch = KeyGeneration(number()), uint32(number()), uint32(number())
	s.Index, s.TimeMillis = number(), int64(number())
	if s.Kind == Authorship {
		length := number()
		length = min(length, uint64(len(rest)))
		s.Author, rest = string(rest[:length]), rest[length:]
	}
	s.Object = string(rest)
	hasReason := s.Kind == Closure || s.Kind == Refusal
	if s.Kind < Receipt || s.Kind > Page || s.Reason > Resolved || hasReason != (s.Reason != 0) ||
		!bytes.Equal(s.AppendBody(make([]byte, 0, 320)), body) {
		return Statement{}, errMalformed
	}
	if s.Kind == Receipt {
		s.Head.Hash = s.Link()
	}
	return s, nil
}

// ObjectInBody returns the object's name in the body of any statement but an authorship, and checks nothing. It is empty if the body is too short.
func ObjectInBody(body []byte) []byte {
	const header, nonce, numbers = 3, 8, 9
	if len(body) < header {
		return nil
	}
	at := header + len(ID{}) + bits.OnesCount8(body[header-1])*len(Hash{}) + nonce
	for left := numbers; left > 0 && at < len(body); at++ {
		if body[at] < 0x80 { // This ends a varint.
			left--
		}
	}
	return body[min(at, len(body)):]
}

// Encode returns the bytes that a proof attests: the format, the cluster and the body.
func (s *Statement) Encode(cluster pki.ClusterID) []byte {
	return s.Append(make([]byte, 0, 192+len(s.Object)), cluster)
}

// Append appends what Encode returns.
func (s *Statement) Append(b []byte, cluster pki.ClusterID) []byte {
	return s.AppendBody(append(append(b, Format), cluster[:]...))
}

// Parse reads what Encode wrote for this cluster.
func Parse(encoded []byte, cluster pki.ClusterID) (Statement, error) {
	switch {
	case len(encoded) <= len(cluster):
		return Statement{}, errMalformed
	case encoded[0] != Format:
		return Statement{}, formatError(uint32(encoded[0]))
	case pki.ClusterID(encoded[1:]) != cluster:
		return Statement{}, fmt.Errorf("the statement is from cluster %s, not %s", pki.ClusterID(encoded[1:]), cluster)
	}
	return ParseBody(encoded[1+len(cluster):])
}

func formatError(format uint32) error {
	return fmt.Errorf("the proof has format %d, and this release reads format %d", format, Format)
}

// IsLoss reports whether the statement is any of the three kinds of loss.
func (s *Statement) IsLoss() bool { return Loss <= s.Kind && s.Kind <= PossibleLoss }

// IsRotation reports whether the statement is an activation or a retirement.
func (s *Statement) IsRotation() bool { return s.Kind == Activation || s.Kind == Retirement }

// ComparePosition orders two statements about one object by when they were decided. An object only ever moves
// to a later epoch, or to a shard with a higher ID, so this holds across splits and accepted losses too.
func (s *Statement) ComparePosition(other *Statement) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Shard, other.Shard), cmp.Compare(s.Index, other.Index))
}
