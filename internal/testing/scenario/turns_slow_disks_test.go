package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// On the slower disks, one turn's waits for the log add up to more than pb.MaxTurn.
func TestFarWriterGetsItsTurnOnSlowDisks(t *testing.T) {
	attempts := ledgerlock.WithAttempts(4)
	put := func(ctx context.Context, k *client) error { return committed(k.Put(ctx, object, nil, attempts)) }
	update := func(ctx context.Context, k *client) error {
		return committed(k.Update(ctx, object, nil, func(ledgerlock.Value) ([]byte, error) { return nil, nil }, attempts))
	}
	for _, sync := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			const far = 40 * time.Millisecond
			c := newCluster(t)
			all := []*contender{c.contend("near-1", 0, byPut), c.contend("near-2", 0, byPut), c.contend("put", far, put), c.contend("update", far, update)}
			c.RunFor(time.Second)
			each(c.servers(), func(s *server) { s.disk.SyncTime = sync })
			c.RunFor(200 * sync)
			c.nobodyStarves(all, 50*sync)
			must.Equal(t, c.a.figures().LapsedTurns, 0)
		})
	}
}

// Writers come faster than the log can give them turns, so some must fail. The line must not spend all its time on those.
func TestBusyObjectOnSlowDisksKeepsCommitting(t *testing.T) {
	const writers, period, timeout, rounds = 60, 4 * time.Second, 3 * time.Second, 5
	for _, deadline := range []bool{true, false} {
		c := newCluster(t)
		commits := 0
		for i := range writers {
			k := c.newClientOn(pki.Identity{Role: pki.Client, Name: fmt.Sprint("writer-", i), Write: []string{object}}, c.NewDisk("state"))
			k.Delay = 10 * time.Millisecond
			k.process.Go(func() {
				for next := c.Now() + period*time.Duration(i)/writers; host.Sleep(k.process.Context(), k.process, max(next-c.Now(), 1)); next += period {
					if k.within(timeout, deadline, byUpdate) == nil {
						commits++
					}
				}
			})
		}
		c.RunFor(period)
		each(c.servers(), func(s *server) { s.disk.SyncTime = 30 * time.Millisecond })
		c.RunFor(rounds * period)
		commits = 0
		if c.RunFor(rounds * period); commits < rounds*writers/10 {
			t.Errorf("with deadlines %v, only %d of %d writes commit", deadline, commits, rounds*writers)
		}
	}
}
