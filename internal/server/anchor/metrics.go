package anchor

import (
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/meter"
)

// Metrics are what an anchor measures. Any goroutine may read them.
type Metrics struct {
	// Syncs times the writes of its records, each with its fsync.
	Syncs meter.Histogram
	// Serving is set while the anchor has its records, and answers nodes.
	Serving atomic.Bool
}

// timedSave is disk.save, counted.
func (s *server) timedSave() error {
	started := s.Runtime.Elapsed()
	err := s.disk.save()
	s.Metrics.Syncs.Observe(s.Runtime.Elapsed() - started)
	return err
}
