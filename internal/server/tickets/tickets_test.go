package tickets_test

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/tickets"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const day = 24 * time.Hour

// rig is a Service whose control group is only a state in memory.
type rig struct {
	*tickets.Service
	guard *access.Guard
	state *pb.ControlState
	ca    *pki.CA
}

func run(t *testing.T, level uint32, body func(*rig)) {
	world, roots := machine.NewWorld(t, 1), seal.RootKeys{{1}}
	ended := world.NewMachine("a").Do(pki.Identity{Role: pki.Node, Name: "a"}, 100*day, func(p *machine.Process) {
		first := &pb.ClusterMap{Settings: control.DefaultSettings(), Values: pb.LevelValues(level)}
		env := nodeenv.New(1, first, p, p, slog.New(slog.DiscardHandler))
		defer env.Stop(nil)
		r := &rig{guard: access.New(env), state: &pb.ControlState{Map: first}, ca: must.Get(pki.NewIssuer(machine.Epoch)).CA}
		env.Map = func() *pb.ClusterMap { return r.state.Map }
		r.Service = tickets.New(tickets.Config{
			Env: env, Credentials: &pki.Credentials{Renewed: func() *pki.Credentials { return &pki.Credentials{CA: r.ca} }}, RootKeys: roots,
			Learn: func(*pb.ClusterMap) {}, KnowsTime: func() bool { return true },
			AskControl: func(change *pb.ControlCall, done func(*pb.Reply)) {
				r.apply(change)
				done(&pb.Reply{Control: r.state})
			},
		})
		r.apply(control.Rotation(nil, roots, false))
		env.Goroutines.Go(func() { r.Run(func() {}) })
		body(r)
	})
	if !ended || world.Err() != nil {
		t.Fatalf("the test did not run to its end: %v", world.Err())
	}
}

func (r *rig) apply(change *pb.ControlCall) {
	_, refusal := control.Advance(r.state, change, r.Clock.Now().UnixMilli())
	must.Do(refusal)
	r.Access.FollowMap(r.state.Map)
	r.FollowMap(r.state.Map)
}

// pass lets time go by, with a scheduled rotation each hour.
func (r *rig) pass(d time.Duration) {
	for ; d > 0; d -= time.Hour {
		r.Sleep(min(d, time.Hour))
		r.apply(control.Rotation(r.state.Keyring, r.RootKeys, false))
	}
	r.Sleep(time.Second)
}

var appliance = pki.Identity{Role: pki.Client, Name: "appliance"}

// ask returns a ticket, or nil.
func (r *rig) ask(who pki.Identity) (ticket *pb.Ticket) {
	c, from := call.NewOwn(new(pb.Request), nil, func(reply *pb.Reply) { ticket = reply.Ticket }), r.guard.NewSender(who, nil)
	c.Caller, _ = from.Admit(c.Request, 0, access.Rule{Right: access.Anyone})
	r.Give(c, func(_ string, _ []byte, length int) ([]byte, error) { return make([]byte, length), nil })
	r.Sleep(time.Second)
	return ticket
}

func keyOf(t *pb.Ticket) uint32 { return datagram.TicketID(t.Sealed).Key() }

func (r *rig) refuses(t *pb.Ticket) bool {
	key, unknown := r.Key(keyOf(t))
	return key == nil && unknown
}

func TestAKeySealsForADayAndOutlastsItsTickets(t *testing.T) {
	run(t, pb.Level4, func(r *rig) {
		r.pass(day)
		must.Equal(t, len(r.state.TicketKeys), 0)
		var given []*pb.Ticket
		for range 4 * 12 {
			given = append(given, r.ask(appliance))
			r.pass(6 * time.Hour)
			for _, ticket := range given {
				age, lifetime := r.Clock.Now().Sub(time.UnixMilli(ticket.TimeMs)), time.Duration(ticket.LifetimeMs)*time.Millisecond
				if refused := r.refuses(ticket); lifetime > 7*day || lifetime < 6*day || refused && age < lifetime || !refused && age > 8*day+time.Hour {
					t.Fatalf("a ticket for %s is %s old, and refused is %v", lifetime, age, refused)
				}
			}
		}
		must.Equal(t, len(r.state.TicketKeys) == 7 || len(r.state.TicketKeys) == 8, true)
		must.Equal(t, r.state.Keyring.Revocations, 0) // None of that has held a shard's calls up.
		r.pass(9 * day)
		must.Equal(t, len(r.state.TicketKeys), 0)
	})
}

