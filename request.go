package ledgerlock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// This file makes the request of one attempt: it chooses the keys, seals the contents, and encodes them in the form that is saved.

// requestFormat numbers a saved request's layout: the format (1 byte), the cluster (16), the object's
// length (2), the object, the transaction as on the wire, and a CRC-32 of all that (4).
const requestFormat = pb.SavedRequestFormat

const requestHeader = 1 + len(pki.ClusterID{}) + 2

// Request is a sealed transaction, made by [Session.Prepare]. It holds no key and no plain contents.
// Submitting it any number of times, from any process, commits it at most once.
type Request struct {
	cluster  pki.ClusterID
	object   string
	id       ID
	attempt  uint32
	contents contents
	replaces proof.Writer
	saved    []byte // all of it, in that layout. It never changes.
}

// contents identifies what a transaction would commit, as the verdict table compares it.
type contents struct{ digest, change Hash }

// newRequest encodes a transaction, in the buffer if that has room.
func newRequest(buffer []byte, cluster pki.ClusterID, object string, t *pb.Transaction) *Request {
	size := t.SizeVT()
	b := append(append(slices.Grow(buffer[:0], requestHeader+len(object)+size+crc32.Size), requestFormat), cluster[:]...)
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(object))), object...)
	_, _ = t.MarshalToSizedBufferVT(b[len(b) : len(b)+size]) // The buffer has room, so this can't fail.
	b = b[:len(b)+size]
	return &Request{
		cluster, object, ID(t.Id), t.Attempt, contents{proof.HashOf(t.Digest), proof.HashOf(t.Change)}, proof.WriterOf(t.Replaces),
		binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)),
	}
}

// Object is what the request changes.
func (r *Request) Object() string { return r.object }

// ID names the change.
func (r *Request) ID() ID { return r.id }

// Expected returns the version that the request would follow. It is required if the change is closed at any other,
// as that of a Commit is. A Put or an Update makes another attempt.
func (r *Request) Expected() (version Version, required bool) {
	return Version(r.parse().Expected.GetVersion()), r.attempt == 0
}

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

var scratches = sync.Pool{New: func() any { return new(seal.Scratch) }}

// build seals the request of an attempt.
func (w *op) build() *Request {
	contents, expected := w.plain, w.expected
	t := pb.Transaction{Id: w.id[:]}
	switch w.kind {
	case kindPut:
		expected = w.view.head
	case kindPutAt:
		// The closure of a single transaction is the ID's verdict, and says that the head moved.
		w.single = w.view.head.Version > expected.Version
	case kindUpdate:
		mine := w.identify(w.view.keys.Secret)
		contents, t.Change = w.update.contents, mine.change[:]
	}
	if t.Expected = expected.Message(); !w.single {
		t.Attempt = w.number
	}
	if w.session != nil {
		t.Writer = w.session.writer.Message()
	} else {
		t.Replaces, t.Writer = w.view.fence.Message(), successor(w.view.fence).Message()
	}
	return w.sealRequest(&t, contents)
}

// sealRequest completes a transaction with its sealed contents, and encodes it.
func (w *op) sealRequest(t *pb.Transaction, contents []byte) *Request {
	scratch := scratches.Get().(*seal.Scratch)
	defer scratches.Put(scratch)
	t.AllowsDifferences = w.compresses()
	switch keys := w.sealingKeys(); {
	case w.deletion:
		keys.SealDeletion(t, w.object, scratch)
	case w.reuseSeal(t, keys):
	case w.compresses():
		keys.SealCompressed(t, w.object, contents, scratch)
	default:
		keys.Seal(t, w.object, contents, scratch)
	}
	if w.sending != nil { // The store has an earlier request until this one replaces it.
		return newRequest(nil, w.cluster, w.object, t)
	}
	r := newRequest(w.buffer, w.cluster, w.object, t)
	w.buffer = r.saved
	return r
}

// compresses reports whether a write may compress its contents.
func (w *op) compresses() bool {
	return (w.smallForm || w.compressed) && !w.plainForm && !w.uncompressed
}

func successor(fence proof.Writer) proof.Writer {
	return proof.Writer{Epoch: fence.Epoch, Number: fence.Number + 1, Nonce: host.Random()}
}

// identify returns what this call means to commit, as the verdict table compares it.
func (w *op) identify(secret seal.ObjectSecret) contents {
	switch w.kind {
	case kindSubmit:
		return w.prepared.contents
	case kindUpdate:
		return contents{change: secret.Salt(w.object, w.id).ChangeDigest(w.plain)}
	}
	if w.deletion {
		return contents{digest: proof.DeletionDigest}
	}
	return contents{digest: secret.Salt(w.object, w.id).Digest(w.plain)}
}

// The following steps are those of a write that seals with the key that was announced as the next, to save a round trip.
// Its request is provisional (see package seal). A shard with another active key turns that back with no verdict,
// and the write sends the same attempt with new wraps. Both copies have one ID and the same contents, so at most one commits.

