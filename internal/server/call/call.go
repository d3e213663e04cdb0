// Package call is a request on its way through a node, whatever has carried it there.
//
// A call says where it comes from, and package access says who makes it. Nothing infers either from what a call lacks,
// so one that a transport has left incomplete is refused. Package node has the table of the kinds of call.
package call

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Origin says where a call comes from. The zero value is none of the origins, and such a call is served nowhere.
type Origin uint8

const (
	// Client is the origin of a call that a client, an admin, an operator or an archiver has sent to this node.
	Client Origin = iota + 1
	// Forwarded is the origin of a call that another node has sent, for a client or for itself.
	Forwarded
	// Own is the origin of a call that this node has made.
	Own
)

// OriginOf returns the origin of the calls that the holder of a certificate sends.
func OriginOf(sender pki.Role) Origin {
	if sender == pki.Node {
		return Forwarded
	}
	return Client
}

// Call is held by one goroutine at a time, and the last answers it, once.
//
// A transport reuses its calls. So after the answer nothing may point to the call, its request or its reply.
type Call struct {
	Origin Origin
	// Caller is the zero value until package access has admitted the call.
	Caller  access.Caller
	Request *pb.Request
	Replier Replier

	// Size is that of the encoded request.
	Size int
	// Arrived is when the request was read.
	Arrived time.Duration
	// Queued is how long it had waited in this machine before that, as far as that is known.
	Queued time.Duration
	// Deadline is when the router stops looking for a leader. See SeeksLeader.
	Deadline time.Duration
	// Shard is the group that it is routed to.
	Shard uint32

	// Entry is its form in the log, with that form's checksum, once its shard has admitted it. It is empty for a read.
	Entry    []byte
	Checksum uint32
	// Result is what its shard has decided, and Reply is what the caller gets.
	Result ledger.Result
	Reply  *pb.Reply
	// Stage belongs to the Replier once the call has ended.
	Stage Stage

	// These are the storage of Reply.
	statement []byte
	reply     pb.Reply
	proof     pb.Proof
	proofs    [1]*pb.Proof
}

// Replier is the way back to a call's caller. Any goroutine that holds the call may use it, and no method waits.
type Replier interface {
	// Ended takes the news that the call has reached a Stage. It returns the mailbox that the call must then be put in,
	// or nil if it has delivered the reply already.
	Ended() *host.Mailbox[*Call]
	// NoteParked says that the call has found no leader. It reports whether too many others of its caller's have not either.
	NoteParked() (crowded bool)
	// Gone reports whether it is known that no reply can reach the caller any more.
	Gone() bool
	// Withdrawn reports whether the caller of a read has given up.
	Withdrawn() bool
	// Unwanted says why making a large reply would be a waste, or else returns "".
	Unwanted() string
	// OnWithdrawal has fn called if the caller gives up a read, or at once if it has. It replaces any earlier function, and must never wait.
	OnWithdrawal(fn func())
}

// Stage says what a call still needs.
type Stage uint8

// These are the stages. A call passes from UnderWay to one of the others when it ends.
const (
	UnderWay Stage = iota
	Decided        // It needs its Reply made from its Result.
	Unsigned       // It needs the statements of its Reply signed.
	Answered       // It needs only to be sent.
)

// NotAdmitted is the detail of the refusal of a call that is not Admitted.
const NotAdmitted = "the call has no origin, or no caller"

// Admitted reports whether the call has an origin, and a caller that fits it.
func (c *Call) Admitted() bool {
	switch sender := c.Caller.Sender(); c.Origin {
	case Client, Forwarded:
		return sender != nil && c.Origin == OriginOf(sender.Who.Role)
	case Own:
		return c.Caller.IsOwn()
	}
	return false
}

// SeeksLeader reports whether this node holds the call until it finds a leader. It does so for a client's call, and for
// most of its own. A node that has forwarded a call does the looking itself, so such a call gets no deadline.
func (c *Call) SeeksLeader() bool { return c.Deadline != 0 }

// Logged implements replica.Call.
func (c *Call) Logged() (request []byte, checksum uint32) { return c.Entry, c.Checksum }

// Answer ends the call with a reply that needs no signing. A nil reply sends nothing.
func (c *Call) Answer(reply *pb.Reply) {
	c.Reply = reply
	if home := c.end(Answered); home != nil {
		home.Put(c)
	}
}

// Attest ends the call with its Reply, whose statements are then signed. They must all be of committed entries.
func (c *Call) Attest() { c.end(Unsigned).Put(c) }

// EndDecided ends calls that have their Results. Neighbours that return to one mailbox wake its owner only once.
func EndDecided(calls []*Call) {
	var home *host.Mailbox[*Call]
	first := 0
	for i, c := range calls {
		next := c.end(Decided)
		if next != home && i > 0 {
			home.Put(calls[first:i]...)
			first = i
		}
		home = next
	}
	if home != nil {
		home.Put(calls[first:]...)
	}
}

