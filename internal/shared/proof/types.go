// Package proof defines what the authority states, how statements are encoded and chained,
// and how they are attested and verified.
package proof

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Limits on what a caller may commit.
const (
	MaxContents   = 1 << 20
	MaxObjectName = 512
)

// ErrObjectName starts the errors of CheckObject.
var ErrObjectName = errors.New("an object name")

// CheckObject says why a name can't be an object's.
func CheckObject(name string) error {
	switch {
	case name == "" || len(name) > MaxObjectName:
		return fmt.Errorf("%w has 1 to %d bytes, and this one has %d", ErrObjectName, MaxObjectName, len(name))
	case !utf8.ValidString(name):
		return fmt.Errorf("%w must be valid UTF-8", ErrObjectName)
	}
	return nil
}

// Locate returns an object's place in the hash space that shards divide.
func Locate(object string) uint64 {
	sum := sha256.Sum256([]byte(ObjectOf(object)))
	return binary.BigEndian.Uint64(sum[:])
}

// Version counts an object's commits. An object with none is at version 0.
type Version uint64

// KeyGeneration numbers the keys, from 1.
type KeyGeneration uint64

// Hash is a SHA-256.
type Hash [sha256.Size]byte

// HashOf converts a message's field. Any length but the right one gives the zero hash.
func HashOf(b []byte) (h Hash) {
	if len(b) == len(h) {
		h = Hash(b)
	}
	return h
}

// IsZero reports whether the hash is absent.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads a hash in hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(h) {
		return fmt.Errorf("a hash is %d hexadecimal digits", 2*len(h))
	}
	*h = Hash(b)
	return nil
}

// ID names one change to one object. It is a UUIDv7.
type ID [16]byte

// NewID mints an ID from a time and fresh randomness.
func NewID(now time.Time) (id ID) {
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16)
	rand.Read(id[6:])
	id[6], id[8] = id[6]&0x0f|0x70, id[8]&0x3f|0x80
	return id
}

// ParseID reads an ID as String writes it.
func ParseID(text string) (ID, error) {
	u, err := uuid.Parse(text)
	if err != nil {
		return ID{}, fmt.Errorf("the ID %q is not a UUID", text)
	}
	return IDOf(u[:])
}

// IDOf converts a message's field.
func IDOf(b []byte) (ID, error) {
	u, err := uuid.FromBytes(b)
	if err != nil || u.Version() != 7 || u.Variant() != uuid.RFC4122 {
		return ID{}, fmt.Errorf("the ID %s is not a UUIDv7", u)
	}
	return ID(u), nil
}

// Time is the date that the ID carries.
func (id ID) Time() time.Time { return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16)) }

// Compare orders IDs, and so their times.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

func (id ID) String() string { return uuid.UUID(id).String() }

// MarshalText writes the ID as a UUID.
func (id ID) MarshalText() ([]byte, error) { return uuid.UUID(id).MarshalText() }

// UnmarshalText is ParseID.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Head is the end of an object's chain. The hash of version 0 is zero.
type Head struct {
	Version Version `json:"version"`
	Hash    Hash    `json:"hash"`
}

// HeadOf converts a message, which may be nil.
func HeadOf(m *pb.Head) Head { return Head{Version(m.GetVersion()), HashOf(m.GetHash())} }

// Message is the head on the wire.
func (h Head) Message() *pb.Head {
	if h.Hash.IsZero() {
		return &pb.Head{Version: uint64(h.Version)}
	}
	return &pb.Head{Version: uint64(h.Version), Hash: h.Hash[:]}
}

// Writer is a writer generation. An object's fence is the only one that may commit to it.
type Writer struct {
	Epoch  uint32
	Number uint64
	Nonce  uint64
}

// WriterOf converts a message, which may be nil.
func WriterOf(m *pb.Writer) Writer { return Writer{m.GetEpoch(), m.GetNumber(), m.GetNonce()} }

// Message is the writer generation on the wire.
func (w Writer) Message() *pb.Writer {
	return &pb.Writer{Epoch: w.Epoch, Number: w.Number, Nonce: w.Nonce}
}
