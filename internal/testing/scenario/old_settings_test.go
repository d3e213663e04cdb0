package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The admin asks a node that was down while the settings changed, and has just started.
func TestNodeWithAnOldMapShowsNoOldSettings(t *testing.T) {
	const history, growth = 400 * 24 * time.Hour, 1 << 30
	for name, isNew := range map[string]func(context.Context, *admin.Client) (bool, error){
		"retention": func(ctx context.Context, a *admin.Client) (bool, error) {
			s, err := a.Retention(ctx)
			return err == nil && s.History == history, err
		},
		"quota": func(ctx context.Context, a *admin.Client) (bool, error) {
			s, err := a.Quotas(ctx)
			return err == nil && len(s.Clients) == 1 && s.Clients[0].Growth == growth, err
		},
	} {
		for _, control := range []string{"up", "down"} {
			t.Run(name+", control group "+control, func(t *testing.T) {
				c := newCluster(t, withGateway)
				c.fill(1, 1)
				officer, others, late := c.officer(), c.nodes[:4], c.nodes[4]
				get(officer, officer.Admin().FinishUpgrade)
				late.kill()
				get(officer, func(ctx context.Context) (*admin.RetentionStatus, error) {
					return officer.Admin().SetRetention(ctx, func(r *admin.Retention) { r.History = history })
				})
				get(officer, func(ctx context.Context) (*admin.QuotaStatus, error) {
					return officer.Admin().SetQuota(ctx, "app", func(q *admin.Quota) { q.Growth = growth })
				})
				if c.keepMapsFrom(late); control == "down" {
					each(others, (*server).kill)
				}
				late.start()

				k := c.newClientOf([]string{late.Name}, adminID, c.NewDisk("state"))
				ask := func(ctx context.Context) (bool, error) { return isNew(ctx, k.Admin()) }
				if control == "down" {
					if _, err := begin(k, ask).wait(); err == nil {
						t.Fatal("the node's own settings were taken for the cluster's")
					}
					each(others, (*server).start)
				}
				must.Equal(t, get(k, ask), true)
			})
		}
	}
}
