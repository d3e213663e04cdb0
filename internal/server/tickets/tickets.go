// Package tickets keeps a node's copy of the ticket keys, and gives clients their tickets.
//
// The keys are only in memory. The map lists their IDs, and the node asks the control group whenever that list changes.
// Package access checks each call's key against the map again, so nothing relies on this copy being current.
//
// A node has one Service. Run fetches the keys, and any goroutine may call the other methods.
package tickets

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

const (
	// Lifetime is the longest that a ticket lasts.
	Lifetime = control.TicketKeyLife - control.TicketKeyUse
	// A new key seals no ticket for this long, if an older one can, so that every node has it first.
	spreadTime = time.Minute
	// A client that gets no ticket asks again after one of these: if the cause may pass at any moment, or needs an admin.
	askSoon, askLater = 5 * time.Second, time.Hour
)

// Config is what a Service needs of its node.
type Config struct {
	*nodeenv.Env
	// Off says why the node serves no datagrams, or is empty.
	Off         string
	Credentials *pki.Credentials
	RootKeys    seal.Roots
	// AskControl sends a call to the control group, and Learn takes the map in its answer.
	AskControl func(call *pb.ControlCall, done func(*pb.Reply))
	Learn      func(*pb.ClusterMap)
	KnowsTime  func() bool
}

// Service has the keys.
type Service struct {
	Config
	ring     atomic.Pointer[ring] // This is nil until the control group has answered.
	waiting  *host.Mailbox[request]
	wantsKey atomic.Bool // A client has asked for a ticket, and the newest key is missing or old.
	given    atomic.Uint64
}

// ring is what the control group has had at one moment. It is never changed.
type ring struct {
	keys []key // The oldest is first.
	// These are the ID of the root key in use, and control.TicketKeysVersion.
	root    string
	version uint64
}

type key struct {
	*pb.TicketKey
	opened *datagram.TicketKey // This is nil if the node lacks the root key.
}

// request is a call for a ticket, with the exporter of its connection.
type request struct {
	*call.Call
	export datagram.Exporter
}

// New returns a Service that has no key until it is run.
func New(c Config) *Service {
	return &Service{Config: c, waiting: host.NewMailbox[request](c.Runtime)}
}

// FollowMap must be given each map that the node learns.
func (s *Service) FollowMap(latest *pb.ClusterMap) {
	if !s.ring.Load().matches(latest) {
		s.waiting.Notify()
	}
}

// matches reports whether these are the keys that a map lists, and all are open. The receiver may be nil.
func (r *ring) matches(m *pb.ClusterMap) bool {
	return slices.EqualFunc(r.all(), m.TicketKeys, func(k key, id uint32) bool { return k.Id == id && k.opened != nil })
}

func (r *ring) all() []key {
	if r == nil {
		return nil
	}
	return r.keys
}

// Key returns the key with an ID. Without one it reports whether the ticket's holder needs another ticket.
// It does not while the node may only have yet to fetch the key, since a whole fleet would then shake hands for nothing.
func (s *Service) Key(id uint32) (_ *datagram.TicketKey, unknown bool) {
	r := s.ring.Load()
	for _, k := range r.all() {
		if k.Id != id {
			continue
		}
		if !s.isOwnCA(k.Ca) {
			return nil, true
		}
		return k.opened, false
	}
	listed := s.Map().TicketKeys
	return nil, len(listed) == 0 || r != nil && !slices.Contains(listed, id)
}

func (s *Service) isOwnCA(key []byte) bool { return bytes.Equal(key, s.Credentials.Current().CA.Key()) }

// Unserved says why the node gives no tickets, or is empty.
func (s *Service) Unserved() string {
	if s.Off == "" && s.Map().LevelInUse() < pb.Level4 {
		return "the cluster's upgrade has not been finished"
	}
	return s.Off
}

// Given counts the tickets.
func (s *Service) Given() uint64 { return s.given.Load() }

// Give takes over a client's call for a ticket. It never waits.
func (s *Service) Give(c *call.Call, export datagram.Exporter) {
	switch why := s.Unserved(); {
	case why != "":
		decline(c, "this node serves no datagrams: "+why, askLater)
	case !s.KnowsTime():
		decline(c, "this node does not know the time", askSoon)
	case !s.answer(request{c, export}):
		s.waiting.Put(request{c, export})
	}
}

func decline(c *call.Call, why string, askAgainIn time.Duration) {
	c.Answer(&pb.Reply{Detail: why, RetryAfterMs: uint32(askAgainIn.Milliseconds())})
}

