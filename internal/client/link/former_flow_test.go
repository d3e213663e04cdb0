package link

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The tender is woken for the probe, but may get to run only after the pong.
func TestTheFormerFlowStaysOpenForAReplyAfterAMove(t *testing.T) {
	const now = time.Hour
	p := New(host.Real, nil, []string{"a"}, nil)
	p.UseDatagrams(nil, nil)
	g, former := p.grams, &flow{address: "a", cancel: func() {}}
	g.path.stage, g.address, g.own = working, "a", former
	g.other = &flow{address: "b", cancel: func() {}, tag: 1, copies: 1, probedAt: now}
	g.pending = []*Call{{wake: host.Real.NewSignal(), copies: 1, copiedAt: now}}

	g.takePong(g.other, new(pb.Reply), now)
	must.Equal(t, g.address, "b")
	wait := p.tender.closeProbe(now)
	must.Equal(t, former.closed, false)
	p.tender.closeProbe(now + wait)
	must.Equal(t, former.closed, true)
}