func (c *Call) end(stage Stage) *host.Mailbox[*Call] {
	if c.Stage != UnderWay {
		panic("a call was answered twice")
	}
	c.Stage = stage
	return c.Replier.Ended()
}

// NewReply gives the call an empty Reply, which needs no allocation.
func (c *Call) NewReply() *pb.Reply {
	c.reply, c.Reply = pb.Reply{}, &c.reply
	return c.Reply
}

// AddStatement makes the statement of the call's Result the first of its Reply, still to be signed.
func (c *Call) AddStatement(cluster pki.ClusterID) {
	c.statement = c.Result.Statement.Append(c.statement[:0], cluster)
	c.proof = pb.Proof{Statement: c.statement}
	c.proofs[0], c.Reply.Proofs = &c.proof, c.proofs[:]
}

// StatementBuffer is the memory that AddStatement writes to.
func (c *Call) StatementBuffer() []byte { return c.statement }

// Reset forgets all but the call's buffers and its Replier, so that it can carry another request.
func (c *Call) Reset() {
	c.Origin, c.Caller, c.Request, c.Reply = 0, access.Caller{}, nil, nil
	c.Deadline, c.Shard, c.Entry, c.Stage = 0, 0, c.Entry[:0], UnderWay
	c.Result, c.reply.Contents, c.reply.Proofs = ledger.Result{}, nil, nil
}

// Fail answers with a status, which is never a verdict.
func (c *Call) Fail(status pb.Reply_Status, format string, args ...any) {
	c.Answer(&pb.Reply{Status: status, Detail: fmt.Sprintf(format, args...)})
}

// RetryAfter is when a caller that was turned away should return.
const RetryAfter = 50 * time.Millisecond

// Unavailable says that the shard can't serve now, through any node.
func (c *Call) Unavailable(format string, args ...any) {
	c.Answer(&pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: fmt.Sprintf(format, args...), RetryAfterMs: uint32(RetryAfter.Milliseconds())})
}

// Busy tells the caller when to return.
func (c *Call) Busy(detail string) { c.Answer(BusyReply(detail)) }

// BusyReply is the reply that Busy answers with.
func BusyReply(detail string) *pb.Reply {
	return &pb.Reply{Status: pb.Reply_BUSY, Detail: detail, RetryAfterMs: uint32(RetryAfter.Milliseconds())}
}

// StatusOnly copies a reply without anything that it brings.
func StatusOnly(reply *pb.Reply) *pb.Reply {
	return &pb.Reply{Status: reply.Status, Detail: reply.Detail, RetryAfterMs: reply.RetryAfterMs}
}

// Overhead is the weight of a call beside its request: its state, and a reply with one proof.
const Overhead = 2 << 10

// Weight is about the memory that the call holds, with what its contents unpack to.
func (c *Call) Weight() int { return Overhead + c.Size + c.Request.GetCommit().UnpackedSize() }

// Fits reports whether a queue with a limit has room for the call. Large commits are shed first,
// so that they can't hold up the rest, then the other commits, and last the calls that end doubt.
func (c *Call) Fits(queued, limit int) bool {
	const large = 64 << 10
	switch {
	case c.Request.GetCommit() == nil:
		return queued < 2*limit
	case c.Weight()-Overhead > large:
		return queued < limit/2
	}
	return queued < limit
}

// NewOwn returns a call that the node makes itself. Done may run in any goroutine, and must never wait.
// A reply that needs signing goes to the signer's mailbox, whose owner signs it and then calls Deliver.
func NewOwn(request *pb.Request, signer *host.Mailbox[*Call], done func(*pb.Reply)) *Call {
	o := &own{Call: Call{Origin: Own, Caller: access.Own(request), Request: request, Size: request.SizeVT()}, signer: signer, done: done}
	o.Replier = o
	return &o.Call
}

// Deliver hands a copy of the signed reply to the maker of a call from NewOwn. The original's proofs point into the signer's memory.
func (c *Call) Deliver() { c.Replier.(*own).done(c.Reply.CloneVT()) }

// own is the Replier of the node's own call, whose caller always waits.
type own struct {
	Call
	signer *host.Mailbox[*Call]
	done   func(*pb.Reply)
}

func (o *own) Ended() *host.Mailbox[*Call] {
	if o.Stage != Answered {
		return o.signer
	}
	o.done(o.Reply)
	return nil
}

func (*own) NoteParked() bool    { return false }
func (*own) Gone() bool          { return false }
func (*own) Withdrawn() bool     { return false }
func (*own) Unwanted() string    { return "" }
func (*own) OnWithdrawal(func()) {}
