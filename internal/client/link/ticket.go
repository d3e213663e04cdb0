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

// This file is a ticket's life: how the tender asks for it, saves it for the next process, and drops it.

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

// binding is what a saved ticket is good for: one certificate, one profile's addresses, and no further disowned nodes.
func (t *tender) binding(holder *pki.Credentials, disowned string) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %q %q", holder.Certificate.Raw, t.cluster.Nodes.Profile(), disowned))
	return sum[:]
}

func (t *tender) loadTicket() {
	g, held := t.grams, new(ticket)
	var err error
	t.unlocked(func() {
		held.holder, held.disowned = t.credentials.Current(), t.Disowned.Names(t.verifier.CA())
		if err = json.Unmarshal(t.store.Load(t.binding(held.holder, held.disowned)), &held.saved); err == nil {
			held.Client, err = datagram.NewClient(held.saved.Sealed, held.saved.Keys)
		}
		if list := new(pb.NodeList); t.memory != nil && list.UnmarshalVT(held.saved.Nodes) == nil && len(list.Addresses) > 0 {
			t.memory.KeepNodes(list)
		}
	})
	if now, s := t.rt.Elapsed(), &held.saved; err == nil && t.loading && !t.closed {
		g.setDate(t.rt.Now().Add(s.Skew).UnixMilli(), now)
		g.ticket, t.renewAt, g.address, g.direct = held, s.RenewAt, s.Address, s.Direct
		t.cluster.Greeting.Stamp, t.cluster.Greeting.Renews, g.heardAt = s.NodesStamp, s.Renews, now
		if t.Homes != nil && s.Direct {
			if home := t.Homes.Home(t.cluster.Nodes.ProfileKey()); home != "" {
				g.address = home
			}
		}
		g.lostParts, g.unheard = min(s.LostParts, datagram.MaxParts), s.Unheard
		t.tries.hear(uint32(s.Allowance.Gap.Milliseconds()), uint32(s.Allowance.Depth), now)
		if s.Proven && s.Unheard < maxUnheard {
			g.path.stage, t.timing.roundTrip = working, s.RoundTrip
		}
	}
	t.loading = false
	t.pool.release(nil)
}

// keepTicket has the tender save the ticket, since something that goes with it has changed.
func (t *tender) keepTicket() {
	t.unsaved = t.store != nil
	t.wake()
}

func (t *tender) saveTicket() {
	g := t.grams
	for t.unsaved {
		t.unsaved, t.saving = false, true
		var binding, data []byte
		if held := g.ticket; held != nil {
			s := held.saved
			s.RenewAt, s.Skew, s.Proven = t.renewAt, g.date(t.rt.Elapsed()).Sub(t.rt.Now()), g.path.stage != unproven
			s.Address, s.Direct, s.RoundTrip, s.Renews, s.NodesStamp = g.address, g.direct, t.timing.roundTrip, t.cluster.Greeting.Renews, t.cluster.Greeting.Stamp
			if list := t.cluster.Nodes.List(); list != nil {
				s.Nodes, _ = list.MarshalVT() // The message has no field that can fail to encode.
			}
			s.LostParts, s.Allowance, s.Unheard = g.lostParts, t.tries.stated, g.unheard
			binding = t.binding(held.holder, held.disowned)
			data, _ = json.Marshal(s) //nolint:gosec // The store encrypts it.
		}
		t.unlocked(func() { t.store.Save(binding, data) })
		t.saving = false
	}
}

// awaitSave lets a closed pool finish saving its ticket, since its process may be about to end.
func (t *tender) awaitSave() {
	if t.unsaved || t.saving {
		t.unlocked(func() {
			t.stopped.Wait(context.Background(), 2*time.Second)
			t.stopped.Notify()
		})
	}
}

// reviewTicket sees each call. It drops a ticket that has run out, and starts to renew one that is due.
func (t *tender) reviewTicket(now time.Duration) {
	g := t.grams
	if g.ticket == nil {
		return
	}
	if date := g.date(now).UnixMilli(); date >= g.ticket.saved.Ends {
		t.dropTicket(now)
	} else if date >= t.renewAt && now >= t.askAt {
		t.wake()
	}
}

