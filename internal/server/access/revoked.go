package access

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A node checks each request of a client against the revocations that it knows, and notes on it the version of the newest map
// that has no others. That may be old: the node may have been down, cut off or restored. So each shard has in its log the version
// of the last revocation, and its leader turns back any request that was checked against less. Neither answer is a verdict.

// OldRevocations is the detail of that answer. Every release has these words, and the node that gets them asks for a newer map.
const OldRevocations = "this node has not heard of the latest revocation"

// Isolated is the detail of the answer to a call that passes no shard, from a node that can't rule out that its caller has been revoked.
const Isolated = "the control group does not answer, and this node reaches no majority of any shard, so it can't rule out a revocation: it serves only admin.toml"

// Unconfirmed is the detail of a restored cluster's answer to all who can be revoked, while a revocation may have been lost.
const Unconfirmed = "the cluster has been restored, and serves only its first admin until that has run `ledgerlock clients --confirm`"

// Revoked reports whether the client's certificate has been revoked, as far as this node knows.
func (c *Client) Revoked() bool { return c.all.Access.View().Ends(&c.Who) }

// checkRevocation notes on a client's request which revocations it has passed. It returns false if it has refused the request.
func (c *Client) checkRevocation(call *frontend.Call) bool {
	if !c.Who.Revocable() {
		return true
	}
	v := c.all.Access.View()
	if passed := passOf(v); c.passed != passed {
		if v.Ends(&c.Who) {
			call.Answer(c.Denial())
			return false
		}
		c.passed = passed
	}
	if c.all.Map().Access.GetUnconfirmed() {
		call.Answer(&pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: Unconfirmed, RetryAfterMs: uint32(time.Second.Milliseconds())})
		return false
	}
	call.Request.Checked = v.Checked()
	return true
}

// pass names a view, without keeping its table in memory for as long as a connection is idle. The zero value names none.
type pass struct{ checked, number uint64 }

func passOf(v *accesslog.View) pass { return pass{v.Checked(), v.State.GetNumber()} }

// Denial is the answer for a client that has been revoked.
func (c *Client) Denial() *pb.Reply {
	if online := c.Who.Online; online != nil && !c.all.Access.View().Table.ListsIssuer(online.Issuer) {
		c.conn.Close() // The next handshake is refused, and the client then renews if it may.
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: fmt.Sprintf("the issuer of the certificate of %s has been retired", c.Who)}
	}
	if c.all.Access.View().Lookup(c.Who.Name).Revoked <= c.Who.Enrolled {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been enrolled again with other rights, which ends this profile", c.Who)}
	}
	return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been revoked", c.Who)}
}

// expired reports whether the certificate of a client, an admin or an operator has run out since it connected.
func (c *Client) expired(now time.Time) bool {
	return c.Who.Role != pki.Node && !c.Who.Expires.IsZero() && now.After(c.Who.Expires)
}

// checkExpiry ends a connection whose certificate has run out. That is no denial: the next handshake decides, and may bring a renewed one.
func (c *Client) checkExpiry(call *frontend.Call) bool {
	if !c.expired(c.all.Clock.Now()) {
		return true
	}
	call.Fail(pb.Reply_UNAVAILABLE, "the certificate of %s has expired", c.Who)
	c.conn.Close()
	return false
}

// CloseEnded closes the connections of revoked and expired certificates, which may be watching or idle, whenever the revocations
// may have changed, and each minute. A revoked client that connects again is denied every request, and soon closed.
func (s *Clients) CloseEnded() {
	for ; s.Ctx.Err() == nil; s.Access.Changed.Wait(s.Ctx, time.Minute) {
		began, v, now := s.Runtime.Elapsed(), s.Access.View(), s.Clock.Now()
		s.CloseIf(func(c *Client) bool { return c.expired(now) || v.Ends(&c.Who) })
		if took := s.Runtime.Elapsed() - began; took > time.Millisecond { // A long list of changes must not keep a core busy with this.
			s.Sleep(4 * took)
		}
	}
}
