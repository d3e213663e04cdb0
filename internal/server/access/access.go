// Package access decides who makes a call, and whether they may. It knows nothing of connections.
//
// A call must be permitted by its sender's certificate (rights.go, plans.go, operators.go), pass the revocations (revoked.go, tickets.go), and fit its
// name's share of the node (shares.go). Only then does it get a Caller. Only admins learn what has halted a shard (alarm.go).
// Names that the register lacks are recorded as they appear (connected.go).
//
// A node has one Guard, which any goroutine may use.
package access

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Guard is what a node keeps about all who call it.
type Guard struct {
	*nodeenv.Env
	shares       shares
	unregistered unregistered
}

// New returns a node's guard.
func New(env *nodeenv.Env) *Guard {
	g := &Guard{Env: env}
	g.unregistered.added, g.unregistered.names = env.Runtime.NewSignal(), map[string]bool{}
	return g
}

// Sender is the holder of a certificate, which has proved itself to a transport. One goroutine at a time may call its Admit.
type Sender struct {
	Who pki.Identity
	// HeldUp is set by the router whenever it parks one of this sender's calls.
	HeldUp atomic.Pointer[HoldUp]

	guard  *Guard
	passed Pass // This names the last view that had not revoked it.
	// session lets it call without a new handshake. It is closed when the certificate has to be judged again.
	session interface{ Close() }
	ticket  ticket // This stands in for the session of a sender of datagrams.
}

// HoldUp says when a call last waited for a leader, and for which shard's.
type HoldUp struct {
	Shard uint32
	At    time.Duration
}

// NewSender returns the sender of the calls in a session, whose certificate a handshake has verified.
func (g *Guard) NewSender(who pki.Identity, session interface{ Close() }) Sender {
	g.noteName(&who)
	return Sender{Who: who, guard: g, session: session}
}

// Caller is who makes one call, with what that was checked against. Only this package makes one. The zero value is nobody.
type Caller struct {
	sender  *Sender // This is nil for the node itself.
	own     bool
	admin   bool
	share   share // The call counts against this until Finish.
	name    string
	checked uint64
}

// Own returns the caller of a request that this node has made.
func Own(request *pb.Request) Caller {
	c := namedByNode(request)
	c.own = true
	return c
}

// namedByNode returns the caller that a node has written into a request. Nobody else's word counts.
func namedByNode(request *pb.Request) Caller {
	return Caller{name: request.Caller, admin: request.ForAdmin, checked: request.Checked}
}

// Sender returns who sent the call to this node, or nil if nobody did. For a forwarded call that is the other node.
func (c *Caller) Sender() *Sender { return c.sender }

// IsOwn reports whether the caller is this node.
func (c *Caller) IsOwn() bool { return c.own }

// Name is the name in the certificate of the client that the call is for. It is empty if a node calls for itself.
// It lasts only as long as the call.
func (c *Caller) Name() string { return c.name }

// IsAdmin reports whether the answer goes to an admin.
func (c *Caller) IsAdmin() bool { return c.admin }

// Checked is one above the version of the map whose revocations the caller has passed, or 0 if it can't be revoked.
func (c *Caller) Checked() uint64 { return c.checked }

// Stamp writes the caller into a request, which is how it reaches another node and the log.
func (c *Caller) Stamp(request *pb.Request) {
	request.Caller, request.ForAdmin, request.Checked = c.name, c.admin, c.checked
}

// Rule is what one kind of call must keep to.
type Rule struct {
	Right Right
	// Limit bounds the bytes of a request beside any contents.
	Limit int
}

// Admit returns the caller of a request whose encoding has a size, or else the reply that refuses it. It overwrites all
// that the sender may not say. A caller that it returns must be finished when its call has been answered.
func (s *Sender) Admit(request *pb.Request, size int, rule Rule) (Caller, *pb.Reply) {
	if request.SeenIsExpected { // The decoder has copied a head for it, with which the request could outgrow a frame when it is forwarded.
		return Caller{}, refusal(pb.Reply_INVALID, "seen_is_expected is only for the log")
	}
	if refused := rule.Right.permit(&s.Who, request); refused != nil {
		return Caller{}, refused
	}
	if refused := checkSize(request, s.sizeAsSent(request, size), rule.Limit); refused != nil {
		return Caller{}, refused
	}
	checked, refused := s.checkCertificate()
	if refused != nil {
		return Caller{}, refused
	}
	if refused := s.checkPlan(request); refused != nil {
		return Caller{}, refused
	}
	c := namedByNode(request)
	if s.Who.Role != pki.Node {
		c = Caller{name: s.Who.Name, admin: s.Who.Role == pki.Admin, checked: checked}
		s.distrust(request)
	}
	c.sender, c.share = s, shareOf(s.Who.Role, request)
	if !s.guard.shares.take(&s.Who, c.share) {
		return Caller{}, c.share.refusal()
	}
	request.AuthorSpan, request.AuthorUnrecorded, request.Growth = 0, false, nil // Only the log has these.
	c.Stamp(request)
	return c, nil
}

// distrust replaces the other fields of a client's request for which only a node's word counts.
func (s *Sender) distrust(request *pb.Request) {
	request.Relay, request.Unhurried = false, false
	if list := request.GetList(); list != nil {
		list.ByAdmin = request.IsBan() && s.Who.Role == pki.Admin
	}
	// An epoch counts only if it is one of this cluster's, and not of one that a restore has replaced.
	if loss := s.Who.NewAfter; loss.Epoch != 0 && loss.Restore == s.guard.Map().RestoreTag() {
		request.Told = max(request.Told, loss.Epoch)
	}
	if own := request.OwnAcknowledgement; own != nil && own.Restore == s.guard.Map().RestoreTag() {
		request.Told = max(request.Told, own.Epoch)
	}
	if s.Who.Role == pki.Operator { // It has committed nothing that a loss could take, and must see the fleet most of all after one.
		request.Told = math.MaxUint32
	}
}

// Finish gives back what a call held of its name's share, and returns the reply that its sender may see.
func (c *Caller) Finish(request *pb.Request, reply *pb.Reply) *pb.Reply {
	s := c.sender
	if s == nil {
		return reply
	}
	s.guard.shares.give(&s.Who, c.share)
	s.hideSecrets(reply)
	return s.hideRoot(request, reply)
}

func refusal(status pb.Reply_Status, format string, args ...any) *pb.Reply {
	return &pb.Reply{Status: status, Detail: fmt.Sprintf(format, args...)}
}