func TestANewKeySealsNothingUntilItHasSpread(t *testing.T) {
	run(t, pb.Level4, func(r *rig) {
		first := r.ask(appliance)
		r.pass(day)
		r.ask(appliance)
		must.Equal(t, len(r.state.TicketKeys), 2)
		must.Equal(t, keyOf(r.ask(appliance)), keyOf(first))
		r.pass(time.Minute)
		must.Equal(t, keyOf(r.ask(appliance)), r.state.TicketKeys[1].Id)
	})
}

func TestNoTicketOutlastsItsCA(t *testing.T) {
	run(t, pb.Level4, func(r *rig) {
		old, former := r.ask(appliance), r.ca.Key()
		r.ca = must.Get(pki.NewIssuer(machine.Epoch)).CA
		r.ca.Former = former
		must.Equal(t, r.refuses(old), true)
		must.Equal(t, r.ask(appliance), nil)
		renewed := appliance
		renewed.NewCA = r.ca.Key()
		must.Equal(t, r.refuses(r.ask(renewed)), false)
		must.Equal(t, r.ask(appliance), nil)
	})
}

func TestNoKeyIsMadeBeforeTheUpgradeIsFinished(t *testing.T) {
	run(t, pb.Level3, func(r *rig) {
		must.Equal(t, r.ask(appliance), nil)
		wrapped := must.Get(r.RootKeys.Current().NewTicketKey(control.Root(r.state.Keyring)))
		before := must.Get(r.state.MarshalVT())
		r.apply(&pb.ControlCall{TicketKeys: &pb.TicketKeyChange{Version: control.TicketKeysVersion(r.state.Map, r.state.Keyring), Add: &pb.TicketKey{Id: 1, Wrapped: wrapped}}})
		must.Equal(t, bytes.Equal(must.Get(r.state.MarshalVT()), before), true)
	})
}

func TestALateCopyOfAChangeBringsNoDroppedKeyBack(t *testing.T) {
	run(t, pb.Level4, func(r *rig) {
		var late *pb.ControlCall
		ask := r.AskControl
		r.AskControl = func(change *pb.ControlCall, done func(*pb.Reply)) {
			if change.TicketKeys != nil {
				late = change
			}
			ask(change, done)
		}
		ticket := r.ask(appliance)
		r.apply(control.Rotation(r.state.Keyring, r.RootKeys, true))
		r.apply(late)
		r.Sleep(time.Second)
		must.Equal(t, r.refuses(ticket), true)
	})
}

func TestAKeyIsMadeWhileTheMapKeepsChanging(t *testing.T) {
	run(t, pb.Level4, func(r *rig) {
		ask := r.AskControl
		r.AskControl = func(change *pb.ControlCall, done func(*pb.Reply)) {
			r.state.Map = r.state.Map.CloneVT()
			r.state.Map.Version++
			ask(change, done)
		}
		must.Equal(t, r.ask(appliance) != nil, true)
	})
}

func TestATicketRunsOutBeforeItsKey(t *testing.T) {
	run(t, pb.Level4, func(r *rig) {
		ticket := r.ask(appliance)
		from := r.guard.NewTicketSender(appliance, keyOf(ticket), time.UnixMilli(ticket.TimeMs+ticket.LifetimeMs))
		for _, hasRunOut := range []bool{false, true} {
			_, refusal := from.Admit(new(pb.Request), 0, access.Rule{Right: access.Anyone})
			must.Equal(t, refusal.GetNeedsTicket(), hasRunOut)
			must.Equal(t, r.refuses(ticket), false)
			r.pass(7*day + time.Hour)
		}
	})
}