// provisional is what a write knows of such a request.
type provisional struct {
	under    proof.KeyGeneration // The attempt that is being built is sealed under this generation, unless it is 0.
	replaced []Hash              // These are the bindings of the requests that were turned back.
	resealed bool                // One of those had retired keys.
	guessed  bool                // The first has keys for which neither a reply nor a connection vouches.
}

// maySealProvisionally reports whether the key that was announced is now the active one.
// A prepared request may be submitted by a build that can't wrap it again, and an Update's read has just brought the keys.
func (w *op) maySealProvisionally() bool {
	if w.kind == kindPrepare || w.kind == kindUpdate || w.view.keys.Active == 0 {
		return false
	}
	generation, allowed := w.pool.CurrentGeneration(w.view.period)
	return allowed && generation == w.view.keys.Next
}

func (w *op) sealingKeys() *seal.Keys {
	if w.provisional.under == w.view.keys.Next {
		return w.view.keys.Rotated()
	}
	return &w.view.keys
}

// turnedBack returns the transaction that was sent, if it may be turned back and this answer asks for new wraps.
func (w *op) turnedBack(r result) *pb.Transaction {
	if len(r.facts) > 0 || r.err != nil {
		return nil
	}
	if t := w.sent.parse(); seal.IsProvisional(t) || w.mustReseal(t) {
		return t
	}
	return nil
}

// rewrap sends a transaction again, with wraps for the keys that the answer has brought. Without the key for that,
// it seals the contents again. If it lacks those too, it resolves the ID.
func (w *op) rewrap(t *pb.Transaction) action {
	if w.mustReseal(t) {
		w.provisional.resealed = true
		return w.replace(w.reseal(t))
	}
	key, ok := w.view.keys.Key(proof.KeyGeneration(t.Wraps[0].Generation))
	if len(w.oldKey) == seal.KeySize {
		key, ok = seal.ObjectKey(w.oldKey), true
	}
	switch {
	case ok && w.view.keys.Rewrap(t, w.object, key) == nil:
		return w.replace(newRequest(nil, w.cluster, w.object, t))
	case w.kind != kindSubmit && w.kind != kindUpdate && w.identify(w.view.keys.Secret) == w.sent.contents:
		return w.replace(w.reseal(t))
	}
	return w.giveUp()
}

// replace sends another copy of the request that was turned back.
func (w *op) replace(r *Request) action {
	w.provisional.replaced = append(w.provisional.replaced, w.sent.binding())
	return w.send(r)
}

// A node that is cut off announces no rotations, so keys that seem fresh may be retired. That would close a Commit, which has
// only one attempt. So it asks to be turned back in that case too, and the write then seals its contents again, once.

// wouldReseal reports whether the write's request asks for that. One from the store may have other contents than this call.
func (w *op) wouldReseal() bool {
	return (w.kind == kindCommit || w.kind == kindSession) && w.made > 0 && !w.provisional.resealed
}

// mustReseal reports whether that copy's keys have turned out to be retired.
func (w *op) mustReseal(t *pb.Transaction) bool {
	return w.wouldReseal() && t.Wraps[len(t.Wraps)-1].Generation < uint64(w.view.keys.Active)
}

// checkedKeys goes on with a request whose keys were a guess, now that a node has named the active ones.
func (w *op) checkedKeys(r result) action {
	if r.err != nil {
		return w.fail(r.err)
	}
	if t := w.sent.parse(); w.mustReseal(t) {
		return w.rewrap(t)
	}
	return w.send(w.sent)
}

// reseal returns a transaction's request under the newest keys. It keeps the writer, so whatever has fenced the first copy fences this one.
func (w *op) reseal(t *pb.Transaction) *Request {
	w.provisional.under = 0
	return w.sealRequest(&pb.Transaction{Id: t.Id, Attempt: t.Attempt, Expected: t.Expected, Writer: t.Writer, Replaces: t.Replaces}, w.plain)
}

// A node keeps the ciphertext of a refused attempt that was slow to upload. If the next attempt has the same contents and keys,
// it takes that ciphertext over, which the connection then leaves out (link/kept.go). So it arrives within its turn, however slow the link is.
// The intent is whole all the same, and so is any copy that is sent after the first try.

// reuse is what a write knows of that.
type reuse struct {
	kept bool      // The node has kept the ciphertext of the request that was sent.
	keys seal.Keys // This call sealed its last attempt with these.
}

// reuseSeal gives a transaction the sealed contents of the last attempt, if it can, and reports whether it has.
func (w *op) reuseSeal(t *pb.Transaction, keys *seal.Keys) bool {
	can := w.reuse.kept && w.kind != kindUpdate && w.reuse.keys == *keys
	if w.reuse = (reuse{keys: *keys}); !can {
		return false
	}
	last := w.sent.parse()
	t.Digest, t.Wraps, t.Ciphertext = last.Digest, last.Wraps, last.Ciphertext
	t.PlainSize, t.PlainHash = last.PlainSize, last.PlainHash
	return true
}
