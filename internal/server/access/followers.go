package access

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A follower's calls last long: they wait for new records, or for their turn at a page. Meanwhile they take room in the router
// and on the link to the leader, which commits need too. So a node accepts only so many of each kind, and a name gets a share of those.
const (
	maxFollowerCalls, maxFollowerCallsOfName = 2048, 512
	// pollEvery is when a caller that finds no room should return.
	pollEvery = time.Second
)

// followerCalls counts those that are under way.
type followerCalls struct{ waits, pages atomic.Int64 }

func (f *followerCalls) add(call *frontend.Call, change int64) int64 {
	if call.Request.Waits() > 0 {
		return f.waits.Add(change)
	}
	return f.pages.Add(change)
}

// countFollower reports whether both the node and the caller's name are within their limits after the change.
func (c *Client) countFollower(call *frontend.Call, change int64) bool {
	ofNode, ofName := c.all.followers.add(call, change), c.quota.followers.add(call, change)
	return ofNode <= maxFollowerCalls && ofName <= maxFollowerCallsOfName
}

// admitFollower counts a follower's call until it is answered, or else answers it.
func (c *Client) admitFollower(call *frontend.Call) bool {
	request := call.Request
	if request.GetReadControl() != nil {
		return c.all.requireLevel(call, 2)
	}
	if request.GetReadRecords().GetSummary() == pb.ReadRecords_NONE || c.Who.Role == pki.Node {
		return true
	}
	if !c.all.requireLevel(call, 2) {
		return false
	}
	if call.Following = true; c.countFollower(call, 1) {
		return true
	}
	reply := &pb.Reply{RetryAfterMs: uint32(pollEvery.Milliseconds())}
	if request.Waits() == 0 {
		reply.Status, reply.Detail = pb.Reply_BUSY, "too many followers are waiting for a page"
	}
	call.Answer(reply)
	return false
}
