package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestALongHistoryIsReadWholeThoughItsLeaderFailsMeanwhile(t *testing.T) {
	const versions = 1500
	c := newCluster(t)
	c.sizes = replica.Sizes{Segment: 1 << 20, Checkpoint: 8 << 20, Keep: 1 << 20}
	each(c.nodes, (*server).restart)
	k := c.newClient()
	for version := range versions {
		c.ends(k.put(fmt.Sprint(version+1)), fmt.Sprint("v", version+1))
	}
	c.RunFor(time.Minute)
	var reached ledgerlock.Version
	follows := func(ctx context.Context, v ledgerlock.Verdict) {
		reached++
		must.Equal(t, v.Receipt.Version, reached)
		host.Sleep(ctx, k.process, 0)
	}
	for _, read := range []func(context.Context) error{
		func(ctx context.Context) error {
			for v, err := range k.HistoryWithAuthors(ctx, object, 1) {
				must.Do(err)
				must.Equal(t, v.Author, applianceID.Name)
				follows(ctx, v)
			}
			return nil
		},
		func(ctx context.Context) error {
			for v, err := range k.Watch(ctx, object, ledgerlock.Head{}) {
				must.Do(err)
				follows(ctx, v.Verdict)
				if must.Equal(t, string(v.Contents), fmt.Sprint(reached)); reached == versions {
					break
				}
			}
			return nil
		},
		func(ctx context.Context) error {
			counts, err := k.Audit(ctx, ledgerlock.Audit{Objects: []string{object}, EachVersion: func(ledgerlock.Verdict) { reached++ }})
			must.Equal(t, counts, ledgerlock.AuditCounts{Objects: 1, Versions: versions, Opened: versions})
			return err
		},
	} {
		reached = 0
		c.awaitLeader(c.a)
		reading := begin(k, func(ctx context.Context) (bool, error) { return true, read(ctx) })
		c.RunUntil(patience, func() bool { return reached > 300 })
		c.a.restart()
		must.Get(reading.wait())
		must.Equal(t, reached, versions)
	}
}
