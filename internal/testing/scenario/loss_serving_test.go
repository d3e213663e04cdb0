package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// The admin's node is cut off from the other two, which go on serving their clients.
func TestTheLossOfAShardThatServesElsewhereIsRefused(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	c.a.part(c.b, c.c)
	c.awaitLeader(c.b, c.c)
	err := d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		throughA := admin.Config
		throughA.Addresses = []string{"a"}
		_, err := rescue.New(throughA).Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))
		return err
	})
	if !strings.HasPrefix(fmt.Sprint(err), "shard 1 serves") {
		t.Errorf("got %v, want a refusal", err)
	}
}
