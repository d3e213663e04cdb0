package ledgerlock

import (
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Entry is an object in a listing. It has no proof: [Client.Head] gives one.
type Entry struct {
	Object string `json:"object"`
	// Head is at least as new as any commit that was confirmed before the listing began.
	Head             Head             `json:"head"`
	WriterGeneration WriterGeneration `json:"writer_generation"` // WriterGeneration is the object's fence.
	// Deleted is set if the head is a deletion. Only [Client.ListWithDeleted] yields such objects.
	Deleted bool `json:"deleted,omitempty"`
}

// List yields the objects whose names have a prefix, and that the profile may read, once each and in the order of their
// names' bytes. It misses none whose first commit was confirmed before it began. It passes deleted objects by.
// An error ends it.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return c.ListAfter(ctx, prefix, "")
}

// ListAfter is List for the names above a given one, so that a caller can go on where it stopped.
func (c *Client) ListAfter(ctx context.Context, prefix, after string) iter.Seq2[Entry, error] {
	return c.listing(ctx, prefix, after, &pb.List{})
}

// ListWithDeleted is ListAfter, and also yields the deleted objects.
func (c *Client) ListWithDeleted(ctx context.Context, prefix, after string) iter.Seq2[Entry, error] {
	return c.listing(ctx, prefix, after, &pb.List{Deleted: true})
}

// list is ListAfter, and can also yield everything else: deleted objects, and the hidden ones.
func (c *Client) list(ctx context.Context, prefix, after string, everything bool) iter.Seq2[Entry, error] {
	return c.listing(ctx, prefix, after, &pb.List{RolloutRecords: everything, Deleted: everything})
}

