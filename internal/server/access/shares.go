package access

import (
	"math"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Some calls last long. A listing reads the disk, and a follower waits for new records, or for its turn at a page. Meanwhile they
// take room in the router and on the link to the leader, which commits need too. So a node accepts only so many of each sort,
// and a name gets a share of those, however it reaches the node.

// MaxLists bounds the pages that one node makes at once, or that wait for an entry.
const MaxLists = 32

// share is a sort of call that is counted.
type share uint8

const (
	uncounted share = iota
	listings
	followersWaits
	followersPages
)

// shareLimits has the limits of each sort, and when a caller that finds no room should return.
var shareLimits = [...]struct {
	ofNode, ofName int
	retryAfter     time.Duration
}{
	// A listing paces its calls so that about three are at the node at a time. The leader keeps to MaxLists.
	listings:       {math.MaxInt, MaxLists / 8, 50 * time.Millisecond},
	followersWaits: {2048, 512, time.Second},
	followersPages: {2048, 512, time.Second},
}

func shareOf(sender pki.Role, request *pb.Request) share {
	switch {
	case sender == pki.Node:
		return uncounted
	case request.GetList() != nil && sender != pki.Admin:
		return listings
	case request.GetReadRecords().GetSummary() == pb.ReadRecords_NONE:
		return uncounted
	case request.Waits() > 0:
		return followersWaits
	}
	return followersPages
}

// refusal answers a call that finds no room. A wait just ends early.
func (s share) refusal() *pb.Reply {
	reply := &pb.Reply{RetryAfterMs: uint32(shareLimits[s].retryAfter.Milliseconds())}
	switch s {
	case listings:
		reply.Status, reply.Detail = pb.Reply_BUSY, "too many listings of this name are under way"
	case followersPages:
		reply.Status, reply.Detail = pb.Reply_BUSY, "too many followers are waiting for a page"
	}
	return reply
}

// shares counts the calls that are under way. The zero value is ready.
type shares struct {
	mu     sync.Mutex
	ofNode [len(shareLimits)]int
	ofName map[shareKey]int // Invariant: no count here is 0.
}

type shareKey struct {
	role  pki.Role
	name  string
	share share
}

// take counts a call, unless the node or the name has no room for it.
func (all *shares) take(who *pki.Identity, s share) bool {
	if s == uncounted {
		return true
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	key, limits := shareKey{who.Role, who.Name, s}, shareLimits[s]
	if all.ofNode[s] >= limits.ofNode || all.ofName[key] >= limits.ofName {
		return false
	}
	if all.ofName == nil {
		all.ofName = map[shareKey]int{}
	}
	all.ofNode[s]++
	all.ofName[key]++
	return true
}

// give undoes a take.
func (all *shares) give(who *pki.Identity, s share) {
	if s == uncounted {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	key := shareKey{who.Role, who.Name, s}
	all.ofNode[s]--
	all.ofName[key]--
	switch left := all.ofName[key]; {
	case left < 0:
		panic("a call was finished twice")
	case left == 0:
		delete(all.ofName, key)
	}
}
