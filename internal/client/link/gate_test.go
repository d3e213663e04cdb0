package link

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// overdue is a context whose deadline has passed, in a process that is too far behind to have ended it yet.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func TestAnOverdueWriteAtTheGateSendsNothingOnceTheTicketIsGone(t *testing.T) {
	p, ctx := New(host.Real, nil, []string{"node:1"}, nil), overdue{t.Context()}
	defer p.Close()
	p.UseDatagrams(nil, nil)
	g := p.grams
	g.ticket, g.path.stage = new(ticket), working
	p.noteQueue(&g.gate, &pb.Reply{QueueMs: 1000}, 1, 1)
	held := p.HoldBack(ctx, "object", NewWrite, host.Real.NewSignal())
	must.Equal(t, held != nil, true)

	p.mu.Lock()
	p.dropTicket(p.rt.Elapsed())
	p.mu.Unlock()
	must.Equal(t, must.Get(held.Advance(ctx)), host.Forever)
	must.Equal(t, g.own, nil)
}
