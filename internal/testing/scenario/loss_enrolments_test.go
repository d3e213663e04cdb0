package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestALossIsAcceptedWhileAScriptEnrollsAppliances(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	c.fill(1, 3)
	d := c.newDesk()
	d.backUp(false)
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.RunFor(patience)
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		script := link.New(p, p, []string{"a"}, proof.NewVerifier(c.issuer.CA))
		enrolling, stop := context.WithCancel(ctx)
		defer stop()
		p.Go(func() {
			defer script.Close()
			for n := 0; host.Sleep(enrolling, p, 200*time.Millisecond); n++ {
				_, _ = manage.Record(enrolling, script, slices.Values([]register.Entry{{Identity: pki.Identity{Role: pki.Client, Name: fmt.Sprint("site-", n)}}}))
			}
		})
		plan, err := admin.Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))
		if err != nil {
			return err
		}
		host.Sleep(ctx, p, time.Second)
		shard, err := admin.Accept(ctx, plan)
		if err == nil && shard.Loss.DeletedAt < 5 {
			t.Errorf("the old replicas are said to be deleted at version %d of the map, before the enrolments", shard.Loss.DeletedAt)
		}
		return err
	}))
	c.holds(3)
}
