package scenario

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

func TestAccessIsChangedWhenAllAreSlow(t *testing.T) {
	eachAllSlow(t, func(t *testing.T, c *cluster, slowDown func(), write time.Duration) {
		each(c.servers(), func(s *server) { s.disk.Steady = true })
		k := c.officer()
		pool := link.New(k.process, k.process, []string{"a", "b", "c"}, proof.NewVerifier(c.issuer.CA))
		slowDown()
		succeeds := func(name string, call func(context.Context) error) {
			began, limit, done := c.Now(), patience+100*write, false
			k.process.Go(func() {
				ctx, cancel := k.process.WithTimeout(limit)
				defer cancel()
				if err := call(ctx); err != nil {
					t.Errorf("%s: %v", name, err)
				}
				done = true
			})
			if !c.RunUntil(2*limit, func() bool { return done }) {
				t.Fatal("a call outlived its context")
			}
			t.Logf("%s took %v", name, c.Now()-began)
		}
		succeeds("an enrolment", func(ctx context.Context) error {
			_, err := manage.Record(ctx, pool, slices.Values([]register.Entry{{Identity: pki.Identity{Role: pki.Client, Name: "site"}}}))
			return err
		})
		succeeds("a revocation", func(ctx context.Context) error { return k.Admin().Revoke(ctx, "site") })
	})
}
