package link

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client's node holds its watches by a lease, until it asks the client to connect. A watch joins the lease with its read of the head,
// so a fleet's watches return with no packet of their own. The node nudges a watch whose head has moved. One ping renews the lease
// for all of them, and keeps a NAT's mapping alive. See journal/watches-by-lease.md.

// lease is a pool's side of that. The pool's mutex guards it.
type lease struct {
	*core
	id       uint64
	watchers []*Watcher
	flow     *flow // The node sends its nudges here. It is nil if the node is not known to hold any watch.

	renewAt  time.Duration
	renewing bool
	invited  bool          // The node has asked the client to connect, and no watcher has tried that since.
	failedAt time.Duration // The last such try failed then, unless this is 0.
}

// WatchState says what a watch without a connection is to do next.
type WatchState uint8

const (
	// Unheld means that no node is known to hold the watch, so it reads the head.
	Unheld WatchState = iota
	// Asking means that no reply has said yet that the node holds it after that read. A node of release 0.6 never does.
	Asking
	// Held means that it waits.
	Held
	// Moved means that the head has moved, so it reads the next version.
	Moved
)

// Watcher is one watch's place in a pool. It keeps the main connection open, and has a tag in the lease while there is none.
type Watcher struct {
	pool      *Pool
	tag       uint64
	heartbeat time.Duration
	wake      host.Signal
	state     WatchState
	release   func()
}

// NewWatcher returns a Watcher, which must be closed.
func (p *Pool) NewWatcher(heartbeat time.Duration) *Watcher {
	return &Watcher{pool: p, tag: newTag(), heartbeat: heartbeat, wake: p.rt.NewSignal(), release: p.KeepConnection()}
}

// Close does not tell the node, whose lease runs out by itself.
func (w *Watcher) Close() {
	w.release()
	w.pool.mu.Lock()
	defer w.pool.mu.Unlock()
	w.leaveLease()
}

func (w *Watcher) leaveLease() {
	l := &w.pool.lease
	w.state = Unheld
	l.watchers = slices.DeleteFunc(l.watchers, func(other *Watcher) bool { return other == w })
	if len(l.watchers) == 0 {
		l.flow, l.invited = nil, false
	}
}

