package link

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A client asks for a ticket on a connection that it has made anyway, and probes that node. Once the probe is answered,
// it closes the connection unless something needs it. One goroutine, the tender, does all of this in the background.
// It also loads and saves the ticket, and has an idle client check in.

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

// ticketTag is that of each request for a ticket. No count of calls reaches it.
const ticketTag = 1 << 62

// TicketStore keeps a ticket for the next process. It is a cache. Its methods may wait.
type TicketStore interface {
	// Load returns what was saved with this binding, or nil.
	Load(binding []byte) []byte
	// Save removes the ticket if the data is nil.
	Save(binding, data []byte)
}

// ticket is a node's ticket, with what the next process needs to use it.
type ticket struct {
	*datagram.Client
	saved  savedTicket
	holder *pki.Credentials // It has the rights of these.
	// disowned is what the client knew of such nodes when it got the ticket. A later one may have the ticket's key.
	disowned string
}

// savedTicket is a ticket in a TicketStore. Its times are by the nodes' clock, in milliseconds.
type savedTicket struct {
	Sealed        []byte
	Keys          datagram.Keys
	RenewAt, Ends int64
	Skew          time.Duration // The nodes' clock was this far ahead of this machine's.
	Proven        bool          // A probe has been answered, and no call has had to fall back since.
	LostParts     int           // Otherwise the probe must have so many datagrams.
	Address       string
	Direct        bool
	RoundTrip     time.Duration
	Allowance     allowance
	Unheard       int // So many processes in a row have ended without an answer.
	Renews        bool
	NodesStamp    uint32
	// Nodes is the pb.NodeList that went with that stamp. The state directory's own is not synced, and so may be older.
	Nodes []byte
}

// ticketing is a pool's state in all that.
type ticketing struct {
	credentials *pki.Credentials
	store       TicketStore // This may be nil.
	ticket      *ticket     // This is nil if there is none. Invariant: the path is then unproven.
	dateOffset  time.Duration

	tender  host.Signal // This wakes the tender. It is nil until the first call.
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

// UseDatagrams lets small calls go without a connection. The store may be nil. It comes before the first call.
func (p *Pool) UseDatagrams(credentials *pki.Credentials, store TicketStore) {
	p.grams = &datagrams{ticketing: ticketing{credentials: credentials, store: store}, path: path{timing: &p.timing, tries: &p.tries}}
}

// date is the time by which requests are dated. Unlike Pool.Now it may be a guess, which a node corrects.
func (g *ticketing) date(now time.Duration) time.Time { return time.Unix(0, int64(g.dateOffset+now)) }

func (g *ticketing) setDate(millis int64, now time.Duration) {
	g.dateOffset = time.Duration(millis)*time.Millisecond - now
}

// awaitsTicket starts the tender, and reports whether a call must wait for that to read the store.
func (p *Pool) awaitsTicket() bool {
	g := p.grams
	if g == nil {
		return false
	}
	if g.tender == nil {
		g.tender, g.stopped, g.loading = p.rt.NewSignal(), p.rt.NewSignal(), g.store != nil
		p.rt.Go(p.tend)
	}
	return g.loading
}

func (p *Pool) wakeTender() {
	if p.grams != nil && p.grams.tender != nil {
		p.grams.tender.Notify()
	}
}

// tend is the tender.
func (p *Pool) tend() {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.grams
	defer g.stopped.Notify()
	if g.loading {
		p.loadTicket()
	}
	for p.saveTicket(); !p.closed; p.saveTicket() {
		now := p.rt.Elapsed()
		wait := min(p.askForTicket(now), p.provePath(now), p.closeIdle(now), p.closeProbe(now), p.checkIn(now))
		p.unlocked(func() { g.tender.Wait(context.Background(), wait) })
	}
}

// never is the wait of a task that only an event can make due.
const never = 24 * time.Hour

// binding is what a saved ticket is good for: one certificate, one profile's addresses, and no further disowned nodes.
func (p *Pool) binding(holder *pki.Credentials, disowned string) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %q %q", holder.Certificate.Raw, p.ProfileAddresses(), disowned))
	return sum[:]
}

