package ledgerlock

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/listing"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Value is one version of an object, with the verdict that committed it.
type Value struct {
	Contents []byte
	Verdict  Verdict
}

// Head is the value's place in its chain: what a Commit on top of it expects.
func (v Value) Head() Head { return v.Verdict.Receipt.Head() }

// Head returns the object's head now. One that never had a version is at version 0, and a deleted one at its deletion.
func (c *Client) Head(ctx context.Context, object string) (Head, error) {
	head, _, err := c.newRead(ctx, object).runRead(ctx)
	return head, err
}

// Get returns the object's newest version, or ErrNotFound. For a deleted object, that also matches ErrDeleted.
func (c *Client) Get(ctx context.Context, object string) (Value, error) {
	_, value, err := c.newGet(ctx, object, 0).runRead(ctx)
	return value, err
}

// GetVersion returns one version of the object, or ErrNotFound. For a deletion, that also matches ErrDeleted.
func (c *Client) GetVersion(ctx context.Context, object string, version Version) (Value, error) {
	w := c.newGet(ctx, object, version)
	if w.err == nil && version == 0 {
		w.err = fmt.Errorf("%w: versions start at 1", ErrNotFound)
	}
	_, value, err := w.runRead(ctx)
	return value, err
}

// GetSince is [Client.Get] for a caller that has the contents of an earlier version, or of the newest. The node sends only the
// difference, and the result is verified against the receipt. If these contents are not that version's, or the node no longer has
// it, the whole version is fetched. So is it if the head has no hash, or unless both versions were written [Compressed].
func (c *Client) GetSince(ctx context.Context, object string, head Head, contents []byte) (Value, error) {
	w := c.newGet(ctx, object, 0)
	w.base = newBase(head, contents)
	w.reading.read.Base = w.baseMessage()
	_, value, err := w.runRead(ctx)
	if errors.Is(err, errWrongBase) {
		return c.Get(ctx, object)
	}
	return value, err
}

// These are the steps of a Head or a Get. They run on the state machine of a write (op.go), under the same driver,
// so a blocking call and a Pipeline share them. A read has no ID and saves nothing. Once it has its credit, it takes these:
//
//	refreshForRead, startRead, readAnswered, concludeRead

