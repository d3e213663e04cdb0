// Package listing merges the shards' pages of objects into one list, in the order of their names.
package listing

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Source is the cluster that a listing asks.
type Source struct {
	Runtime host.Runtime
	Pool    *link.Pool
	// Refusal returns the error for a reply's status, or nil.
	Refusal func(*pb.Reply) error
}

// span is a listing's progress through a range of hashes. It names no shard, so a split only divides it.
type span struct {
	entries []*pb.Listing_Entry // These have not been yielded yet.
	rest    *pb.List            // This asks for the entries that follow. It is nil if none do.
	call    *pageCall           // This is the call with that request, if it has been asked for.
	askAt   int                 // It is asked for once so few entries are left. A caller that wants only the first wastes no page.
}

// Each yields the entries that a call asks for, from all shards. It reports whether it reached the end.
func (from Source) Each(ctx context.Context, call *pb.List, yield func(*pb.Listing_Entry) bool) (finished bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := &pager{Source: from}
	var ready []*span // These are sorted by their first entries.
	for unsorted := []*span{{rest: part(call, call.After, 0, math.MaxUint64)}}; len(unsorted)+len(ready) > 0; {
		if len(unsorted) == 0 {
			s := ready[0]
			if !yield(s.entries[0]) {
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
			beyond, err := pages.next(ctx, s)
			if err != nil {
				return false, err
			}
			slices.Reverse(beyond) // The one that was asked for first is taken first.
			unsorted = append(unsorted, beyond...)
		}
	}
	return true, nil
}

// next fetches a span's next entries. If its shard ends before it does, it asks for the parts beyond, and returns those.
func (p *pager) next(ctx context.Context, s *span) (beyond []*span, err error) {
	asked := s.rest
	reply, err := p.fetch(ctx, s)
	if err == nil {
		err = p.Refusal(reply)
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