// listing is ListAfter for the kinds of objects that a call would ask for.
func (c *Client) listing(ctx context.Context, prefix, after string, kinds *pb.List) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		prefixes, err := c.readable(prefix)
		if len(prefix) > MaxObjectName || len(after) > MaxObjectName {
			err = fmt.Errorf("%w: an object name has at most %d bytes", ErrInvalid, MaxObjectName)
		}
		for more := true; more && err == nil && len(prefixes) > 0; prefixes = prefixes[1:] {
			all := part(kinds, after, 0, math.MaxUint64)
			all.Prefix = []byte(prefixes[0])
			more, err = c.merge(ctx, all, yield)
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// readable narrows a prefix to those under it that the profile may read. They rise, and none includes another.
func (c *Client) readable(prefix string) (prefixes []string, err error) {
	rights := c.rightsFor(pki.Identity.CanRead, prefix)
	if rights.CanRead(prefix) {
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

// span is a listing's progress through a range of hashes. It names no shard, so a split only divides it.
type span struct {
	entries []*pb.Listing_Entry // These have not been yielded yet.
	rest    *pb.List            // This asks for the entries that follow. It is nil if none do.
	call    *pageCall           // This is the call with that request, if it has been asked for.
	askAt   int                 // It is asked for once so few entries are left. A caller that wants only the first wastes no page.
}

// merge yields the entries of all spans in order. It reports whether it reached the end.
func (c *Client) merge(ctx context.Context, all *pb.List, yield func(Entry, error) bool) (finished bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := &pager{client: c}
	var ready []*span // These are sorted by their first entries.
	for unsorted := []*span{{rest: all}}; len(unsorted)+len(ready) > 0; {
		if len(unsorted) == 0 {
			s, e := ready[0], ready[0].entries[0]
			head := Head{Version: Version(e.Version), Hash: proof.HashOf(e.Hash)}
			hidden := !all.RolloutRecords && proof.IsRolloutRecord(e.Object) // An older node lists these records to everyone.
			if !hidden && !yield(Entry{strings.Clone(e.Object), head, WriterGeneration(e.Writer), e.Deleted}, nil) {
				return false, nil
			}
			s.entries, ready, unsorted = s.entries[1:], slices.Delete(ready, 0, 1), append(unsorted, s)
			if len(s.entries) <= s.askAt {
				pages.ask(ctx, s)
			}
		}
		last := len(unsorted) - 1
		switch s := unsorted[last]; {
		case len(s.entries) > 0:
			at, _ := slices.BinarySearchFunc(ready, s, func(a, b *span) int { return strings.Compare(a.entries[0].Object, b.entries[0].Object) })
			ready, unsorted = slices.Insert(ready, at, s), unsorted[:last]
		case s.rest == nil:
			unsorted = unsorted[:last]
		default:
			beyond, err := pages.turn(ctx, s)
			if err != nil {
				return false, err
			}
			slices.Reverse(beyond) // The one that was asked for first is taken first.
			unsorted = append(unsorted, beyond...)
		}
	}
	return true, nil
}

// turn fetches a span's next entries. If its shard ends before it does, it asks for the parts beyond, and returns those.
func (p *pager) turn(ctx context.Context, s *span) (beyond []*span, err error) {
	asked := s.rest
	reply, err := p.fetch(ctx, s)
	if err == nil {
		err = (&call{Client: p.client}).refusal(reply)
	}
	if err != nil {
		return nil, err
	}
	page := reply.Listing
	if page == nil || page.Last < asked.First || page.Last > asked.Last || page.Next != "" && page.Next <= asked.After {
		return nil, fmt.Errorf("%w: the node did not answer with the page that was asked for", transport.ErrProtocol)
	}
	if s.entries, s.rest = page.Entries, nil; page.Next != "" {
		s.rest, s.askAt = part(asked, page.Next, asked.First, page.Last), len(page.Entries)*3/4
		if len(page.Entries) == 0 {
			p.ask(ctx, s)
		}
	}
	for last, ends := page.Last, append(page.LaterEnds, asked.Last); last < asked.Last; ends = ends[1:] {
		if end := min(ends[0], asked.Last); end > last {
			beyond, last = append(beyond, &span{rest: part(asked, asked.After, last+1, end)}), end
			p.ask(ctx, beyond[len(beyond)-1])
		}
	}
	return beyond, nil
}

// part returns the same call for the names above one, in a range of hashes.
func part(list *pb.List, after string, first, last uint64) *pb.List {
	p := list.CloneVT()
	p.After, p.First, p.Last = after, first, last
	return p
}

// A listing asks its shards side by side. A node makes only four pages at once for one name, but on a distant link most
// calls are on their way, and not at the node. So the longer a round trip is, the more calls are under way, evenly spaced.
const (
	// minPages leaves room for another listing, and maxPages is what a node makes at once for all names.
	minPages, maxPages = 3, 32
	// pageSpacing is about the time that a node takes for a short page.
	pageSpacing = 3 * time.Millisecond
)

// pager fetches the pages of one listing, in the order in which they are asked for.
type pager struct {
	client *Client

	mu      sync.Mutex
	queue   []*pageCall
	workers int
	due     time.Duration // This is the earliest start of the next call, while more than minPages are under way.
}

// pageCall has its results once done has been notified.
type pageCall struct {
	list  *pb.List
	done  host.Signal
	reply *pb.Reply
	err   error
}

// ask has a span's rest fetched, unless that has been done. The call ends with ctx, which must end with the listing.
func (p *pager) ask(ctx context.Context, s *span) {
	if s.call != nil || s.rest == nil {
		return
	}
	s.call = &pageCall{list: s.rest, done: p.client.rt.NewSignal()}
	limit := min(minPages+int(p.client.pool.RoundTrip()/pageSpacing), maxPages)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queue = append(p.queue, s.call); p.workers < limit {
		p.workers++
		p.client.rt.Go(func() { p.work(ctx) })
	}
}

// fetch returns the reply for a span's rest.
func (p *pager) fetch(ctx context.Context, s *span) (*pb.Reply, error) {
	p.ask(ctx, s)
	call := s.call
	s.call = nil
	call.done.Wait(context.Background(), host.Forever)
	return call.reply, call.err
}

func (p *pager) work(ctx context.Context) {
	for call, pause := p.take(); call != nil; call, pause = p.take() {
		if pause > 0 {
			host.Sleep(ctx, p.client.rt, pause)
		}
		if call.err = context.Cause(ctx); call.err == nil {
			call.reply, call.err = p.client.pool.Call(ctx, &pb.Request{Call: &pb.Request_List{List: call.list}})
		}
		call.done.Notify()
	}
}

// take returns the next call and the pause before it, or nil if the worker is to end.
func (p *pager) take() (call *pageCall, pause time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		p.workers--
		return nil, 0
	}
	call, p.queue[0], p.queue = p.queue[0], nil, p.queue[1:]
	if now := p.client.rt.Elapsed(); p.workers > minPages {
		pause = max(p.due-now, 0)
		p.due = now + pause + pageSpacing
	}
	return call, pause
}