// reading is what a read has beside the fields of a write.
type reading struct {
	// These hold its request, so that making one allocates nothing.
	request pb.Request
	call    pb.Request_Read
	read    pb.Read
	nonce   ID

	answer result // This is the reply, while a goroutine deals with it.

	head  Head // These are the results, once it has ended.
	value Value

	// A read in a pipeline has one of these.
	onHead  func(Head, error)
	onValue func(Value, error)
	// room is nil unless a pipeline bounds the contents that its reads hold.
	room *entry
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// newRead returns a read of the head alone. If that can't be made, its err says why, and it ends as it starts.
func (c *Client) newRead(ctx context.Context, object string) *op {
	w, r := getOp(), readings.Get().(*reading)
	w.kind, w.reading = kindRead, r
	w.call, w.err = c.beginAfter(ctx, object, (*intent.Directory).Ready)
	w.Client = c
	return w
}

// newGet is newRead for a version with its contents. Version 0 means the head.
func (c *Client) newGet(ctx context.Context, object string, version Version) *op {
	w := c.newRead(ctx, object)
	read := &w.reading.read
	read.From, read.Limit, read.Contents, read.TakesCompressed = uint64(version), 1, true, !c.plainReads
	return w
}

func (w *op) refreshForRead(credited result) action {
	if credited.err != nil {
		return w.endRead(credited)
	}
	return action{do: doRefresh, then: (*op).startRead}
}

func (w *op) startRead(refreshed result) action {
	if refreshed.err != nil {
		return w.endRead(refreshed)
	}
	r := w.reading
	w.turn.AskForRead(w.known.getRace())
	rand.Read(r.nonce[:])
	r.read.Nonce, r.call.Read, r.request.Call = r.nonce[:], &r.read, &r.call
	return action{do: doRead, then: (*op).readAnswered}
}

// readAnswered takes the proven answer. If that shows a rollback, the shard must be sent the evidence, which takes a goroutine.
func (w *op) readAnswered(r result) action {
	switch w.reading.answer = r; {
	case errors.Is(r.err, link.ErrNoRoom):
		return action{do: doTask, task: (*op).awaitRoom, then: (*op).startRead}
	case r.err != nil:
		return w.endRead(r)
	case len(r.facts) > 0 && !w.covers(r.facts[0].Head):
		return action{do: doTask, task: (*op).concludeRead, then: (*op).endRead}
	}
	return w.endRead(result{err: w.concludeRead(context.Background())})
}

func (w *op) awaitRoom(ctx context.Context) error { return w.reading.room.awaitRoom(ctx) }

func (w *op) concludeRead(ctx context.Context) error {
	r := w.reading
	p, err := w.checkPage(ctx, &r.read, r.answer.reply, r.answer.facts)
	if r.head = p.head; err == nil && r.read.Contents {
		r.value, err = w.firstValue(p, Version(r.read.From))
	}
	return err
}

func (w *op) endRead(r result) action {
	w.err = r.err
	return action{}
}

// runRead takes a read to its end in the caller's goroutine, and releases it.
func (w *op) runRead(ctx context.Context) (Head, Value, error) {
	defer w.releaseRead()
	_, err := w.finish(ctx)
	return w.reading.head, w.reading.value, err
}

// reportRead passes on the result of a read in a pipeline, and releases it.
func (w *op) reportRead() {
	if r := w.reading; r.onHead != nil {
		r.onHead(r.head, w.err)
	} else {
		r.onValue(r.value, w.err)
	}
	w.releaseRead()
}

func (w *op) releaseRead() {
	*w.reading = reading{}
	readings.Put(w.reading)
	w.release()
}

// page is a verified answer to a read.
type page struct {
	head     Head
	receipts []fact // These are consecutive, from the version asked for. There is at least one if any was asked for and exists.
	sealed   []*pb.Sealed
	horizon  *fact // This is set if that version has been dropped. The receipts then start after it.

	state     *fact  // This proves the head.
	rotations []fact // These are set if they were asked for.
}

func (k *call) read(ctx context.Context, read *pb.Read) (page, error) {
	read.Nonce, read.TakesCompressed = newNonce(), read.Contents && !k.plainReads
	reply, facts, err := k.ask(ctx, &pb.Request{Call: &pb.Request_Read{Read: read}})
	if err != nil {
		return page{}, err
	}
	return k.checkPage(ctx, read, reply, facts)
}

// checkPage checks the answer to a read. It waits only to send evidence, if the head shows a rollback.
func (k *call) checkPage(ctx context.Context, read *pb.Read, reply *pb.Reply, facts []fact) (page, error) {
	state, err := k.current(ctx, facts, read.Nonce)
	if err != nil {
		return page{}, err
	}
	end := len(facts)
	for facts[end-1].IsRotation() {
		end--
	}
	p, from := page{head: state.Head, receipts: facts[1:end], sealed: reply.Contents, state: state, rotations: facts[end:]}, Version(read.From)
	if from == 0 {
		from = max(p.head.Version, 1)
	}
	if r := p.receipts; len(r) > 1 && r[0].Kind == proof.Horizon && r[0].Head.Version >= from && r[0].Head.Hash == r[1].Previous {
		p.horizon, p.receipts, from = &r[0], r[1:], r[0].Head.Version+1
	}
	if read.Limit > 0 && from <= p.head.Version && len(p.receipts) == 0 {
		return page{}, fmt.Errorf("%w: the receipt of version %d of %q is missing", ErrBadProof, from, k.object)
	}
	for i := range p.receipts {
		r := &p.receipts[i]
		if r.Kind != proof.Receipt || r.Head.Version != from+Version(i) || r.Head.Version >= p.head.Version && r.Head != p.head {
			return page{}, k.brokenChain(from + Version(i))
		}
	}
	return p, nil
}

func (k *call) brokenChain(at Version) error {
	return fmt.Errorf("%w: the chain of %q breaks at version %d", ErrBadProof, k.object, at)
}

// get reads a version with its contents. Version 0 means the head.
func (k *call) get(ctx context.Context, version Version) (Value, error) {
	p, err := k.read(ctx, &pb.Read{From: uint64(version), Limit: 1, Contents: true})
	if err != nil {
		return Value{}, err
	}
	return k.firstValue(p, version)
}

// firstValue opens the version that a page was asked for.
func (k *call) firstValue(p page, version Version) (Value, error) {
	switch {
	case p.horizon != nil:
		return Value{}, p.dropped()
	case p.head.Version == 0:
		return Value{}, fmt.Errorf("%w: %q has no version yet", ErrNotFound, k.object)
	case len(p.receipts) == 0:
		return Value{}, fmt.Errorf("%w: %q has no version %d, since its head is %d", ErrNotFound, k.object, version, p.head.Version)
	}
	value, err := k.value(p, 0)
	if p.receipts[0].Deletes() {
		err = fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	return value, err
}

// value opens the contents of one of a page's receipts.
func (k *call) value(p page, i int) (Value, error) {
	if receipt := &p.receipts[i]; receipt.Deletes() {
		return Value{Verdict: receipt.verdict()}, fmt.Errorf("version %d of %q: %w", receipt.Head.Version, k.object, ErrDeleted)
	}
	if i >= len(p.sealed) {
		return Value{}, fmt.Errorf("%w: it came without its contents", ErrBadProof)
	}
	receipt, sealed := &p.receipts[i], p.sealed[i]
	if len(sealed.Redacted) > 0 {
		return Value{}, fmt.Errorf("%w: %s may not read %q", ErrDenied, k.identity, k.object)
	}
	if len(sealed.Difference) > 0 {
		return k.patch(receipt, sealed)
	}
	if sealed.Transaction == nil {
		return Value{}, fmt.Errorf("version %d of %q: %w", receipt.Head.Version, k.object, ErrDropped)
	}
	if len(sealed.Key) != seal.KeySize || proof.Binding(k.cluster, k.object, sealed.Transaction) != receipt.Binding {
		return Value{}, fmt.Errorf("%w: the contents are not those of the receipt", ErrBadProof)
	}
	plain, err := seal.Open([]byte{}, sealed.Transaction, k.object, receipt.KeyGeneration, seal.ObjectKey(sealed.Key), receipt.secret)
	if err != nil {
		return Value{}, fmt.Errorf("%w: %w", ErrBadProof, err)
	}
	return Value{plain, receipt.verdict()}, nil
}

// A reader that has a version's contents names that version as its base, and the node may then send a difference in place
// of the contents. The result must have the receipt's digest. If it doesn't, the reader drops its base and asks again.

// minBase is the size of the smallest contents whose difference is worth the node's second read of its disk.
const minBase = 1 << 10

var errWrongBase = errors.New("the difference does not give the version's contents")

func newBase(head Head, contents []byte) *seal.Base {
	if head.Hash.IsZero() {
		return nil
	}
	return &seal.Base{Head: head, Contents: contents}
}

// baseMessage names the call's base, unless it has none that is worth naming.
func (k *call) baseMessage() *pb.Head {
	if k.base == nil || len(k.base.Contents) < minBase {
		return nil
	}
	return k.base.Head.Message()
}

// patch opens contents that have come as a difference.
func (k *call) patch(receipt *fact, sealed *pb.Sealed) (Value, error) {
	if k.base == nil || len(sealed.Key) != seal.KeySize {
		return Value{}, fmt.Errorf("%w: a difference came without its key, or was not asked for", ErrBadProof)
	}
	contents, err := k.base.OpenDifference(&receipt.Statement, sealed.Difference, seal.ObjectKey(sealed.Key), receipt.secret)
	if err != nil {
		k.base = nil
		return Value{}, fmt.Errorf("%w: %w", errWrongBase, err)
	}
	return Value{contents, receipt.verdict()}, nil
}

// Entry is an object in a listing. It has no proof: [Client.Head] gives one.
type Entry struct {
	Object string `json:"object"`
	// Head is at least as new as any commit that was confirmed before the listing began.
	Head             Head             `json:"head"`
	WriterGeneration WriterGeneration `json:"writer_generation"` // WriterGeneration is the object's fence.
	// Deleted is set if the head is a deletion. Only [Client.ListWithDeleted] yields such objects, unless they are Damaged.
	Deleted bool `json:"deleted,omitempty"`
	// Damaged is set if a salvage may have lost a later version than Head. Reads then fail with [ErrDamaged], until the object's next commit.
	Damaged bool `json:"damaged,omitempty"`
}

// List yields the objects whose names have a prefix, and that the profile may read, once each and in the order of their
// names' bytes. It misses none whose first commit was confirmed before it began. It passes deleted objects by.
// An error ends it.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return c.ListAfter(ctx, prefix, "")
}

// ListAfter is List for the names above a given one, so that a caller can go on where it stopped.
func (c *Client) ListAfter(ctx context.Context, prefix, after string) iter.Seq2[Entry, error] {
	return c.list(ctx, prefix, after, &pb.List{})
}

// ListWithDeleted is ListAfter, and also yields the deleted objects.
func (c *Client) ListWithDeleted(ctx context.Context, prefix, after string) iter.Seq2[Entry, error] {
	return c.list(ctx, prefix, after, &pb.List{Deleted: true})
}

// list is ListAfter for the kinds of objects that a call would ask for.
func (c *Client) list(ctx context.Context, prefix, after string, kinds *pb.List) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		prefixes, err := c.seekReadable(ctx, prefix)
		if len(prefix) > MaxObjectName || len(after) > MaxObjectName {
			err = fmt.Errorf("%w: an object name has at most %d bytes", ErrInvalid, MaxObjectName)
		}
		_ = c.state.Refresh(ctx) // A listing needs only the acknowledgement of a loss, and without that is told again.
		shards := listing.Source{Runtime: c.rt, Pool: c.pool, Refusal: (&call{Client: c}).refusal}
		for more := true; more && err == nil && len(prefixes) > 0; prefixes = prefixes[1:] {
			all := kinds.CloneVT()
			all.Prefix, all.After = []byte(prefixes[0]), after
			more, err = shards.Each(ctx, all, func(e *pb.Listing_Entry) bool {
				head := Head{Version: Version(e.Version), Hash: proof.HashOf(e.Hash)}
				return yield(Entry{strings.Clone(e.Object), head, WriterGeneration(e.Writer), e.Deleted, e.Damaged}, nil)
			})
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// readable narrows a prefix to those under it that the profile may read. They rise, and none includes another.
func (c *Client) readable(prefix string) (prefixes []string, err error) {
	rights := c.rightsFor(pki.Identity.CanSee, prefix)
	if rights.CanSee(prefix) {
		return []string{prefix}, nil
	}
	for _, p := range slices.Sorted(slices.Values(slices.Concat(rights.Read, rights.Write))) {
		if strings.HasPrefix(p, prefix) && (prefixes == nil || !strings.HasPrefix(p, prefixes[len(prefixes)-1])) {
			prefixes = append(prefixes, p)
		}
	}
	if prefixes == nil {
		return nil, fmt.Errorf("%w: %s may read nothing under %q", ErrDenied, c.identity, prefix)
	}
	return prefixes, nil
}