// dropTicket leaves the calls to TLS, until there is a new ticket.
// The receiver may be nil.
func (t *tender) dropTicket(now time.Duration) {
	if t == nil {
		return
	}
	g := t.grams
	if t.loading { // What is being loaded is out of date.
		t.loading = false
		t.pool.release(nil)
	}
	if g.ticket != nil {
		g.fallBack(now)
		g.closeFlows()
		g.ticket, t.askAt = nil, min(t.askAt, t.askedAt+time.Second)
		t.keepTicket()
	}
}

// replaceTicket has a new ticket asked for soon, since nodes have refused this one.
func (t *tender) replaceTicket(now time.Duration) {
	g := t.grams
	if date := g.date(now).UnixMilli(); date < t.renewAt {
		t.renewAt, g.refusals = date, g.refusals+1
	}
	t.askAt = min(t.askAt, t.askedAt+time.Second)
	if g.refusals > 1 { // Each ticket is also a write to the disk.
		t.askAt = t.askedAt + min(time.Second<<min(g.refusals-1, 12), maxProofGap)
	}
}

// dropTicketIfDisowned drops a ticket whose key a node may have that has been disowned since. The caller holds no lock.
// The receiver may be nil.
func (t *tender) dropTicketIfDisowned() {
	if t == nil {
		return
	}
	names := t.Disowned.Names(t.verifier.CA())
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := t.grams.ticket; held != nil && held.disowned != names {
		t.dropTicket(t.rt.Elapsed())
	}
}

// askForTicket does so if one is wanted, and returns how soon to look again. So do the other tasks in tender.go.
func (t *tender) askForTicket(now time.Duration) time.Duration {
	g, c := t.grams, t.pool.mainConn()
	if g.ticket != nil && (c == nil || c.holder.Certificate.Equal(g.ticket.holder.Certificate)) {
		if left := time.UnixMilli(t.renewAt).Sub(g.date(now)); left > 0 {
			return min(left, never)
		}
	}
	switch {
	case c == nil && g.isProven() && now >= t.askAt && g.path.isClear():
		t.askAt = now + askEvery
		t.needConnection(now)
	case c == nil || t.asking == c:
		return never
	case now >= t.askAt:
		t.asking, t.askedAt, t.askAt = c, now, now+askEvery
		c.wire.Send(&pb.Request{Tag: ticketTag, Call: &pb.Request_Ticket{Ticket: new(pb.TicketCall)}})
	}
	return t.askAt - now
}

// takeTicket takes the answer to that. The caller holds no lock.
func (t *tender) takeTicket(c *conn, reply *pb.Reply) {
	disowned := t.Disowned.Names(t.verifier.CA())
	held, err := newTicket(c, reply.Ticket)
	t.mu.Lock()
	defer t.mu.Unlock()
	g, now := t.grams, t.rt.Elapsed()
	if c.pending == nil {
		return
	}
	t.asking, t.toldToWait = nil, false
	t.wake()
	if err != nil {
		t.askAt = now + time.Hour
		if reply.RetryAfterMs != 0 || reply.Status == pb.Reply_BUSY || reply.Status == pb.Reply_UNAVAILABLE {
			t.askAt = now + min(max(time.Duration(reply.RetryAfterMs)*time.Millisecond, minProofGap), time.Hour)
		}
		t.toldToWait = t.askAt-now > askEvery
		return
	}
	held.disowned, g.ticket, t.renewAt, t.cluster.Greeting.Renews = disowned, held, held.saved.RenewAt, c.renews
	g.setDate(reply.Ticket.TimeMs, now)
	t.tries.hear(reply.GapMs, reply.Depth, now)
	t.keepTicket()
	switch g.path.stage {
	case unproven:
		g.closeFlows()
		g.path.startProof()
		t.provePath(now)
	case working:
		g.resendAll(now) // Their replies would be sealed for the old ticket.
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
