package anchor

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/meter"
)

// Metrics are what an anchor measures. Any goroutine may read them.
type Metrics struct {
	// Syncs times the writes of its records, each with its fsync.
	Syncs meter.Histogram
	// Serving is set while the anchor is warm and answers nodes.
	Serving atomic.Bool
	// Started is set once the anchor has read its disk.
	Started atomic.Bool
	// Life is a pb.AnchorLifeState, which is LIFE_NONE until the anchor knows its set.
	Life atomic.Int32
	// Rank names the life.
	Rank atomic.Uint64
	// Outranked counts the lives that have ended because another copy of the anchor took their place.
	Outranked atomic.Uint64
	// PeersDown is the number of its peers that did not answer its latest greeting.
	PeersDown atomic.Int32
	// Remembers is set if its life will outlast the process.
	Remembers         atomic.Bool
	Retired, DiskFull atomic.Bool
}

func (m *Metrics) publish(s *server) {
	down := 0
	for _, p := range s.peers {
		if p != nil && p.problem != "" {
			down++
		}
	}
	m.PeersDown.Store(int32(down))
	m.Started.Store(true)
	m.Life.Store(int32(s.mode.state))
	m.Rank.Store(uint64(s.mode.rank))
	m.Retired.Store(s.mode.retired)
	m.Remembers.Store(s.memory.works())
	m.Serving.Store(s.mode.serves())
}
