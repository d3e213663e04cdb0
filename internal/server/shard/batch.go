package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/route"
)

// Batch gathers the calls that one goroutine admits, so that each replica gets them together, and is woken once.
// The zero value is ready.
type Batch struct {
	scratch  ledger.Scratch
	shards   []shardBatch // Those past the length are kept for reuse.
	weight   int
	latestID int64 // This saves reading the clock for each call. It is 0 after a flush.
	mayRead  bool  // Its goroutine is one of the disk's readers.
}

type shardBatch struct {
	*Shard
	calls []replica.Call
}

// maxBatch is about as much as fills an entry, so more would only keep the replicas waiting.
const maxBatch = 512 << 10

// NewBatch implements route.Replicas.
func (*Set) NewBatch() route.Batch { return new(Batch) }

// Submit admits a call for a group that this node leads.
func (b *Batch) Submit(g *route.Group, c *call.Call) { Of(g).submitInTurn(c, b) }

func (b *Batch) add(g *Shard, c *call.Call) {
	i := 0
	for i < len(b.shards) && b.shards[i].Shard != g {
		i++
	}
	if i == cap(b.shards) {
		b.shards = append(b.shards, shardBatch{})
	}
	b.shards = b.shards[:max(len(b.shards), i+1)]
	b.shards[i].Shard, b.shards[i].calls = g, append(b.shards[i].calls, c)
	if b.weight += c.Weight(); b.weight >= maxBatch {
		b.Flush()
	}
}

// Flush hands the calls to their replicas.
func (b *Batch) Flush() {
	for i, s := range b.shards {
		if r := s.replica.Load(); r == nil || !r.Submit(s.calls...) {
			for _, c := range s.calls {
				s.set.parkAdmitted(c)
			}
		}
		clear(s.calls)
		b.shards[i].calls = s.calls[:0]
	}
	b.shards, b.weight, b.latestID = b.shards[:0], 0, 0
}
