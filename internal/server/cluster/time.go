package cluster

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A node dates and admits IDs, dates receipts and judges certificates by the cluster's time (package clock).
// It reads another machine's clock from the Hello of a connection that it opens for that alone.

const (
	// surveyedNodes is how many others one survey asks, so its cost doesn't grow with the cluster.
	surveyedNodes = 4
	// surveyEvery is in election time-outs. Surveys come sooner after a start, and if this machine's clock jumps or is outvoted.
	surveyEvery = 32
	// A clock that moves by more than maxDrift against monotonic time, between two looks, has jumped.
	maxDrift = 2 * time.Second
	// A jump or a correction of up to negligible brings no survey forward.
	negligible = 50 * time.Millisecond
)

// UnknownTime is why a node that does not know the time turns a call away.
const UnknownTime = "this node has reached too few machines to know the time"

// Timekeeper is a node's part in the cluster's time.
type Timekeeper struct {
	*nodeenv.Env
	// surveyedFor is what bootTime was when the last whole survey began, or nil before the first.
	surveyedFor atomic.Pointer[time.Time]
	// inTouch means that two nodes or most anchors greeted the last survey. If the node has heard
	// too few clocks even so, it has none to go by but its own.
	inTouch atomic.Bool
}

// NewTimekeeper returns a Timekeeper that has heard no clock yet.
func NewTimekeeper(env *nodeenv.Env) *Timekeeper { return &Timekeeper{Env: env} }

// bootTime is the wall clock less monotonic time. It changes if the clock is set, or the machine is suspended.
func (t *Timekeeper) bootTime() time.Time { return t.Runtime.Now().Round(0).Add(-t.Runtime.Elapsed()) }

// surveyed reports whether a survey has been made since this machine's clock last jumped.
func (t *Timekeeper) surveyed() bool {
	was := t.surveyedFor.Load()
	return was != nil && t.bootTime().Sub(*was).Abs() < maxDrift
}

// Run makes the surveys until the node stops.
func (t *Timekeeper) Run() {
	for pause := t.Election; t.Ctx.Err() == nil; {
		if !t.surveyed() {
			pause = t.Election
		}
		bootTime := t.bootTime()
		t.inTouch.Store(t.survey())
		t.surveyedFor.Store(&bootTime)
		if pause = min(2*pause, surveyEvery*t.Election); !t.KnowsTime() {
			pause = t.Election / 2
		} else if t.Clock.Correction().Abs() > negligible { // It relies on what it has heard, so that must be fresh.
			pause = 2 * t.Election
		}
		for due := t.Runtime.Elapsed() + host.Jitter(pause); t.Sleep(t.Election / 2); {
			if t.Runtime.Elapsed() >= due || t.bootTime().Sub(bootTime).Abs() > negligible {
				break
			}
		}
	}
}

// survey asks a few nodes, and then the anchors unless two nodes have answered. It reports whether enough did.
func (t *Timekeeper) survey() bool {
	var nodes, anchors []clockSource
	for _, p := range t.Map().Nodes {
		if p.Id != t.ID {
			nodes = append(nodes, clockSource{pki.Identity{Role: pki.Node, Name: p.Name}, p.Address, pb.Hello_MAP, t.Clock.NoteNode})
		}
	}
	first := host.Random() % uint64(max(len(nodes), 1))
	if t.askClocks(slices.Concat(nodes[first:], nodes[:first])[:min(len(nodes), surveyedNodes)]) >= 2 {
		return true
	}
	if m := t.Map(); m.Node(t.ID) != nil {
		for _, a := range m.AnchorsOf(m.Node(t.ID)) {
			anchors = append(anchors, clockSource{pki.Identity{Role: pki.Anchor, Name: a.Name}, a.Address, pb.Hello_ANCHOR, t.Clock.NoteAnchor})
		}
	}
	return t.askClocks(anchors) > len(anchors)/2
}

// clockSource is a machine whose clock can be read.
type clockSource struct {
	who     pki.Identity
	address string
	purpose pb.Hello_Purpose
	note    func(name string, unixMillis int64, asked clock.Moment)
}

// askClocks returns how many of the machines answer promptly. Later answers are noted too.
func (t *Timekeeper) askClocks(sources []clockSource) int {
	var ended, answered atomic.Int64
	done := t.Runtime.NewSignal()
	for _, source := range sources {
		t.Goroutines.Go(func() {
			asked := t.Clock.Moment()
			if hello, err := t.askClock(source); err == nil {
				if hello.TimeMs != 0 {
					source.note(source.who.Name, hello.TimeMs, asked)
				}
				answered.Add(1)
			}
			if int(ended.Add(1)) == len(sources) {
				done.Notify()
			}
		})
	}
	if len(sources) > 0 {
		done.Wait(t.Ctx, t.Election/2+t.Dialer.Allowance())
	}
	return int(answered.Load())
}

func (t *Timekeeper) askClock(source clockSource) (*pb.Hello, error) {
	conn, release, err := t.Dial(source.who, source.address, source.purpose)
	if err != nil {
		return nil, err
	}
	defer release()
	_, stop := transport.Watch(t.Ctx, t.Runtime, conn, 3*t.Timeout())
	defer stop()
	return conn.ReceiveHello()
}

// KnowsTime reports whether the node has heard enough clocks, or all that there are.
func (t *Timekeeper) KnowsTime() bool {
	if t.inTouch.Load() {
		return true
	}
	_, basis := t.Clock.Read()
	return basis == clock.Nodes || basis == clock.Anchors && t.surveyedFor.Load() != nil
}

// awaitTime is KnowsTime, but just after the node has started it waits for the first survey.
func (t *Timekeeper) awaitTime() bool {
	for t.surveyedFor.Load() == nil && !t.KnowsTime() && t.Sleep(t.Election/64) {
	}
	return t.KnowsTime()
}

// TimeFor is the time to tell the other end of a connection, in milliseconds. A node gets this machine's own clock,
// for its survey. Anyone else gets the cluster's time, or 0 if this node does not know it.
func (t *Timekeeper) TimeFor(who *pki.Identity) int64 {
	switch {
	case who.Role == pki.Node:
		return t.Runtime.Now().UnixMilli()
	case t.awaitTime():
		return t.Clock.Now().UnixMilli()
	}
	return 0
}

// Expired reports whether a certificate's end has passed. A fast clock refuses nobody before the first survey.
func (t *Timekeeper) Expired(notAfter time.Time) bool {
	if t.Clock.Now().After(notAfter) {
		t.awaitTime()
	}
	return t.Clock.Now().After(notAfter)
}
