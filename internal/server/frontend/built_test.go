package frontend_test

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// holdLoops keeps both loops in the handler until release is called, as when they lag behind the disk's readers.
func (r *rig) holdLoops() (release func()) {
	clients := []client{r.dial(pki.Client, "holder"), r.dial(pki.Client, "holder")}
	r.hold.Lock()
	for _, c := range clients {
		c.Send(commit(0, 1))
		<-r.calls
	}
	return r.hold.Unlock
}

// ask has a new connection send some requests, and returns their calls.
func (r *rig) ask(name string, count int, request func(tag uint64) *pb.Request) (c client, calls []*call.Call) {
	c = r.dial(pki.Client, name)
	for tag := range uint64(count) {
		c.Send(request(tag))
		calls = append(calls, <-r.calls)
	}
	return c, calls
}

func list(tag uint64) *pb.Request {
	return &pb.Request{Tag: tag, Call: &pb.Request_List{List: new(pb.List)}}
}

func attest(c *call.Call, reply *pb.Reply) {
	c.Reply = reply
	c.Attest()
}

// kept counts the calls that still hold a reply with contents. Their loops must be held.
func kept(calls []*call.Call) (count int) {
	for _, c := range calls {
		count += len(c.Reply.Contents)
	}
	return count
}

func TestRepliesThatWaitForALoopCountAgainstTheirName(t *testing.T) {
	for name, kind := range map[string]struct {
		request func(uint64) *pb.Request
		end     func(*call.Call, *pb.Reply)
	}{"read": {get, attest}, "forwarded read": {get, (*call.Call).Answer}, "listing": {list, (*call.Call).Answer}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, transport.NewSystemPoller, frontend.DefaultLimits)
			flooder, calls := r.ask("flooder", 20, kind.request)
			other, _ := r.ask("other", 1, kind.request)
			release := r.holdLoops()
			for _, c := range calls {
				kind.end(c, contents(1<<20))
			}
			count, overdrawn := kept(calls), fmt.Sprint(flooder.served.Overdrawn(), other.served.Overdrawn())
			release()
			must.Equal(t, count, frontend.DefaultLimits.Name>>20)
			must.Equal(t, overdrawn, "true false")

			for range calls {
				flooder.receive()
			}
			flooder.Send(kind.request(0))
			must.Equal(t, frontend.ConnOf(<-r.calls).Overdrawn(), false)
		})
	}
}

func TestManyNamesThatFloodGetNoOtherRefusedAndStayWithinTheNodesLimit(t *testing.T) {
	limits := frontend.DefaultLimits
	limits.Node = 16 << 20
	r := newRig(t, transport.NewSystemPoller, limits)
	var floods [12][]*call.Call
	for i := range floods {
		_, floods[i] = r.ask(fmt.Sprint("flooder-", i), 4, get)
	}
	bystander, calls := r.ask("bystander", 2, get)
	release := r.holdLoops()
	flood := func(floods [][]*call.Call) (count int) {
		for _, calls := range floods {
			for _, c := range calls {
				attest(c, contents(1<<20))
			}
			count += kept(calls)
		}
		return count
	}
	count := flood(floods[:2])
	refusedEarly := bystander.served.Overdrawn()
	attest(calls[0], contents(1<<20))
	count += flood(floods[2:])
	attest(calls[1], contents(1<<10))
	served := kept(calls)
	release()
	must.Equal(t, refusedEarly, false)
	must.Equal(t, served, 2)
	must.Equal(t, count+1, limits.Node/2>>20)
}
