package link

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestABacklogGrowsOnlyAfterALatePongThatACrowdShares(t *testing.T) {
	var b backlog
	b.ponged(time.Minute, false, 0)
	b.ponged(leastBacklog-1, true, 0)
	b.missed(0)
	must.Equal(t, b.delay(0), 0)

	b.ponged(time.Minute, true, 0)
	must.Equal(t, b.delay(0), maxDelay)
	b.missed(0)
	must.Equal(t, b.delay(0), 2*maxDelay)
	for range 10 {
		b.missed(0)
	}
	must.Equal(t, b.delay(backlogLasts-1), maxBacklog)
	must.Equal(t, b.delay(backlogLasts), 0)
}

func TestABacklogHalvesWithEachSignThatItHasEnded(t *testing.T) {
	b := backlog{estimate: maxBacklog}
	b.ponged(0, true, 0)
	must.Equal(t, b.delay(0), maxBacklog/2)
	b.served()
	must.Equal(t, b.delay(0), maxBacklog/4)
	for range 3 {
		b.served()
	}
	b.missed(0)
	must.Equal(t, b.delay(0), 0)
}
