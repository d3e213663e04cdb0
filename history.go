package ledgerlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// historyPage is how many receipts one request asks for.
const historyPage = 256

// History yields the verdicts of the object's versions, oldest first, from the given one to the head as it is
// when the iteration starts. It checks each link of the chain. An error ends it, except for a [DroppedError] or a [MissingError].
// Version 0 stands for the oldest that is kept.
func (c *Client) History(ctx context.Context, object string, from Version) iter.Seq2[Verdict, error] {
	return c.history(ctx, object, from, false)
}

// HistoryWithAuthors is [Client.History], and gives each verdict its Author.
func (c *Client) HistoryWithAuthors(ctx context.Context, object string, from Version) iter.Seq2[Verdict, error] {
	return c.history(ctx, object, from, true)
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

// fromOldest passes over the news that the history before the first verdict has been dropped.
func fromOldest(yield func(Verdict, error) bool) func(Verdict, error) bool {
	started := false
	return func(v Verdict, err error) bool {
		if !started && errors.Is(err, ErrDropped) {
			return true
		}
		started = true
		return yield(v, err)
	}
}

type reader func(context.Context, *pb.Read) (page, error)

// askingForAuthors returns a reader whose receipts come with their authors.
func askingForAuthors(read reader) reader {
	return func(ctx context.Context, r *pb.Read) (page, error) {
		r.Authors = true
		return read(ctx, r)
	}
}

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

// Audit is a check of whole histories. See [Client.Audit].
type Audit struct {
	Objects []string
	// SkipContents leaves the sealed contents unread, and checks the signed statements alone.
	SkipContents bool
	// Patience ends the audit once no read has been answered for this long. 0 waits until the context ends.
	Patience time.Duration
	// Progress, if set, is called about ten times a second.
	Progress func(AuditCounts)
	// Each, if set, gets every finding, one call at a time.
	Each func(Finding)
	// EachVersion, if set, gets the verdict of every version that is checked, with its Author. It takes turns with Each.
	EachVersion func(Verdict)
}

// AuditCounts say how much an audit has checked. Only one with no error and no Findings has shown that all is sound.
type AuditCounts struct {
	Objects  int `json:"objects"` // Objects counts the objects whose check has ended.
	Versions int `json:"versions"`
	Opened   int `json:"opened"`  // Opened counts the versions whose contents were checked too.
	Dropped  int `json:"dropped"` // Dropped counts further versions, which a shard has signed that its retention dropped.
	Findings int `json:"findings"`
}

// Finding is a broken promise.
type Finding struct {
	Object  string  `json:"object"`
	Version Version `json:"version"`
	Problem string  `json:"problem"`
}

func (f Finding) String() string {
	return fmt.Sprintf("version %d of %q: %s", f.Version, f.Object, f.Problem)
}

// Audit checks each object's history, up to its head as it is when its turn comes. Every version must be signed, follow
// the hash of the one before, and lie in its shard's log between the rotations that began and ended its key generation.
// Its contents, unless a retention has dropped them, must open under that generation's key, and have the receipt's digest.
// An error means that the audit did not finish, and its counts say how far it came.
func (c *Client) Audit(ctx context.Context, plan Audit) (AuditCounts, error) {
	return c.audit(ctx, plan, nil)
}

// audit also writes what it reads to out, unless that is nil.
func (c *Client) audit(ctx context.Context, plan Audit, out *historyWriter) (AuditCounts, error) {
	var turn sync.Mutex
	checked := func(receipt *fact) {
		if out.receipt(receipt); plan.EachVersion != nil {
			turn.Lock()
			defer turn.Unlock()
			plan.EachVersion(receipt.verdict())
		}
	}
	authors := out != nil || plan.EachVersion != nil
	ahead := auditsAhead{byObject: map[string]*readAhead{}}
	defer ahead.stop()
	readPage := func(within context.Context, k *call, read *pb.Read) (page, error) {
		return ahead.read(ctx, within, k, read)
	}
	counts, err := c.fleet(plan.Patience).Audit(ctx, fleet.Audit{
		Objects: plan.Objects,
		Read: func(ctx context.Context, object string, from Version, limit int) (fleet.Page, error) {
			if err := out.failure(); err != nil {
				return fleet.Page{}, err
			}
			read := &pb.Read{From: uint64(from), Limit: uint32(limit), Contents: !plan.SkipContents, Rotations: true, Authors: authors}
			return c.auditPage(ctx, object, read, readPage, out, checked)
		},
		Progress: func(counts fleet.AuditCounts) {
			if plan.Progress != nil {
				plan.Progress(AuditCounts(counts))
			}
		},
		Each: func(object string, version Version, problem error) {
			if plan.Each != nil {
				turn.Lock()
				defer turn.Unlock()
				plan.Each(Finding{object, version, problem.Error()})
			}
		},
	})
	return AuditCounts(counts), cmp.Or(err, out.failure())
}

// auditPage makes a read, and returns its verified facts in the form that package fleet judges.
func (c *Client) auditPage(ctx context.Context, object string, read *pb.Read, readPage func(context.Context, *call, *pb.Read) (page, error),
	out *historyWriter, checked func(receipt *fact)) (fleet.Page, error) {
	k, err := c.begin(ctx, object)
	if err != nil {
		return fleet.Page{}, err
	}
	statement := func(f *fact) fleet.Fact {
		return fleet.Fact{Statement: &f.Statement, Export: func() { out.statement(f) }}
	}
	p, err := readPage(ctx, &k, read)
	if missing, ok := errors.AsType[*MissingError](err); ok && missing.Last >= Version(read.From) {
		if p, err = k.read(ctx, &pb.Read{}); err == nil {
			return fleet.Page{State: statement(p.state), Missing: missing, MissingThrough: missing.Last}, nil
		}
	}
	var damaged error
	if errors.Is(err, ErrDamaged) { // The receipt is still there, and so may be the contents of the next version.
		damaged = err
		p, err = k.read(ctx, &pb.Read{From: read.From, Limit: 1, Rotations: true, Authors: read.Authors})
	}
	if err == nil && read.From > 1 && len(p.receipts) == 0 {
		err = k.brokenChain(Version(read.From))
	}
	if errors.Is(err, ErrBadProof) || errors.Is(err, ErrRolledBack) || errors.Is(err, ErrDamaged) { // Only a doubtful head withholds its receipts too.
		return fleet.Page{Problem: err}, nil
	} else if err != nil {
		return fleet.Page{}, err
	}
	page := fleet.Page{State: statement(p.state)}
	if p.horizon != nil {
		page.Horizon = statement(p.horizon)
	}
	for i := range p.rotations {
		page.Rotations = append(page.Rotations, statement(&p.rotations[i]))
	}
	for i := range p.receipts {
		page.Receipts = append(page.Receipts, fleet.Fact{Statement: &p.receipts[i].Statement, Export: func() { checked(&p.receipts[i]) }})
	}
	for _, sealed := range p.sealed {
		page.Bytes += len(sealed.GetTransaction().GetCiphertext())
	}
	if read.Contents {
		page.Open = func(i int) (dropped bool, err error) {
			if damaged != nil {
				return false, damaged
			} else if p.receipts[i].Deletes() {
				return false, nil
			}
			value, err := k.value(p, i)
			if err == nil {
				out.contents(value.Contents)
			}
			return errors.Is(err, ErrDropped), err
		}
	}
	return page, nil
}

// objectsAhead is how many of an audit's objects are read ahead at a time.
const objectsAhead = 4

// auditsAhead has the readers of those objects.
type auditsAhead struct {
	mu       sync.Mutex
	byObject map[string]*readAhead
}

// read makes a read of the audit that has a lifetime.
func (all *auditsAhead) read(lifetime, ctx context.Context, k *call, read *pb.Read) (page, error) {
	all.mu.Lock()
	a := all.byObject[k.object]
	if a == nil && read.From > historyPage && len(all.byObject) < objectsAhead {
		a = &readAhead{client: k.Client, object: k.object}
		all.byObject[k.object] = a
	}
	all.mu.Unlock()
	if a == nil {
		return k.read(ctx, read)
	}
	p, err := a.through(lifetime, k.read)(ctx, read)
	if len(a.pages) == 0 {
		all.mu.Lock()
		defer all.mu.Unlock()
		delete(all.byObject, k.object)
	}
	return p, err
}

// stop follows the last read.
func (all *auditsAhead) stop() {
	for _, object := range slices.Sorted(maps.Keys(all.byObject)) {
		all.byObject[object].stop()
	}
}
