package shard

import (
	"errors"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
)

// errReadsFirst means that a call is to be admitted only once its ID's record has been looked for.
var errReadsFirst = errors.New("the call's reads must be made before it is admitted")

// searcherGoroutines is about as many reads at once as keep a disk busy. A search takes a few small ones, and must not wait behind a page of history.
const searcherGoroutines = 32

// searchers are started by the first search.
type searchers struct {
	fairWorkers
	started sync.Once
}

// submitAfterReading takes a call over. Its answer still comes from applying it, so a read that is wasted or fails changes nothing.
func (g *Shard) submitAfterReading(c *call.Call, r *replica.Replica) {
	s := g.set
	s.searchers.started.Do(func() { s.searchers.start(s, searcherGoroutines) })
	s.searchers.add(s, c, func() {
		prefetch := g.ledger.Load().NewPrefetch()
		prefetch.Add(c.Request)
		r.ReadEarly(prefetch.Reads)
		b := Batch{mayRead: true}
		g.submit(c, &b)
		b.Flush()
	})
}