func (p *Pool) loadTicket() {
	g, t := p.grams, new(ticket)
	var err error
	p.unlocked(func() {
		t.holder, t.disowned = g.credentials.Current(), p.disowned.Names(p.verifier.CA())
		if err = json.Unmarshal(g.store.Load(p.binding(t.holder, t.disowned)), &t.saved); err == nil {
			t.Client, err = datagram.NewClient(t.saved.Sealed, t.saved.Keys)
		}
		if list := new(pb.NodeList); p.memory != nil && list.UnmarshalVT(t.saved.Nodes) == nil && len(list.Addresses) > 0 {
			p.memory.KeepNodes(list)
		}
	})
	if now, s := p.rt.Elapsed(), &t.saved; err == nil && g.loading && !p.closed {
		g.setDate(p.rt.Now().Add(s.Skew).UnixMilli(), now)
		g.ticket, g.renewAt, g.address, g.direct = t, s.RenewAt, s.Address, s.Direct
		p.cluster.Greeting.Stamp, p.cluster.Greeting.Renews, g.heardAt = s.NodesStamp, s.Renews, now
		if p.homes != nil && s.Direct {
			if home := p.homes.Home(p.cluster.Nodes.ProfileKey()); home != "" {
				g.address = home
			}
		}
		g.lostParts, g.unheard = min(s.LostParts, datagram.MaxParts), s.Unheard
		p.tries.hear(uint32(s.Allowance.Gap.Milliseconds()), uint32(s.Allowance.Depth), now)
		if s.Proven && s.Unheard < maxUnheard {
			g.path.stage, p.timing.roundTrip = working, s.RoundTrip
		}
	}
	g.loading = false
	p.release(nil)
}

// keepTicket has the tender save the ticket, since something that goes with it has changed.
func (p *Pool) keepTicket() {
	p.grams.unsaved = p.grams.store != nil
	p.wakeTender()
}

func (p *Pool) saveTicket() {
	for g := p.grams; g.unsaved; {
		g.unsaved, g.saving = false, true
		var binding, data []byte
		if t := g.ticket; t != nil {
			s := t.saved
			s.RenewAt, s.Skew, s.Proven = g.renewAt, g.date(p.rt.Elapsed()).Sub(p.rt.Now()), g.path.stage != unproven
			s.Address, s.Direct, s.RoundTrip, s.Renews, s.NodesStamp = g.address, g.direct, p.timing.roundTrip, p.cluster.Greeting.Renews, p.cluster.Greeting.Stamp
			if list := p.cluster.Nodes.List(); list != nil {
				s.Nodes, _ = list.MarshalVT() // The message has no field that can fail to encode.
			}
			s.LostParts, s.Allowance, s.Unheard = g.lostParts, p.tries.stated, g.unheard
			binding = p.binding(t.holder, t.disowned)
			data, _ = json.Marshal(s) //nolint:gosec // The store encrypts it.
		}
		p.unlocked(func() { g.store.Save(binding, data) })
		g.saving = false
	}
}

// awaitSave lets a closed pool finish saving its ticket, since its process may be about to end.
func (p *Pool) awaitSave() {
	if g := p.grams; g != nil && (g.unsaved || g.saving) {
		p.unlocked(func() {
			g.stopped.Wait(context.Background(), 2*time.Second)
			g.stopped.Notify()
		})
	}
}

// reviewTicket sees each call. It drops a ticket that has run out, and starts to renew one that is due.
func (p *Pool) reviewTicket(now time.Duration) {
	g := p.grams
	if g.ticket == nil {
		return
	}
	if date := g.date(now).UnixMilli(); date >= g.ticket.saved.Ends {
		p.dropTicket(now)
	} else if date >= g.renewAt && now >= g.askAt {
		p.wakeTender()
	}
}

// dropTicket leaves the calls to TLS, until there is a new ticket.
func (p *Pool) dropTicket(now time.Duration) {
	g := p.grams
	if g == nil {
		return
	}
	if g.loading { // What is being loaded is out of date.
		g.loading = false
		p.release(nil)
	}
	if g.ticket != nil {
		p.fallBack(now)
		g.closeFlows()
		g.ticket, g.askAt = nil, min(g.askAt, g.askedAt+time.Second)
		p.keepTicket()
	}
}

// dropTicketIfDisowned drops a ticket whose key a node may have that has been disowned since. The caller holds no lock.
func (p *Pool) dropTicketIfDisowned() {
	if p.grams == nil {
		return
	}
	names := p.disowned.Names(p.verifier.CA())
	p.mu.Lock()
	defer p.mu.Unlock()
	if t := p.grams.ticket; t != nil && t.disowned != names {
		p.dropTicket(p.rt.Elapsed())
	}
}

