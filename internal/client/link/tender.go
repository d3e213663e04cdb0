package link

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A client asks for a ticket on a connection that it has made anyway, and probes that node. Once the probe is answered,
// it closes the connection unless something needs it. One goroutine, the tender, does all of this in the background.
// It also loads and saves the ticket (ticket.go), and has an idle client check in.

const (
	// A connection that only small calls have used is closed after this much idle time.
	linger = time.Second
	// A client asks for a ticket at most once in this time, unless a node names another.
	askEvery = time.Minute
	// An idle client pings a node between half of this time and all of it after it last heard one, about as often as TCP's keep-alives.
	// The pong brings what a connection would have been told meanwhile. The time doubles after each failure, up to outOfTouch.
	checkInEvery = 30 * time.Second
	// A link with a round trip this long may be metered, so its client waits so many times as long.
	distantFrom, distantCheckIns = 50 * time.Millisecond, 8
)

// ChecksInWithin bounds the time in which an idle client hears of a change, if its node answers.
func ChecksInWithin(distant bool) time.Duration {
	const call = 10 * time.Second // That is enough for a handshake too.
	if distant {
		return distantCheckIns*checkInEvery + 3*call
	}
	return checkInEvery + call
}

// tended is what the tender needs of its pool.
type tended interface {
	// The caller of these holds the mutex.
	mainConn() *conn
	letGo(why error)
	release(error)

	// These may wait, so their caller holds no lock.
	Connect(ctx context.Context, limit time.Duration) error
	pingWithin(ctx context.Context, limit time.Duration, adjust func(*Call)) (*pb.Reply, error)
	followProfile(shown *pki.Credentials)
}

// tender is that goroutine's state. The core's mutex guards it. A pool that sends no datagrams has none.
type tender struct {
	*core
	pool  tended
	grams *datagrams

	credentials *pki.Credentials
	store       TicketStore // This may be nil.

	signal  host.Signal // This wakes the tender. It is nil until the first call.
	stopped host.Signal // The tender notifies this as it ends.
	loading bool        // Calls wait until the store has been read.
	unsaved bool
	saving  bool

	renewAt        int64 // From then, by the nodes' clock, the client wants a new ticket.
	askAt, askedAt time.Duration
	asking         *conn // This owes the answer.
	toldToWait     bool  // No node will have a ticket before askAt.

	checkInAt  time.Duration
	checkIns   int // So many in a row have failed.
	checkingIn bool
	lostNode   bool // Its connection has failed since the last one.

	keepers     int           // So many callers want a connection to stay open.
	neededUntil time.Duration // A call has needed one lately.
	soughtAt    time.Duration // The last search that no call waited for began then, unless this is 0.
}

// awaitsTicket starts the tender, and reports whether a call must wait for that to read the store.
// The receiver may be nil.
func (t *tender) awaitsTicket() bool {
	if t == nil {
		return false
	}
	if t.signal == nil {
		t.signal, t.stopped, t.loading = t.rt.NewSignal(), t.rt.NewSignal(), t.store != nil
		t.rt.Go(t.tend)
	}
	return t.loading
}

func (t *tender) wake() {
	if t.signal != nil {
		t.signal.Notify()
	}
}

// tend is the tender's goroutine.
func (t *tender) tend() {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer t.stopped.Notify()
	if t.loading {
		t.loadTicket()
	}
	for t.saveTicket(); !t.closed; t.saveTicket() {
		now := t.rt.Elapsed()
		wait := min(t.askForTicket(now), t.provePath(now), t.closeIdle(now), t.closeProbe(now), t.checkIn(now))
		t.unlocked(func() { t.signal.Wait(context.Background(), wait) })
	}
}

// never is the wait of a task that only an event can make due.
const never = 24 * time.Hour

// noteConnection sees each new main connection. It is asked for a ticket at once, unless a node has said to wait.
// The receiver may be nil.
func (t *tender) noteConnection() {
	if t != nil {
		if !t.toldToWait {
			t.askAt = 0
		}
		t.askForTicket(t.rt.Elapsed())
		t.wake()
	}
}