// answer ends a call, unless the node has no key to seal with.
func (s *Service) answer(c request) (answered bool) {
	now := s.Clock.Now()
	k, fresh := s.sealingKey(now)
	if !fresh && !s.wantsKey.Swap(true) {
		s.waiting.Notify()
	}
	if k == nil {
		return false
	}
	who := &c.Caller.Sender().Who
	if s.Credentials.Current().CA.Former != nil && who.NewCA == nil { // Only a handshake can tell whether that CA still counts.
		decline(c.Call, "the certificate is from a CA that has been replaced", askLater)
		return true
	}
	ends := now.Add(min(Lifetime, control.TicketKeyLife-now.Sub(time.UnixMilli(k.MadeMs)))).Truncate(time.Second)
	if c.Caller.Sender().Expired(ends) {
		ends = who.Expires
	}
	t := &pb.Ticket{Context: make([]byte, 16), LifetimeMs: ends.Sub(now).Milliseconds(), TimeMs: now.UnixMilli()}
	rand.Read(t.Context)
	keys, err := datagram.ExportKeys(c.export, t.Context)
	if err == nil {
		t.Sealed, err = k.opened.Seal(keys, who, ends)
	}
	if err != nil {
		decline(c.Call, err.Error(), askLater)
		return true
	}
	s.given.Add(1)
	tries := s.Map().Tries()
	c.Answer(&pb.Reply{Ticket: t, GapMs: tries.GapMs, Depth: tries.Depth})
	return true
}

// sealingKey returns the key for new tickets, or nil. It also reports whether the newest key is young enough.
func (s *Service) sealingKey(now time.Time) (best *key, fresh bool) {
	keys, listed := s.ring.Load().all(), s.Map().TicketKeys
	for i := range keys {
		k, age := &keys[i], now.Sub(time.UnixMilli(keys[i].MadeMs)).Abs()
		if k.opened == nil || !s.isOwnCA(k.Ca) || !slices.Contains(listed, k.Id) || age >= control.TicketKeyLife/2 {
			continue
		}
		if fresh = age < control.TicketKeyUse; best == nil || age >= spreadTime {
			best = k
		}
	}
	return best, fresh
}

// Run keeps the keys current, until the node stops. It calls ready whenever it has all that the map lists.
func (s *Service) Run(ready func()) {
	for s.Off == "" && s.Ctx.Err() == nil {
		calls := s.waiting.Take()
		wantsKey := s.wantsKey.Swap(false) || len(calls) > 0
		var err error
		if wantsKey || !s.ring.Load().matches(s.Map()) {
			err = s.refresh(wantsKey)
		}
		for _, c := range calls {
			if !s.answer(c) {
				decline(c.Call, "this node has no ticket key yet", askSoon)
			}
		}
		if err != nil {
			s.Logger.Debug("cannot get the ticket keys", "error", err)
		}
		if err != nil || !s.ring.Load().matches(s.Map()) {
			s.Sleep(s.Election / 4)
		} else {
			ready()
			s.waiting.Wait(s.Ctx, host.Forever)
		}
	}
}

// refresh fetches the keys. If one is wanted and the newest is old, it adds another.
func (s *Service) refresh(wantsKey bool) error {
	const tries = 8 // Each fails only if the keys or the keyring have changed meanwhile.
	err := s.ask(nil)
	for range tries {
		if _, fresh := s.sealingKey(s.Clock.Now()); err != nil || fresh || !wantsKey {
			break
		}
		err = s.addKey()
	}
	return err
}

func (s *Service) addKey() error {
	r, ca := s.ring.Load(), s.Credentials.Current().CA
	change := &pb.TicketKeyChange{Version: r.version, Add: &pb.TicketKey{Id: uint32(host.Random()) | 1, Ca: ca.Key()}}
	var err error
	if change.Add.Wrapped, err = s.RootKeys.Current().NewTicketKey(r.root); err != nil {
		return err
	}
	return s.ask(change)
}

// ask has the control group make a change, which may be nil, and takes its keys after that.
func (s *Service) ask(change *pb.TicketKeyChange) error {
	replies := host.NewMailbox[*pb.Reply](s.Runtime)
	s.AskControl(&pb.ControlCall{TicketKeys: change}, func(reply *pb.Reply) { replies.Put(reply.CloneVT()) })
	if !replies.Wait(s.Ctx, host.Forever) {
		return s.Ctx.Err()
	}
	reply := replies.Take()[0]
	state := reply.Control
	if reply.Status != pb.Reply_OK || state.GetMap() == nil || state.Keyring == nil {
		return errors.New("the control group does not answer: " + reply.Detail)
	}
	s.Learn(state.Map)
	r := &ring{root: control.Root(state.Keyring), version: control.TicketKeysVersion(state.Map, state.Keyring)}
	var failures error
	for _, k := range state.TicketKeys {
		secret, err := s.RootKeys.Current().UnwrapTicketKey(k.Wrapped)
		if r.keys = append(r.keys, key{TicketKey: k}); err == nil {
			r.keys[len(r.keys)-1].opened = datagram.NewTicketKey(k.Id, secret, k.Ca)
		}
		failures = errors.Join(failures, err)
	}
	s.ring.Store(r)
	return failures
}