// askForTicket does so if one is wanted, and returns how soon to look again. So do the tender's other tasks.
func (p *Pool) askForTicket(now time.Duration) time.Duration {
	g, c := p.grams, p.main
	if g.ticket != nil && (c == nil || c.holder.Certificate.Equal(g.ticket.holder.Certificate)) {
		if left := time.UnixMilli(g.renewAt).Sub(g.date(now)); left > 0 {
			return min(left, never)
		}
	}
	switch {
	case c == nil && p.usesDatagrams() && now >= g.askAt && g.path.isClear():
		g.askAt = now + askEvery
		p.needConnection(now)
	case c == nil || g.asking == c:
		return never
	case now >= g.askAt:
		g.asking, g.askedAt, g.askAt = c, now, now+askEvery
		c.wire.Send(&pb.Request{Tag: ticketTag, Call: &pb.Request_Ticket{Ticket: new(pb.TicketCall)}})
	}
	return g.askAt - now
}

// noteConnection sees each new main connection. It is asked for a ticket at once, unless a node has said to wait.
func (p *Pool) noteConnection() {
	if g := p.grams; g != nil {
		if !g.toldToWait {
			g.askAt = 0
		}
		p.askForTicket(p.rt.Elapsed())
		p.wakeTender()
	}
}

// takeTicket takes the answer to that. The caller holds no lock.
func (p *Pool) takeTicket(c *conn, reply *pb.Reply) {
	disowned := p.disowned.Names(p.verifier.CA())
	t, err := newTicket(c, reply.Ticket)
	p.mu.Lock()
	defer p.mu.Unlock()
	g, now := p.grams, p.rt.Elapsed()
	if c.pending == nil {
		return
	}
	g.asking, g.toldToWait = nil, false
	if p.wakeTender(); err != nil {
		if g.askAt = now + time.Hour; reply.RetryAfterMs != 0 || reply.Status == pb.Reply_BUSY || reply.Status == pb.Reply_UNAVAILABLE {
			g.askAt = now + min(max(time.Duration(reply.RetryAfterMs)*time.Millisecond, minProofGap), time.Hour)
		}
		g.toldToWait = g.askAt-now > askEvery
		return
	}
	t.disowned, g.ticket, g.renewAt, p.cluster.Greeting.Renews = disowned, t, t.saved.RenewAt, c.renews
	g.setDate(reply.Ticket.TimeMs, now)
	p.tries.hear(reply.GapMs, reply.Depth, now)
	p.keepTicket()
	switch g.path.stage {
	case unproven:
		g.closeFlows()
		g.path.startProof()
		p.provePath(now)
	case working:
		p.resendAll(now) // Their replies would be sealed for the old ticket.
	}
}

func newTicket(c *conn, m *pb.Ticket) (_ *ticket, err error) {
	export := transport.ExporterOf(c.stream.Stream)
	if m == nil || m.LifetimeMs <= 0 || export == nil {
		return nil, errors.New("the node has given no ticket")
	}
	// A fleet that got its tickets together renews them apart.
	renewIn := m.LifetimeMs/2 + int64(host.Random()%uint64(m.LifetimeMs/4+1))
	t := &ticket{holder: c.holder, saved: savedTicket{Sealed: append([]byte(nil), m.Sealed...), RenewAt: m.TimeMs + renewIn, Ends: m.TimeMs + m.LifetimeMs}}
	if t.saved.Keys, err = datagram.ExportKeys(export, m.Context); err == nil {
		t.Client, err = datagram.NewClient(t.saved.Sealed, t.saved.Keys)
	}
	return t, err
}

// provePath probes the node of the main connection, while no call goes by datagram.
func (p *Pool) provePath(now time.Duration) time.Duration {
	g, c := p.grams, p.main
	if g.ticket == nil || g.path.stage != unproven || c == nil {
		return never
	}
	due, wait := g.path.proves(now)
	if due && c.doubt == nil {
		g.closeFlows()
		g.address = c.address
		p.probe(p.ownFlow(), now)
	}
	return wait
}