// provePath probes the node of the main connection, while no call goes by datagram.
func (t *tender) provePath(now time.Duration) time.Duration {
	g, c := t.grams, t.pool.mainConn()
	if g.ticket == nil || g.path.stage != unproven || c == nil {
		return never
	}
	due, wait := g.path.proves(now)
	if due && c.doubt == nil {
		g.closeFlows()
		g.address = c.address
		g.probe(g.ownFlow(), now)
	}
	return wait
}

// closeProbe closes the socket of a probe that has had its time.
func (t *tender) closeProbe(now time.Duration) time.Duration {
	g := t.grams
	f := g.other
	if g.path.stage == unproven {
		f = g.own
	}
	if f == nil {
		return never
	}
	if left := f.probedAt + g.path.pongWait() + probeLasts - now; left > 0 {
		return left
	}
	if f.tag != 0 && g.path.unanswered > 0 && now-f.probedAt < lateProbeLasts {
		return probeLasts
	}
	g.closeOther()
	if g.path.stage == unproven {
		g.closeFlows()
	}
	return never
}

// countKeepers adds to the callers that want a connection to stay open. The caller holds no lock, and the receiver may be nil.
func (t *tender) countKeepers(n int) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keepers += n
	t.keepOpen(t.rt.Elapsed())
	t.wake()
}

// keepOpen notes that something has needed a connection, which therefore stays open for a while.
func (t *tender) keepOpen(now time.Duration) { t.neededUntil = max(t.neededUntil, now+idleAfter) }

// needConnection has one made in the background, for what only that can carry.
func (t *tender) needConnection(now time.Duration) {
	if c := t.pool.mainConn(); c != nil && c.doubt == nil || t.soughtAt != 0 && now-t.soughtAt < idleAfter {
		return
	}
	t.soughtAt = now
	t.rt.Go(func() { _ = t.pool.Connect(context.Background(), idleAfter) })
}

// closeIdle closes a main connection that nothing needs. Its node then has no file or memory for this client.
func (t *tender) closeIdle(now time.Duration) time.Duration {
	g, c := t.grams, t.pool.mainConn()
	if c == nil || g.path.stage == unproven || t.keepers > 0 {
		return never
	}
	if left := max(t.neededUntil, c.usedAt+linger) - now; left > 0 {
		return left
	}
	if len(c.pending) > 0 || t.asking == c || g.path.stage == dark {
		return min(now-c.usedAt, idleAfter)
	}
	t.pool.letGo(errIdle)
	return never
}

// checkInSoon is for a client whose connection has failed. Its node may be the first of several to go.
// The receiver may be nil.
func (t *tender) checkInSoon(why error) {
	if t != nil && t.grams.isProven() && t.keepers == 0 && !errors.Is(why, errIdle) && !errors.Is(why, errGoneCold) {
		t.checkInAt, t.lostNode = t.rt.Elapsed()+host.Jitter(firstRedial), true
		t.wake()
	}
}

// checkIn has a client that has heard nothing for long ping a node.
func (t *tender) checkIn(now time.Duration) time.Duration {
	g := t.grams
	if g.path.stage == unproven || t.checkingIn {
		return never
	}
	every, heardAt := checkInEvery<<min(t.checkIns, 5), g.heardAt
	if t.timing.roundTrip >= distantFrom {
		every *= distantCheckIns
	}
	every = min(every, outOfTouch)
	if t.pool.mainConn() != nil || g.lease.isHeld() { // Each brings the news, and has its own tests.
		heardAt = now
	}
	if now >= t.checkInAt && now < heardAt+every/2 && !t.lostNode {
		t.checkInAt = heardAt + host.Jitter(every)
	}
	if now < t.checkInAt {
		return t.checkInAt - now
	}
	t.checkingIn, t.lostNode = true, false
	holder, limit := g.ticket.holder, t.timing.dial(0)
	t.rt.Go(func() {
		if t.Renewer != nil {
			t.pool.followProfile(holder)
		}
		_, err := t.pool.pingWithin(context.Background(), limit, unhurried)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.checkIns++
		if err == nil {
			t.checkIns = 0
		}
		t.checkingIn, t.checkInAt = false, t.rt.Elapsed()+host.Jitter(every)
		t.wake()
	})
	return never
}
