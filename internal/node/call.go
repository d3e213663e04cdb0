package node

import (
	"github.com/ledgerlock/ledgerlock/internal/frontend"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/replica"
)

type call = frontend.Call

var retryAfterMillis = uint32(frontend.RetryAfter.Milliseconds())

// clientOf returns the connection that a call came on, or nil for a call of the node's own.
func clientOf(c *call) *client {
	if c.Conn == nil {
		return nil
	}
	return c.Conn.Owner.(*client)
}

// groupOf returns the group that a call is routed to.
func (n *node) groupOf(c *call) *group { return n.group(c.Shard) }

// statusOnly copies a reply without anything that it brings.
func statusOnly(reply *pb.Reply) *pb.Reply {
	return &pb.Reply{Status: reply.Status, Detail: reply.Detail, RetryAfterMs: reply.RetryAfterMs}
}

// batch gathers the calls that one task admits, so that each replica gets them together, and is woken once.
// The zero value is ready.
type batch struct {
	scratch ledger.Scratch
	shards  []shardBatch // Those past the length are kept for reuse.
	weight  int
}

type shardBatch struct {
	*group
	calls []replica.Call
}

// maxBatch is about as much as fills an entry, so more would only keep the replicas waiting.
const maxBatch = 512 << 10

func (b *batch) add(g *group, c *call) {
	i := 0
	for i < len(b.shards) && b.shards[i].group != g {
		i++
	}
	if i == cap(b.shards) {
		b.shards = append(b.shards, shardBatch{})
	}
	b.shards = b.shards[:max(len(b.shards), i+1)]
	b.shards[i].group, b.shards[i].calls = g, append(b.shards[i].calls, c)
	if b.weight += c.Weight(); b.weight >= maxBatch {
		b.flush()
	}
}

// flush hands the calls to their replicas.
func (b *batch) flush() {
	for i, s := range b.shards {
		if r := s.replica.Load(); r == nil || !r.Submit(s.calls...) {
			for _, c := range s.calls {
				s.node.park(c.(*call))
			}
		}
		clear(s.calls)
		b.shards[i].calls = s.calls[:0]
	}
	b.shards, b.weight = b.shards[:0], 0
}