// probeInTurn gives the search's next turn to such a probe, if that is due, and reports whether it has.
// Datagrams may pass again while TCP does not.
func (p *Pool) probeInTurn() bool {
	g, now := p.grams, p.rt.Elapsed()
	if g == nil || g.ticket == nil || g.path.stage != unproven || !p.isSought() || !p.search.yieldsToProbe() {
		return false
	}
	g.closeFlows()
	g.address = p.otherAddress()
	p.probe(p.ownFlow(), now)
	p.wakeTender()
	return true
}

// noteProven moves the calls that TLS has let down to a path that has just been proven.
func (p *Pool) noteProven() {
	if p.keepTicket(); p.lacksMain() {
		if p.mainIsSilent() {
			p.drop(p.main, errSilent)
		}
		p.inTouch()
		p.release(nil)
		p.wakeSearcher()
	}
}

// closeProbe closes the socket of a probe that has had its time.
func (p *Pool) closeProbe(now time.Duration) time.Duration {
	g := p.grams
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
	if g.closeOther(); g.path.stage == unproven {
		g.closeFlows()
	}
	return never
}

// KeepConnection keeps the main connection open while it is idle, until the result is called.
func (p *Pool) KeepConnection() (release func()) {
	count := func(n int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if g := p.grams; g != nil {
			g.keepers, g.neededUntil = g.keepers+n, max(g.neededUntil, p.rt.Elapsed()+idleAfter)
			p.wakeTender()
		}
	}
	count(1)
	return func() { count(-1) }
}

// needConnection has one made in the background, for what only that can carry.
func (p *Pool) needConnection(now time.Duration) {
	g := p.grams
	if p.main != nil && p.main.doubt == nil || g.soughtAt != 0 && now-g.soughtAt < idleAfter {
		return
	}
	g.soughtAt = now
	p.rt.Go(func() { _ = p.Connect(context.Background(), idleAfter) })
}

// closeIdle closes a main connection that nothing needs. Its node then has no file or memory for this client.
func (p *Pool) closeIdle(now time.Duration) time.Duration {
	g, c := p.grams, p.main
	if c == nil || g.path.stage == unproven || g.keepers > 0 {
		return never
	}
	if left := max(g.neededUntil, c.usedAt+linger) - now; left > 0 {
		return left
	}
	if len(c.pending) > 0 || g.asking == c || g.path.stage == dark {
		return min(now-c.usedAt, idleAfter)
	}
	p.letGo(errIdle)
	return never
}

// letGo closes the main connection, which has done nothing wrong. The next search starts at the client's home.
func (p *Pool) letGo(why error) {
	p.drop(p.main, why)
	p.inTouch()
	p.search.home, p.search.triedHome, p.search.avoid = "", false, ""
}

// checkInSoon is for a client whose connection has failed. Its node may be the first of several to go.
func (p *Pool) checkInSoon(why error) {
	if g := p.grams; p.usesDatagrams() && g.keepers == 0 && !errors.Is(why, errIdle) && !errors.Is(why, errGoneCold) {
		g.checkInAt, g.lostNode = p.rt.Elapsed()+host.Jitter(firstRedial), true
		p.wakeTender()
	}
}

// checkIn has a client that has heard nothing for long ping a node.
func (p *Pool) checkIn(now time.Duration) time.Duration {
	g := p.grams
	if g.path.stage == unproven || g.checkingIn {
		return never
	}
	every, heardAt := checkInEvery<<min(g.checkIns, 5), g.heardAt
	if p.timing.roundTrip >= distantFrom {
		every *= distantCheckIns
	}
	if every = min(every, outOfTouch); p.main != nil || p.lease.flow != nil { // Each brings the news, and has its own tests.
		heardAt = now
	}
	if now >= g.checkInAt && now < heardAt+every/2 && !g.lostNode {
		g.checkInAt = heardAt + host.Jitter(every)
	}
	if now < g.checkInAt {
		return g.checkInAt - now
	}
	g.checkingIn, g.lostNode = true, false
	holder, limit := g.ticket.holder, p.timing.dial(0)
	p.rt.Go(func() {
		if p.renewer != nil {
			p.followProfile(holder)
		}
		_, err := p.pingWithin(context.Background(), limit, unhurried)
		p.mu.Lock()
		defer p.mu.Unlock()
		if g.checkIns++; err == nil {
			g.checkIns = 0
		}
		g.checkingIn, g.checkInAt = false, p.rt.Elapsed()+host.Jitter(every)
		p.wakeTender()
	})
	return never
}
