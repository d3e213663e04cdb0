// Package notice knows which names have yet to be told of an accepted loss, and takes their acknowledgements.
//
// No name that could have seen a lost version is served before it has been told, whatever has become of its own state.
// So a shard in a later epoch than its first serves a name only once that has acknowledged the epoch.
//
// Machines may share a name, so each keeps its own acknowledgement, and sends it with its requests.
// The control group keeps those for a whole name (control/acknowledge.go). They only rise, so a node remembers each that it has heard of,
// and asks whenever that is not enough. It has one call under way for all who wait, so a fleet costs the group few entries.
// See journal/telling-every-name.md.
//
// A node has one Names, which any goroutine may use.
package notice

import (
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const (
	// maxWaiting bounds the questions that wait for the control group.
	maxWaiting = 1 << 16
	// maxCall is about the most bytes of names in one call. One question may bring as many by itself.
	maxCall = 48 << 10
)

// Names is what a node knows of acknowledgements.
type Names struct {
	*nodeenv.Env
	ask func(*pb.Request, func(*pb.Reply))

	excused atomic.Pointer[excused]
	seed    maphash.Seed
	known   [64]stripe

	questions *host.Mailbox[question]
	waiting   atomic.Int64
}

// excused is a map's AcknowledgedByAll, which every call on a shard in a later epoch needs.
type excused struct {
	m     *pb.ClusterMap
	epoch uint32
}

type stripe struct {
	sync.RWMutex
	epochs map[string]uint32
}

// question records an epoch for some names, unless that is 0. The node knows their epochs once it has been answered with OK.
type question struct {
	names []string
	epoch uint32
	done  func(*pb.Reply)
}

// New returns a node's Names. Ask routes a request of the node's own.
func New(env *nodeenv.Env, ask func(*pb.Request, func(*pb.Reply))) *Names {
	return &Names{Env: env, ask: ask, seed: maphash.MakeSeed(), questions: host.NewMailbox[question](env.Runtime)}
}

// Excused is the epoch up to which no name has to be told.
func (n *Names) Excused() uint32 {
	m, e := n.Map(), n.excused.Load()
	if e == nil || e.m != m {
		e = &excused{m, m.AcknowledgedByAll()}
		n.excused.Store(e)
	}
	return e.epoch
}

func (n *Names) stripeOf(name string) *stripe {
	return &n.known[maphash.String(n.seed, name)%uint64(len(n.known))]
}

func (n *Names) epochOf(name string) uint32 {
	s := n.stripeOf(name)
	s.RLock()
	defer s.RUnlock()
	return s.epochs[name]
}

func (n *Names) remember(name string, epoch uint32) {
	if epoch <= n.epochOf(name) {
		return
	}
	s := n.stripeOf(name)
	s.Lock()
	defer s.Unlock()
	if s.epochs == nil {
		s.epochs = map[string]uint32{}
	}
	s.epochs[strings.Clone(name)] = max(s.epochs[name], epoch)
}

// Passes reports whether the node knows, without asking, that a request may be served in an epoch. A node's own always may.
func (n *Names) Passes(request *pb.Request, epoch uint32) bool {
	return epoch <= request.Told || request.Caller == "" || epoch <= n.Excused() || epoch <= n.knownBy(request)
}

// knownBy returns the last epoch that the node knows the caller's name to have been told of.
// The first admin has been told of a restore, since only it can make one.
func (n *Names) knownBy(request *pb.Request) uint32 {
	epoch := n.epochOf(request.Caller)
	if request.Caller == pki.FirstAdminName && request.Checked == 0 {
		epoch = max(epoch, n.Map().Settings.FirstEpoch)
	}
	return epoch
}

// Check takes a call over that has not passed, and asks the control group. Unless that fails, which answers the call,
// it runs then in a goroutine that must not wait.
func (n *Names) Check(c *call.Call, epoch uint32, then func(passes bool)) {
	n.put(question{names: []string{c.Caller.Name()}, done: func(reply *pb.Reply) {
		if reply.Status != pb.Reply_OK {
			c.Answer(reply)
		} else {
			then(n.Passes(c.Request, epoch))
		}
	}})
}

// AdmitWatch reports whether a watch may be held for a shard in an epoch. If not, it has told the caller to find out with a read.
func (n *Names) AdmitWatch(c *call.Call, epoch uint32) bool {
	if n.Passes(c.Request, epoch) {
		return true
	}
	n.put(question{names: []string{strings.Clone(c.Caller.Name())}, done: func(*pb.Reply) {}}) // That read may go to another node.
	c.Answer(new(pb.Reply))
	return false
}

// NoteRead learns from the answer to a client's read, which only a name that passes gets. So the watch that follows is held at once.
func (n *Names) NoteRead(c *call.Call) {
	if epoch := c.Reply.GetFence().GetEpoch(); c.Request.GetRead() != nil && c.Reply.GetStatus() == pb.Reply_OK && !n.Passes(c.Request, epoch) {
		n.remember(c.Caller.Name(), epoch)
	}
}

// Acknowledge takes over an Acknowledge that its caller may make.
func (n *Names) Acknowledge(c *call.Call) {
	call := c.Request.GetAcknowledge()
	names := call.Names
	if len(names) == 0 {
		names = []string{c.Caller.Name()}
	}
	recorded, forMachine := call.Epoch, call.ForMachine && len(call.Names) == 0
	if forMachine {
		recorded = 0
	}
	n.put(question{names, recorded, func(reply *pb.Reply) {
		switch answer := reply.Acknowledged; {
		case reply.Status != pb.Reply_OK:
			c.Answer(reply)
		case answer.Pending != "" && (call.Epoch > max(answer.Latest, n.Excused()) || n.Map().Settings.Provisional):
			c.Unavailable("%s", answer.Pending)
		case forMachine:
			c.Answer(&pb.Reply{Acknowledged: &pb.Acknowledged{
				Latest: answer.Latest, ToKeep: &pb.OwnAcknowledgement{Epoch: min(call.Epoch, answer.Latest), Restore: n.Map().RestoreTag()},
			}})
		default:
			own := max(c.Request.Told, n.Excused(), n.knownBy(c.Request))
			n.report(c, &pb.Acknowledged{Latest: answer.Latest, Own: own, RegisterWhole: !n.Access.View().Table.MayLackJoins(), Unknown: n.unregistered(call.Names)})
		}
	}})
}

// report answers an Acknowledge. If an admin has made it for other names, the admin log is told first.
func (n *Names) report(c *call.Call, answer *pb.Acknowledged) {
	call := c.Request.GetAcknowledge()
	epoch := min(call.Epoch, answer.Latest)
	if len(call.Names) == 0 || epoch == 0 {
		c.Answer(&pb.Reply{Acknowledged: answer})
		return
	}
	act := pb.NewAct("acknowledged_for", strings.Join(call.Names, ","), "epoch", epoch)
	record, _ := (&pb.AccessChange{ReportedActs: []*pb.Act{act}}).MarshalVT() // The message has no field that can fail to encode.
	n.ask(control.Request(&pb.ControlCall{Author: strings.Clone(c.Caller.Name()), Record: record}), func(reply *pb.Reply) {
		if reply.Status == pb.Reply_OK {
			c.Answer(&pb.Reply{Acknowledged: answer})
		} else {
			c.Answer(retryLater(pb.Reply_UNAVAILABLE, "the admin log has yet to list the acknowledgement: "+reply.Detail))
		}
	})
}

func (n *Names) unregistered(names []string) (unknown []string) {
	register := n.Access.View()
	for _, name := range names {
		if name != pki.FirstAdminName && !register.Lookup(name).Issued() {
			unknown = append(unknown, name)
		}
	}
	return unknown
}

func (n *Names) put(q question) {
	if n.waiting.Add(1) > maxWaiting {
		n.waiting.Add(-1)
		q.done(retryLater(pb.Reply_BUSY, "too many names are being checked for a loss"))
		return
	}
	n.questions.Put(q)
}

func retryLater(status pb.Reply_Status, detail string) *pb.Reply {
	return &pb.Reply{Status: status, Detail: detail, RetryAfterMs: uint32(call.RetryAfter.Milliseconds())}
}

// Run puts the questions to the control group, until the node stops.
func (n *Names) Run() {
	for n.questions.Wait(n.Ctx, host.Forever) && n.Ctx.Err() == nil {
		all := n.questions.Take()
		left, failure := all, ""
		for len(left) > 0 && failure == "" {
			left, failure = n.askSome(left)
		}
		for _, q := range left { // Each further call would take as long to fail.
			q.done(retryLater(pb.Reply_UNAVAILABLE, "only the control group knows who has been told of an accepted loss: "+failure))
		}
		n.waiting.Add(-int64(len(all)))
	}
}

// askSome answers as many questions as go in one call, and returns the rest. If the call fails it answers none, and says why.
func (n *Names) askSome(questions []question) (rest []question, failure string) {
	call, count := new(pb.Acknowledgements), 0
	for size := 0; count < len(questions) && size < maxCall; count++ {
		for _, name := range questions[count].names {
			call.Names, call.Epochs, size = append(call.Names, name), append(call.Epochs, questions[count].epoch), size+len(name)+8
		}
	}
	replies := host.NewMailbox[*pb.Reply](n.Runtime)
	// A call that is given up may still hold the request, so it must not point into the callers' frames.
	for i, name := range call.Names {
		call.Names[i] = strings.Clone(name)
	}
	n.ask(&pb.Request{Shard: control.Group, Call: &pb.Request_Acknowledgements{Acknowledgements: call}}, func(reply *pb.Reply) { replies.Put(reply) })
	if !replies.Wait(n.Ctx, host.Forever) {
		return questions, "the node is stopping"
	}
	reply := replies.Take()[0]
	answer := reply.Acknowledged
	if answer == nil || len(answer.Epochs) != len(call.Names) {
		return questions, reply.Status.String() + ": " + reply.Detail
	}
	for i, name := range call.Names {
		n.remember(name, answer.Epochs[i])
	}
	for _, q := range questions[:count] {
		q.done(&pb.Reply{Acknowledged: answer})
	}
	return questions[count:], ""
}
