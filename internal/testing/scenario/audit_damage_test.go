package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAuditNamesAVersionThatNoReplicaCanRead(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	var found []ledgerlock.Version
	audit := func() (ledgerlock.AuditCounts, error) {
		k := c.newClient()
		defer k.process.Kill()
		plan := ledgerlock.Audit{Objects: []string{object}, Patience: 5 * time.Second, Each: func(f ledgerlock.Finding) { found = append(found, f.Version) }}
		return begin(k, func(ctx context.Context) (ledgerlock.AuditCounts, error) { return k.Audit(ctx, plan) }).wait()
	}
	n, err := audit()
	must.Equal(t, err, nil)
	must.Equal(t, fmt.Sprint(found, n.Versions-n.Opened, n.Versions >= 12), "[4] 1 true")

	c.c.kill() // It might have the contents, so the audit can't finish.
	c.RunFor(time.Second)
	_, err = audit()
	must.Fail(t, err, "the contents of version 4 of")
}
