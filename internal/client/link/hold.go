package link

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

var errNoConnection = errors.New("there is no connection")

// Hold sends a Watch once, on the main connection, and waits for as long as its node holds it. It waits for no dial.
// The node is pinged only after it has been silent for about a heartbeat, however many calls it holds.
// It follows the main connection to another node, if that moves. An error means that no reply will come.
func (p *Pool) Hold(ctx context.Context, request *pb.Request, heartbeat time.Duration) (*pb.Reply, error) {
	p.addAcknowledgement(request)
	p.NameAgent(request.GetWatch(), heartbeat)
	p.mu.Lock()
	defer p.mu.Unlock()
	for takesLease := p.grams != nil; ; {
		request.GetWatch().TakesLease = takesLease && p.tender.keepers <= pb.MaxLeased
		reply, err := p.hold(ctx, request, heartbeat)
		switch {
		case errors.Is(err, errMoved):
		case reply.GetLeased() == nil:
			return reply, err
		case p.makeRoom(ctx):
			return nil, errNoConnection
		default:
			takesLease = false
		}
	}
}

// makeRoom closes the main connection for a node that is short of room, if only watches need it. It reports whether that is gone.
func (p *Pool) makeRoom(ctx context.Context) bool {
	c := p.main
	isNeeded := func() bool {
		return !p.usesDatagrams() || slices.ContainsFunc(slices.Collect(maps.Values(c.pending)), func(w *Call) bool { return w.request != nil })
	}
	step := linger/10 + p.timing.roundTrip
	for range 10 { // A new client is still getting its ticket.
		if c == nil || c != p.main || ctx.Err() != nil {
			return true
		}
		if !isNeeded() {
			p.letGo(errIdle)
			return true
		}
		p.unlocked(func() { host.Sleep(ctx, p.rt, step) })
	}
	return false
}

// NameAgent has a watch name the client's agent, and returns it. It returns nil if there is no agent, or no watch.
func (p *Pool) NameAgent(watch *pb.Watch, heartbeat time.Duration) *pb.Watch {
	if watch == nil || p.Agent == "" {
		return nil
	}
	watch.Agent, watch.HeartbeatMs = p.Agent, uint32(min(heartbeat, outOfTouch).Milliseconds())
	watch.OwesReport = p.OwesReport != nil && p.OwesReport()
	return watch
}

// held reports whether the node is meant to hold the call, so that the time it takes says nothing about the node.
func (w *Call) held() bool { return w.request == nil || w.request.Waits() > 0 }

// failWatches ends the calls that the node holds. Closing the connection withdraws them.
func (c *conn) failWatches(err error) {
	for _, tag := range slices.Sorted(maps.Keys(c.pending)) {
		if w := c.pending[tag]; w.held() {
			delete(c.pending, tag)
			w.fail(err, false)
		}
	}
}

// wakeWatches has those on a main connection that is silent, or can't serve, go on by lease, until a node asks them to connect.
// It reports whether nothing else needs a connection, so that a fleet whose connections have failed does not dial all at once.
func (p *Pool) wakeWatches() (onlyThose bool) {
	if !p.usesDatagrams() || !p.mainIsSilent() && !p.main.awaitsSlot {
		return false
	}
	held := 0
	for _, tag := range slices.Sorted(maps.Keys(p.main.pending)) {
		if w := p.main.pending[tag]; w.request == nil {
			w.wake.Notify()
			held++
		}
	}
	return (held > 0 || p.main.awaitsSlot) && held == len(p.main.pending) && len(p.waiting) == 0
}

func (p *Pool) hold(ctx context.Context, request *pb.Request, heartbeat time.Duration) (*pb.Reply, error) {
	p.startSearch() // This finds a main connection for next time, if the calls so far have all taken shortcuts.
	c := p.main
	if c == nil {
		return nil, errNoConnection
	}
	p.lastTag++
	signal := p.rt.NewSignal()
	w := &Call{wake: signal, sentAt: p.rt.Elapsed()}
	request.Tag, c.pending[p.lastTag] = p.lastTag, w
	p.unlocked(func() { c.wire.Send(request) })
	heartbeat -= host.Jitter(heartbeat/4) - heartbeat/8 // The jitter spreads out a fleet that was told something at once.
	for w.reply == nil && w.err == nil {
		if ctx.Err() != nil || c.doubt != nil {
			delete(c.pending, request.Tag)
			c.wire.Send(pb.Withdrawal(request.Tag))
			return nil, fmt.Errorf("%s: %w", c.address, errors.Join(c.doubt, context.Cause(ctx)))
		}
		now := p.rt.Elapsed()
		wait := c.heardAt() + heartbeat - now
		if wait <= 0 {
			wait = p.watch(c, now)
		}
		p.unlocked(func() { signal.Wait(ctx, wait) })
	}
	return w.reply, w.err
}
