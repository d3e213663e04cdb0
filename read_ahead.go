package ledgerlock

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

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

// auditsAhead lets a few of an audit's objects be read ahead at a time.
type auditsAhead struct {
	mu       sync.Mutex
	byObject map[string]*readAhead
}

const objectsAhead = 4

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
