package node

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// call is a request on its way through this node. One task at a time holds it, and the last answers it, once.
type call struct {
	request *pb.Request
	from    caller
	group   *group
	// deadline is when the router stops looking for a leader. It is 0 for a call that another node
	// has forwarded: that node does the looking.
	deadline time.Duration
	listing  bool // it counts against the listings of its caller's name

	logged *pb.Request // its form in the log, once admitted; nil for a read
	size   int         // of logged
	reply  *pb.Reply   // while it waits to be signed
}

// arrival makes a call of a frame. Waiting for one takes no memory.
type arrival struct{ *call }

func (a *arrival) UnmarshalVTUnsafe(frame []byte) (err error) {
	const shortestCommit = 200
	if len(frame) < shortestCommit {
		a.call = &call{request: new(pb.Request)}
		return a.request.UnmarshalVTUnsafe(frame)
	}
	both := new(struct {
		call
		decoder pb.RequestDecoder
	})
	a.call = &both.call
	a.request, err = both.decoder.Decode(frame)
	return err
}

// caller takes the answers to calls. It never waits.
type caller interface {
	answer(*call, *pb.Reply)
	// backlog is the number of bytes that it has yet to read.
	backlog() int
}

// callback is a caller inside this node.
type callback func(*pb.Reply)

func (f callback) answer(_ *call, reply *pb.Reply) { f(reply) }
func (callback) backlog() int                      { return 0 }

func (c *call) answer(reply *pb.Reply) { c.from.answer(c, reply) }

// fail answers with a status, which is never a verdict.
func (c *call) fail(status pb.Reply_Status, format string, args ...any) {
	c.answer(&pb.Reply{Status: status, Detail: fmt.Sprintf(format, args...)})
}

// statusOnly copies a reply without anything that it brings.
func statusOnly(reply *pb.Reply) *pb.Reply {
	return &pb.Reply{Status: reply.Status, Detail: reply.Detail, RetryAfterMs: reply.RetryAfterMs}
}

const retryAfterMillis = 50

// wait says that the shard can't serve now, through any node.
func (c *call) wait(format string, args ...any) {
	c.answer(&pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: fmt.Sprintf(format, args...), RetryAfterMs: retryAfterMillis})
}

// busy tells the caller when to return.
func (c *call) busy(detail string) {
	c.answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: detail, RetryAfterMs: retryAfterMillis})
}

// Logged implements replica.Call.
func (c *call) Logged() (*pb.Request, int) { return c.logged, c.size }

// Drop implements replica.Call.
func (c *call) Drop() { c.group.node.park(c) }

// weight is about the memory that the call holds.
func (c *call) weight() int { return 512 + len(c.request.GetCommit().GetCiphertext()) }

// fits reports whether a queue with a limit has room for the call. Large commits are shed first,
// so that they can't hold up the rest, then the other commits, and last the calls that end doubt.
func (c *call) fits(queued, limit int) bool {
	const large = 64 << 10
	switch {
	case c.request.GetCommit() == nil:
		return queued < 2*limit
	case c.weight() > large:
		return queued < limit/2
	}
	return queued < limit
}
