// Package records reads the records of all shards side by side, from a cursor, in pages that nodes have signed.
package records

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Source is a cluster whose records are read.
type Source struct {
	Runtime host.Runtime
	Cluster pki.ClusterID
	Pool    *link.Pool
}

// Query says what to read.
type Query struct {
	After Cursor
	// Call is sent for each page, with that page's position.
	Call *pb.ReadRecords
	// Follow waits for new records, in place of ending when every range has caught up.
	Follow bool
	// Bounded also ends a range that has not caught up, once it has had all that was decided before the reading began.
	Bounded bool
	// OnTrouble, unless it is nil, is called between pages: with the cause when a page is overdue, and with nil once none is.
	OnTrouble func(cause error)
	// GiveUpAfter ends the reading once a page has taken so long. With 0 it never gives up.
	GiveUpAfter time.Duration
}

// troubleAfter is when a page is overdue. It outlasts a failover.
const troubleAfter = 5 * time.Second

// maxPagesAhead bounds the pages that are being fetched, or that wait for the caller. Each has up to about 2 MiB.
const maxPagesAhead = 16

// Read yields each page as parse has made it, with the cursor that follows it and all the pages before.
// Parse runs in several goroutines. Yield runs in the caller's, and ends the reading by returning false.
func Read[T any](ctx context.Context, s Source, q Query, parse func(Page) (T, error), yield func(T, Cursor) bool) error {
	cursor, err := q.After.forQuery(s.Cluster, string(q.Call.Prefix))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	r := reading[T]{
		Source: s, query: q, parse: parse, due: slices.Clone(cursor.positions),
		calls: host.NewGroup(s.Runtime), results: host.NewMailbox[*result[T]](s.Runtime), ends: map[shardLog]uint64{},
	}
	defer r.calls.Wait()
	defer cancel()
	for r.fetchDue(ctx); r.fetching > 0 || q.Follow; {
		r.results.Wait(context.Background(), host.Forever) // Each call ends with its context.
		for _, got := range r.results.Take() {
			if got.err != nil {
				return got.err
			} else if got.woken != nil {
				r.fetchDue(ctx, got.woken)
				continue
			} else if got.trouble != nil {
				r.countOverdue(1, got.trouble)
				r.fetchDue(ctx)
				continue
			} else if got.late {
				r.countOverdue(-1, nil)
			}
			var due []*pb.RecordsPosition
			if cursor, due = cursor.after(got.page.RecordPage); !got.page.CaughtUp && !r.reachedEnd(got) {
				due = append(due, got.page.Next)
			} else if q.Follow {
				r.await(ctx, got.page.Next)
			}
			r.fetching--
			r.fetchDue(ctx, due...)
			got.parsed.Wait(context.Background(), host.Forever)
			if got.malformed != nil || !yield(got.value, cursor) {
				return got.malformed
			}
		}
	}
	return nil
}

// End returns a cursor for a call's prefix that follows all that was decided before, and nothing that is decided after it has returned.
func (s Source) End(ctx context.Context, call *pb.ReadRecords) (Cursor, error) {
	var end Cursor
	call.Skip = true
	err := Read(ctx, s, Query{Call: call}, func(p Page) (Page, error) { return p, nil }, func(_ Page, cursor Cursor) bool {
		end = cursor
		return true
	})
	if err != nil {
		return Cursor{}, err
	}
	return end, nil
}

// reading is the state of one Read. Invariant: each range of the cursor is due, has one call under way, or has caught up for good.
type reading[T any] struct {
	Source
	query   Query
	parse   func(Page) (T, error)
	calls   *host.Group
	results *host.Mailbox[*result[T]]
	due     []*pb.RecordsPosition
	// So many pages are being fetched. Those that are overdue make way for others, so that a shard which is down holds up no other.
	fetching, overdue int
	// ends has the logs in which a bounded reading has been behind, each with where it ended then, or 0 until that is known.
	ends map[shardLog]uint64
}

// shardLog names a log in which positions can be compared.
type shardLog struct{ shard, epoch uint32 }

func logOf(p *pb.RecordsPosition) shardLog { return shardLog{p.Shard, p.Epoch} }

// reachedEnd notes a page that has not caught up, and reports whether a bounded reading needs no more of its range.
func (r *reading[T]) reachedEnd(got *result[T]) bool {
	if !r.query.Bounded {
		return false
	}
	if got.end != nil {
		r.ends[logOf(got.end)] = got.end.Next
	}
	at := got.page.Next
	end, behind := r.ends[logOf(at)]
	if !behind {
		r.ends[logOf(at)] = 0
	}
	return end != 0 && at.Next >= end
}

// result is news of a call. A page is passed on before it is parsed, so that the next call need not wait for that.
type result[T any] struct {
	err     error
	woken   *pb.RecordsPosition // This range has waited, and may now have more.
	trouble error               // This is why a page has become overdue. Its call goes on.
	page    Page
	end     *pb.RecordsPosition // This is the shard's end, if that was asked for with the page.
	late    bool                // The page was overdue.
	// The rest is set once parsed has been notified.
	parsed    host.Signal
	value     T
	malformed error
}

func (r *reading[T]) callFrom(position *pb.RecordsPosition) *pb.ReadRecords {
	call := r.query.Call.CloneVT()
	call.From = position
	return call
}

// fetchDue adds some ranges to those that are due, and starts as many calls as it may.
func (r *reading[T]) fetchDue(ctx context.Context, more ...*pb.RecordsPosition) {
	for r.due = append(r.due, more...); len(r.due) > 0 && r.fetching-r.overdue < maxPagesAhead; r.due, r.fetching = r.due[1:], r.fetching+1 {
		call, got := r.callFrom(r.due[0]), &result[T]{parsed: r.Runtime.NewSignal()}
		end, behind := r.ends[logOf(call.From)]
		waiting := func(waited time.Duration, cause error) error {
			if limit := r.query.GiveUpAfter; limit > 0 && waited >= limit {
				return link.Timeoutf("timed out after %s out of touch: %v", limit, cause)
			}
			if waited >= troubleAfter && !got.late {
				got.late = true
				r.results.Put(&result[T]{trouble: cause})
			}
			return nil
		}
		r.calls.Go(func() {
			defer got.parsed.Notify()
			got.page, got.err = r.fetch(ctx, call, waiting)
			if got.err == nil && !got.page.CaughtUp && behind && end == 0 {
				skip := r.callFrom(&pb.RecordsPosition{First: call.From.First, Last: call.From.Last})
				skip.Skip = true
				last, err := r.fetch(ctx, skip, waiting)
				got.end, got.err = last.GetNext(), err
			}
			if r.results.Put(got); got.err == nil {
				got.value, got.malformed = r.parse(got.page)
			}
		})
	}
}

func (r *reading[T]) countOverdue(change int, cause error) {
	before := r.overdue
	if r.overdue += change; (before == 0 || r.overdue == 0) && r.query.OnTrouble != nil {
		r.query.OnTrouble(cause)
	}
}

func (r *reading[T]) await(ctx context.Context, position *pb.RecordsPosition) {
	call := r.callFrom(position)
	r.calls.Go(func() { r.results.Put(&result[T]{woken: position, err: r.Await(ctx, call)}) })
}