// StandIn returns what a read of the head carries, so that its node holds a watch after a version. It is nil if no lease is needed, or none can be had.
func (w *Watcher) StandIn(after *pb.Head) *pb.Watch {
	p, l := w.pool, &w.pool.lease
	standIn := p.NameAgent(new(pb.Watch), min(w.heartbeat, pb.RenewLeaseWithin))
	if standIn == nil {
		standIn = new(pb.Watch)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	w.state = Asking
	if !slices.Contains(l.watchers, w) {
		if len(l.watchers) == pb.MaxLeased {
			return nil
		}
		l.watchers = append(l.watchers, w)
	}
	if p.grams == nil || p.isConnected() {
		w.leaveLease()
		return nil
	}
	standIn.Version, standIn.Hash, standIn.Tag = after.GetVersion(), after.GetHash(), w.tag
	return p.lease.name(standIn)
}

func (l *lease) name(standIn *pb.Watch) *pb.Watch {
	if l.id == 0 {
		l.id = newTag()
	}
	if l.Agent != "" {
		standIn.Place = l.Place
	}
	standIn.Lease = l.id
	standIn.WouldConnect = l.failedAt == 0 || l.rt.Elapsed()-l.failedAt > outOfTouch/10
	return standIn
}

// IsLeased reports whether the watch can do without a connection for now. If its read has named the head, a node holds it.
func (w *Watcher) IsLeased(namedHead bool) bool {
	p := w.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wantsLease() && slices.Contains(p.lease.watchers, w) && (w.state != Asking || !namedHead)
}

// isConnected is IsConnected for a caller that holds the lock.
func (p *Pool) isConnected() bool {
	return p.main != nil && p.main.greeted && (p.main.doubt == nil || !p.usesDatagrams())
}

func (p *Pool) wantsLease() bool { return p.usesDatagrams() && !p.isConnected() && !p.lease.invited }

// IsOutOfTurn reports whether the client waits for its turn to dial, having lost its lease with its datagrams.
func (w *Watcher) IsOutOfTurn() bool {
	w.pool.mu.Lock()
	defer w.pool.mu.Unlock()
	return w.pool.untilTurn() > 0
}

// AwaitTurn waits for that turn, but no longer than a limit. It ends early if a call has made a connection.
func (w *Watcher) AwaitTurn(ctx context.Context, limit time.Duration) {
	p := w.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	for end := p.rt.Elapsed() + limit; ctx.Err() == nil; {
		wait := min(p.untilTurn(), end-p.rt.Elapsed())
		if wait <= 0 {
			return
		}
		p.unlocked(func() { w.wake.Wait(ctx, wait) })
	}
}

// Connect gets the connection, if there is none. If it fails, the node is not asked for another for a while.
func (w *Watcher) Connect(ctx context.Context, limit time.Duration) (err error) {
	p, l := w.pool, &w.pool.lease
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isConnected() {
		if c := p.main; c != nil && c.awaitsSlot && len(c.pending) == 0 {
			p.drop(c, c.doubt) // Its node would answer a ping, although it may still not reach the shard.
		}
		p.unlocked(func() { err = p.Connect(ctx, limit) })
	}
	l.invited = false
	if err != nil && ctx.Err() == nil {
		l.failedAt = p.rt.Elapsed()
	}
	w.leaveLease()
	l.wakeAll()
	return err
}

// Await waits while the watch is held, and renews the lease whenever that is due. It returns Held if the watch is to connect.
// A renewal may take as long as the limit.
func (w *Watcher) Await(ctx context.Context, limit time.Duration) WatchState {
	p, l := w.pool, &w.pool.lease
	p.mu.Lock()
	defer p.mu.Unlock()
	for w.state == Held && p.wantsLease() && ctx.Err() == nil {
		switch wait := l.renewAt - p.rt.Elapsed(); {
		case l.renewing:
			p.unlocked(func() { w.wake.Wait(ctx, host.Forever) })
		case wait > 0:
			p.unlocked(func() { w.wake.Wait(ctx, wait) })
		default:
			w.renew(ctx, limit)
		}
	}
	return w.state
}

// renew leaves every watch unheld unless the node says otherwise, which lease.hear takes.
func (w *Watcher) renew(ctx context.Context, limit time.Duration) {
	p, l := w.pool, &w.pool.lease
	ping := &pb.Ping{StandsFor: p.lease.name(new(pb.Watch))}
	var reply *pb.Reply
	l.renewing = true
	p.unlocked(func() {
		p.NameAgent(ping.StandsFor, min(w.heartbeat, pb.RenewLeaseWithin))
		reply, _ = p.callWithin(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: ping}}, limit, unhurried) // Each watch's next read says what is wrong.
	})
	l.renewing = false
	if reply.GetLeased() == nil && ctx.Err() == nil {
		p.lease.endOn(l.flow)
	}
	l.wakeAll()
}

func (l *lease) wakeAll() {
	for _, w := range l.watchers {
		w.wake.Notify()
	}
}

// hear sees each expected reply that a flow has brought. One that has been overtaken costs at most a needless read.
func (l *lease) hear(f *flow, reply *pb.Reply) {
	if reply.Leased == nil || len(l.watchers) == 0 {
		return
	}
	every := pb.RenewLeaseWithin
	for _, w := range l.watchers {
		every = min(every, w.heartbeat)
		switch held := slices.Contains(reply.Leased.Held, w.tag); {
		case held && w.state == Asking:
			w.state = Held
		case !held && w.state == Held:
			w.state = Unheld
		}
	}
	if l.OnLease != nil && len(reply.Leased.Held) > 0 {
		l.OnLease()
	}
	l.flow = f
	l.renewAt = l.rt.Elapsed() + every/2 + host.Jitter(every/2)
	l.invited = l.invited || reply.Leased.Connect
	l.wakeAll()
}

// takeNudge reports whether an authentic datagram with a tag is a nudge. A replay costs at most a needless read.
func (l *lease) takeNudge(tag uint64) bool {
	for _, w := range l.watchers {
		if w.tag == tag {
			w.state = Moved
			w.wake.Notify()
			return true
		}
	}
	return false
}

// noteFlowEnded sees each flow whose socket has been closed. The caller holds no lock.
// The clients of a large fleet change nodes together, and just when those are busy. So their watches follow at the next renewal.
func (p *Pool) noteFlowEnded(f *flow) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.redialing.spread == 0 || !p.usesDatagrams() {
		p.lease.endOn(f)
	}
}

// endOn has the watches join the lease again, if a flow that brings no more datagrams is that of their nudges.
func (l *lease) endOn(f *flow) {
	if l.flow != f {
		return
	}
	l.flow = nil
	for _, w := range l.watchers {
		if w.state == Held {
			w.state = Unheld
		}
	}
	l.wakeAll()
}

// isHeld reports whether a node is known to hold some of the client's watches by the lease.
func (l *lease) isHeld() bool { return l.flow != nil }
