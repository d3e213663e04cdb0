package link

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func rationedBalance() *balance {
	b := new(balance)
	b.credit(&pb.Credit{LapseMs: 500}, 0, 0)
	return b
}

func (b *balance) holdOne(patience, now time.Duration) *waiter {
	w := &waiter{wake: host.Real.NewSignal(), since: now, patience: patience}
	b.hold(w)
	return w
}

func countGranted(all []*waiter) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(w *waiter) bool { return w.state != granted }))
}

func TestCreditsGoInOrderToCallsWithTimeAndThenToTheNewest(t *testing.T) {
	const now, ms = time.Second, time.Millisecond
	b := rationedBalance()
	patient := b.holdOne(0, 0)
	tooLate, later, late := b.holdOne(time.Second, now-600*ms), b.holdOne(time.Second, now-450*ms), b.holdOne(time.Second, now-400*ms)
	fresh, fresher := b.holdOne(time.Second, now-300*ms), b.holdOne(time.Second, now)
	order := []*waiter{patient, fresh, fresher, late, later}
	for i, next := range order {
		b.credit(&pb.Credit{Calls: 1, LapseMs: 500}, 0, now)
		must.Equal(t, next.state == granted && countGranted(order) == i+1, true)
	}
	b.credit(&pb.Credit{Calls: 5, LapseMs: 500}, 1, now)
	must.Equal(t, tooLate.state, waiting)
	must.Equal(t, [3]bool{b.admit(now), b.admit(now), b.admit(now)}, [3]bool{true, true, false})
	must.Equal(t, b.admit(now+b.lapse+maxBusy) && !b.rationed, true)
}

func TestOneCallBeginsAtEachLapseAndNoNodeHoldsOneForEver(t *testing.T) {
	b := rationedBalance()
	all := []*waiter{b.holdOne(0, 0), b.holdOne(0, 0), b.holdOne(0, 0)}
	must.Equal(t, b.review(all[2], 100*time.Millisecond), 400*time.Millisecond)
	for _, w := range all {
		b.review(w, b.lapse)
	}
	must.Equal(t, countGranted(all), 1)
	for now := b.lapse; now < 2*maxBusy; now += 100 * time.Millisecond {
		b.credit(&pb.Credit{LapseMs: 500}, 0, now)
		b.review(all[2], now)
	}
	must.Equal(t, countGranted(all), 2)
}

func TestManyHeldCallsDoNotAllBeginWhenTheRationingEnds(t *testing.T) {
	b, all := rationedBalance(), []*waiter(nil)
	for range 100 {
		all = append(all, b.holdOne(0, 0))
	}
	b.ease(2, 0)
	b.ease(2, 0)
	must.Equal(t, countGranted(all), 4)
	b.review(all[4], easingLapse) // No more replies have come.
	must.Equal(t, countGranted(all) == len(all) && !b.rationed, true)
}

func TestTheReplayOfACreditGivesNone(t *testing.T) {
	p, f := New(host.Real, nil, nil, nil), new(flow)
	p.UseDatagrams(nil, nil)
	p.grams.own = f
	p.ration.credits.of[NewWrite] = *rationedBalance()
	b := &p.ration.credits.of[NewWrite]
	all := []*waiter{b.holdOne(0, 0), b.holdOne(0, 0), b.holdOne(0, 0)}
	for _, number := range []uint64{7, 7, 6, 8} {
		p.grams.takeDatagram(f, 1, &pb.Reply{Credit: &pb.Credit{Calls: 1, LapseMs: 500, Number: number}})
	}
	must.Equal(t, countGranted(all), 2)
}

func TestTheCallBackOfAnOlderNodeAnswersNoCall(t *testing.T) {
	p, f := New(host.Real, nil, nil, nil), new(flow)
	p.UseDatagrams(nil, nil)
	w := p.NewCall(t.Context(), &pb.Request{Call: &pb.Request_Read{Read: new(pb.Read)}}, nil, host.Real.NewSignal())
	p.grams.own = f
	p.grams.owe(w, 0)
	p.grams.takeDatagram(f, w.tag, &pb.Reply{QueueEnded: true})
	must.Equal(t, w.replied.Load(), false)
	p.grams.takeDatagram(f, w.tag, new(pb.Reply))
	must.Equal(t, w.replied.Load(), true)
}
