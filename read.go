package ledgerlock

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// historyPage is how many receipts one request asks for.
const historyPage = 256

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

// History yields the verdicts of the object's versions, oldest first, from the given one to the head as it is
// when the iteration starts. It checks each link of the chain. An error ends it, except for a [DroppedError] or a [MissingError].
// Version 0 stands for the oldest that is kept.
func (c *Client) History(ctx context.Context, object string, from Version) iter.Seq2[Verdict, error] {
	return c.history(ctx, object, from, false)
}

func (c *Client) history(ctx context.Context, object string, from Version, authors bool) iter.Seq2[Verdict, error] {
	return func(yield func(Verdict, error) bool) {
		if from == 0 {
			yield = fromOldest(yield)
		}
		k, err := c.begin(ctx, object)
		ahead := readAhead{client: c, object: object}
		defer ahead.stop()
		read := ahead.through(ctx, k.read)
		if authors {
			read = askingForAuthors(read)
		}
		if err == nil {
			_, err = k.walk(ctx, Head{Version: max(from, 1) - 1}, nil, read, yield)
		}
		if err != nil {
			yield(Verdict{}, err)
		}
	}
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

type reader func(context.Context, *pb.Read) (page, error)

// walk yields the versions after one head, whose hash may be unknown, up to another, or to the current head if that is nil.
// It reports whether it reached the end.
func (k *call) walk(ctx context.Context, at Head, end *Head, read reader, yield func(Verdict, error) bool) (finished bool, err error) {
	for end == nil || at.Version < end.Version {
		limit := Version(historyPage)
		if end != nil {
			limit = min(limit, end.Version-at.Version)
		}
		p, err := read(ctx, &pb.Read{From: uint64(at.Version + 1), Limit: uint32(limit)})
		if missing, ok := errors.AsType[*MissingError](err); ok && missing.Last > at.Version {
			if at = (Head{Version: missing.Last}); !yield(Verdict{}, missing) {
				return false, nil
			}
			continue
		} else if err != nil {
			return false, err
		}
		if end == nil {
			end = &p.head
		}
		if p.head.Version < end.Version {
			return false, k.brokenChain(end.Version)
		}
		if p.horizon != nil {
			if at = p.horizon.Head; !yield(Verdict{}, p.dropped()) {
				return false, nil
			}
		}
		for i := 0; i < len(p.receipts) && at.Version < end.Version; i++ {
			r := &p.receipts[i]
			if !at.Hash.IsZero() && r.Previous != at.Hash || r.Head.Version == end.Version && r.Head != *end {
				return false, k.brokenChain(r.Head.Version)
			}
			if at = r.Head; !yield(r.verdict(), nil) {
				return false, nil
			}
		}
	}
	return true, nil
}

// WithAuthors makes a watch give each verdict its Author.
func WithAuthors() WatchOption { return func(w *watch) { w.authors = true } }

// HistoryWithAuthors is [Client.History], and gives each verdict its Author.
func (c *Client) HistoryWithAuthors(ctx context.Context, object string, from Version) iter.Seq2[Verdict, error] {
	return c.history(ctx, object, from, true)
}

// attribute gives a receipt the author that a verified statement names, if that is about this very receipt.
func (f *fact) attribute(authorship *fact) error {
	if !authorship.NamesAuthorOf(&f.Statement) {
		return errors.New("the statement of an author is about another receipt")
	}
	f.Author, f.authorship = authorship.Author, authorship.proof
	return nil
}

// exportAuthorship returns the proof of a fact's author in the form that stands alone, or nil. The fact may be nil.
func (f *fact) exportAuthorship() []byte {
	if f == nil || f.authorship == nil {
		return nil
	}
	exported, _ := f.verifier.Export(f.authorship, nil).MarshalVT() // It has no field that can fail.
	return exported
}

// askingForAuthors returns a reader whose receipts come with their authors.
func askingForAuthors(read reader) reader {
	return func(ctx context.Context, r *pb.Read) (page, error) {
		r.Authors = true
		return read(ctx, r)
	}
}

// A reader of a long history would leave the node idle while it verifies a page, and be idle while the node makes the next.
// So it asks for a few pages ahead, each by a call of its own. One that fails, or does not start where the last has ended, is dropped.

const (
	pagesAhead = 3
	// quickPage is how soon a page must come for more to be fetched ahead. On a thinner link they would hold up the client's other calls.
	quickPage = time.Second
)

// readAhead is for one goroutine that reads one object's history in order. It must be stopped.
type readAhead struct {
	client *Client
	object string
	pages  []*pageAhead // These follow each other.
}

type pageAhead struct {
	from   uint64
	cancel context.CancelFunc
	done   host.Signal
	page   page
	err    error
}

// through returns a reader that uses another for the pages that have not been fetched ahead. Those last no longer than a context.
func (a *readAhead) through(lifetime context.Context, plain reader) reader {
	return func(ctx context.Context, read *pb.Read) (page, error) {
		began := a.client.rt.Elapsed()
		p, fetched := a.take(ctx, read)
		if !fetched {
			var err error
			if p, err = plain(ctx, read); err != nil {
				return p, err
			}
		}
		if len(p.receipts) == historyPage && p.horizon == nil && a.client.rt.Elapsed()-began < quickPage {
			a.fetchAfter(lifetime, read, uint64(p.head.Version))
		}
		return p, nil
	}
}

func (a *readAhead) take(ctx context.Context, read *pb.Read) (_ page, ok bool) {
	if len(a.pages) > 0 && a.pages[0].from == read.From && read.Limit == historyPage && a.pages[0].done.Wait(ctx, host.Forever) {
		next := a.pages[0]
		if a.pages = slices.Delete(a.pages, 0, 1); next.err == nil {
			return next.page, true
		}
	}
	a.stop()
	return page{}, false
}

// fetchAfter starts on the pages that follow a read's, as far as they are whole below a head.
func (a *readAhead) fetchAfter(ctx context.Context, last *pb.Read, head uint64) {
	for from := last.From + uint64(len(a.pages)+1)*historyPage; len(a.pages) < pagesAhead && from+historyPage <= head; from += historyPage {
		ctx, cancel := context.WithCancel(ctx)
		next, read := &pageAhead{from: from, cancel: cancel, done: a.client.rt.NewSignal()}, last.CloneVT()
		read.From, a.pages = from, append(a.pages, next)
		a.client.rt.Go(func() {
			defer next.done.Notify()
			defer cancel()
			var k call
			if k, next.err = a.client.begin(ctx, a.object); next.err == nil {
				next.page, next.err = k.read(ctx, read)
			}
		})
	}
}

// stop drops the pages that are ahead, and waits for their calls to end.
func (a *readAhead) stop() {
	for _, p := range a.pages {
		p.cancel()
	}
	for _, p := range a.pages {
		p.done.Wait(context.Background(), host.Forever)
	}
	a.pages = nil
}

const objectsAhead = 4
