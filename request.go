package ledgerlock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// requestFormat numbers a saved request's layout: the format (1 byte), the cluster (16), the object's
// length (2), the object, the transaction as on the wire, and a CRC-32 of all that (4).
const requestFormat = 1

const requestHeader = 1 + len(pki.ClusterID{}) + 2

// Request is a sealed transaction, made by [Session.Prepare]. It holds no key and no plain contents.
// Submitting it any number of times, from any process, commits it at most once.
type Request struct {
	cluster  pki.ClusterID
	object   string
	id       ID
	attempt  uint32
	contents contents
	saved    []byte // all of it, in that layout. It never changes.
}

// newRequest encodes a transaction, in the buffer if that has room.
func newRequest(buffer []byte, cluster pki.ClusterID, object string, t *pb.Transaction) *Request {
	size := t.SizeVT()
	b := append(append(slices.Grow(buffer[:0], requestHeader+len(object)+size+crc32.Size), requestFormat), cluster[:]...)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(object))), object...)
	_, _ = t.MarshalToSizedBufferVT(b[len(b) : len(b)+size]) // The buffer has room, so this can't fail.
	b = b[:len(b)+size]
	return &Request{
		cluster, object, ID(t.Id), t.Attempt, contents{proof.HashOf(t.Digest), proof.HashOf(t.Change)},
		binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)),
	}
}

// Object is what the request changes.
func (r *Request) Object() string { return r.object }

// ID names the change.
func (r *Request) ID() ID { return r.id }

// transaction is as on the wire.
func (r *Request) transaction() []byte {
	return r.saved[requestHeader+len(r.object) : len(r.saved)-crc32.Size]
}

// parse returns a transaction that points into the request.
func (r *Request) parse() *pb.Transaction {
	t := new(pb.Transaction)
	_ = t.UnmarshalVTUnsafe(r.transaction()) // newRequest wrote these bytes, so this can't fail.
	return t
}

func (r *Request) binding() Hash { return proof.Binding(r.cluster, r.object, r.parse()) }

// MarshalBinary returns the request as bytes, for an outbox.
func (r *Request) MarshalBinary() ([]byte, error) { return slices.Clone(r.saved), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (r *Request) UnmarshalBinary(data []byte) error {
	damaged, end := errors.New("the saved request is damaged"), len(data)-crc32.Size
	if end < requestHeader {
		return damaged
	}
	if data[0] > requestFormat {
		return fmt.Errorf("the saved request has format %d, and this release reads format %d", data[0], requestFormat)
	}
	body, t := requestHeader+int(binary.BigEndian.Uint16(data[requestHeader-2:])), new(pb.Transaction)
	if crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) || body > end || t.UnmarshalVTUnsafe(data[body:end]) != nil {
		return damaged
	}
	if _, err := proof.IDOf(t.Id); err != nil {
		return damaged
	}
	*r = *newRequest(nil, pki.ClusterID(data[1:]), string(data[requestHeader:body]), t)
	return nil
}

// contents identifies what a transaction would commit, as the verdict table compares it.
type contents struct{ digest, change Hash }
