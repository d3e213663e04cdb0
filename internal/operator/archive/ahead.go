package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A page ends with the position of the next, so by itself a shard would give one page for each round trip.
// A range that is behind therefore guesses how many entries fill a page, and asks for the next stretches of that length side by side.
// A wrong guess costs only time: the state takes such a page only if it follows the one before, and an ordinary call fills any hole.

const (
	pageBytes = 1 << 20
	// The ranges that are being read share sharedAhead calls. One range has at most maxAhead, which its connection's budget has room for.
	sharedAhead, maxAhead = 24, 12
)

// pageCall asks for the records between two positions. The second is 0 if the shard is to choose it.
type pageCall struct {
	from, to uint64
	// ahead says that it was sent before its position was reached, and so has no bookmark.
	ahead  bool
	sent   time.Duration
	cancel context.CancelFunc
	// The rest is set once done has been notified.
	done host.Signal
	took time.Duration
	page page
	err  error
}

// readAhead is that of one range.
type readAhead struct {
	// queue has the calls beyond the range's next page. Each starts where the one before it ends.
	queue []*pageCall
	// stride is the number of entries that is expected to fill a page. It is 0 before the first page.
	stride uint64
	// window bounds the queue. It grows with each page, and closes after a failure, so a slow link is not flooded.
	window int
	// behind says that the last page was well filled, and did not reach the shard's end.
	behind bool
}

// nextCall returns the one for a range's next page, and sends more beyond it.
func (s *stint) nextCall(t *track) (next *pageCall) {
	r := s.rangeOf(t)
	from, stride := r.Position.Next, t.stride*store.MaxRecords
	start := from - from%store.MaxRecords
	switch {
	case len(t.queue) > 0 && t.queue[0].from == from:
		next = t.queue[0]
		t.queue = slices.Delete(t.queue, 0, 1)
	case len(t.queue) > 0 && from < t.queue[0].from && t.queue[0].from <= start+2*stride:
		next = s.send(t, r.Position, t.queue[0].from)
	case stride == 0:
		return s.send(t, r.Position, 0)
	default:
		t.drop()
		next = s.send(t, r.Position, start+stride)
	}
	for t.behind && len(t.queue) < min(t.window, sharedAhead/(len(s.due)+len(s.reads))) {
		last := next
		if len(t.queue) > 0 {
			last = t.queue[len(t.queue)-1]
		}
		t.queue = append(t.queue, s.send(t, positionAt(r.Position, last.to), last.to+stride))
	}
	return next
}

func (s *stint) send(t *track, from *pb.RecordsPosition, to uint64) *pageCall {
	call, limit := recordsCall(s.rangeOf(t)), s.limitFor(t)*time.Duration(1+len(t.queue)) // Its reply may come after all of theirs.
	ctx, cancel := context.WithCancel(s.ctx)
	c := &pageCall{from: from.Next, to: to, ahead: from != call.From, sent: s.Runtime.Elapsed(), cancel: cancel, done: s.Runtime.NewSignal()}
	call.From, call.BeforeEntry = from, to/store.MaxRecords
	s.calls.Go(func() {
		defer cancel()
		c.page, c.err = s.askRecords(ctx, call, limit)
		c.took = s.Runtime.Elapsed() - c.sent
		c.done.Notify()
	})
	return c
}

// took learns from a page of some size that the state has taken.
func (a *readAhead) took(p *pb.RecordPage, size, wanted int) {
	// A short page says little, so it changes the guess by little.
	entries := p.Next.Next/store.MaxRecords - p.Asked.From.Next/store.MaxRecords
	if filled := float64(size) / float64(wanted); filled >= 1 || a.stride == 0 {
		a.stride = uint64(float64(entries) / filled)
	} else {
		a.stride = entries + uint64(float64(a.stride)*(1-filled)+0.5)
	}
	a.stride, a.window, a.behind = max(a.stride, 1), min(2*a.window+1, maxAhead), !p.CaughtUp && (a.behind || size >= wanted/4)
	if p.CaughtUp {
		a.drop()
	}
}

// missed takes a call that has brought no page that fits. One from beyond the shard's end says nothing against the link.
func (a *readAhead) missed(err error) {
	if a.drop(); err != nil && !errors.Is(err, errDiverged) {
		a.window = 0
	}
}

func (a *readAhead) drop() {
	for _, c := range a.queue {
		c.cancel()
	}
	a.queue = nil
}
