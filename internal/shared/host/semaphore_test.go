package host_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASemaphoreKeepsItsWidthWhileWaitersGiveUp(t *testing.T) {
	s := host.NewSemaphore(host.Real, 3)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var inside, served atomic.Int64
	host.Each(host.Real, 20, 3000, func(int) {
		s.Enter(ended)()
		defer s.Enter(t.Context())()
		if inside.Add(1) <= 3 {
			served.Add(1)
		}
		host.Sleep(t.Context(), host.Real, 0)
		inside.Add(-1)
	})
	must.Equal(t, served.Load(), 3000)
}
