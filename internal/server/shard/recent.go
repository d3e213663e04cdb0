package shard

import (
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Each half of the cache holds up to maxRecent bytes, of heads that have up to maxRecentHead each.
const maxRecent, maxRecentHead = 48 << 20, 16 << 10

// recentHeads keeps the heads that were read last, with their contents, so that the usual Get needs no disk.
// A version never changes, and an entry answers only a read that has just seen its very head.
type recentHeads struct {
	mu         sync.Mutex
	young, old map[recentKey]*recentHead
	size       int // This is the size of young.
}

// recentKey keeps apart the two forms of compressed contents, and their differences from each base.
type recentKey struct {
	object          string
	takesCompressed bool
	base            proof.Head
}

func recentKeyOf(request *pb.Request) recentKey {
	read := request.GetRead()
	return recentKey{request.Object, read.TakesCompressed, proof.HeadOf(read.Base)}
}

type recentHead struct {
	head     proof.Head
	receipt  []byte
	contents []*pb.Sealed
	size     int
}

// asksForHead reports whether the answer to a request is the head's receipt and contents, and no more.
func asksForHead(read *pb.Read) bool {
	return read.From == 0 && read.Contents && !read.Rotations && !read.Authors
}

// complete adds the head to a read's reply, if the read asks for no more, and it has that.
func (c *recentHeads) complete(r *call.Call) bool {
	if !asksForHead(r.Request.GetRead()) {
		return false
	}
	key := recentKeyOf(r.Request)
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.young[key]
	if h == nil {
		if h = c.old[key]; h != nil {
			c.keep(key, h)
		}
	}
	if h == nil || h.head != r.Result.Object.Head {
		return false
	}
	r.Reply.Proofs, r.Reply.Contents = append(r.Reply.Proofs, &pb.Proof{Statement: h.receipt}), h.contents
	return true
}

// note takes the head from a reply that has been completed from the store.
func (c *recentHeads) note(r *call.Call) {
	const overhead = 1 << 10
	if len(r.Reply.Proofs) != 2 || len(r.Reply.Contents) != 1 || r.Reply.Contents[0].SizeVT() > maxRecentHead {
		return
	}
	if r.Request.GetRead().Base != nil && r.Reply.Contents[0].Difference == nil {
		return // A caller could fill the cache by making up bases.
	}
	sealed := r.Reply.Contents[0].CloneVT() // Otherwise it would keep its whole entry in memory.
	h := &recentHead{r.Result.Object.Head, r.Reply.Proofs[1].Statement, []*pb.Sealed{sealed}, sealed.SizeVT() + overhead}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keep(recentKeyOf(r.Request), h)
}

func (c *recentHeads) keep(key recentKey, h *recentHead) {
	if replaced := c.young[key]; replaced != nil {
		c.size -= replaced.size
	}
	if c.size += h.size; c.young == nil || c.size > maxRecent {
		c.young, c.old, c.size = map[recentKey]*recentHead{}, c.young, h.size
	}
	key.object = strings.Clone(key.object)
	c.young[key] = h
}
