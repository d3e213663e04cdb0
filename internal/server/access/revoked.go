package access

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A node checks each request of a client against the revocations in its map, and notes the map's version on it.
// That map may be old: the node may have been down, cut off or restored. So each shard has in its log the version
// of the last revocation, and its leader turns back any request that was checked against less. Neither answer is a verdict.

// OldRevocations is the detail of that answer. Every release has these words, and the node that gets them asks for a newer map.
const OldRevocations = "this node has not heard of the latest revocation"

// Revoked reports whether a map has revoked the client's certificate.
func (c *Client) Revoked(m *pb.ClusterMap) bool {
	who := &c.Who
	return who.Revocable() && (m.Revoked(who.Name) > who.Enrolled || register.Superseded(m, who))
}

// checkRevocation notes on a client's request which revocations it has passed. It returns false if it has refused the request.
func (c *Client) checkRevocation(call *frontend.Call) bool {
	if !c.Who.Revocable() {
		return true
	}
	m := c.all.Map()
	if c.checked != m.Version+1 {
		if c.Revoked(m) {
			call.Answer(c.Denial())
			return false
		}
		c.checked = m.Version + 1
	}
	call.Request.Checked = c.checked
	return true
}

// Denial is the answer for a client that has been revoked.
func (c *Client) Denial() *pb.Reply {
	if c.all.Map().Revoked(c.Who.Name) <= c.Who.Enrolled {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been enrolled again with other rights, which ends this profile", c.Who)}
	}
	return &pb.Reply{Status: pb.Reply_DENIED, Detail: fmt.Sprintf("%s has been revoked", c.Who)}
}

// CloseRevoked closes the connections of revoked clients, which may be watching or idle, whenever it is told
// that the map has changed. One that connects again is denied every request, and closed within a minute.
func (s *Clients) CloseRevoked(changed host.Signal) {
	for ; s.Ctx.Err() == nil; changed.Wait(s.Ctx, time.Minute) {
		m := s.Map()
		if !slices.ContainsFunc(m.Values, register.Owns) {
			continue
		}
		s.CloseIf(func(c *Client) bool { return c.Revoked(m) })
	}
}
