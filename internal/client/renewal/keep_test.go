package renewal

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARenewalWithMoreRightsIsRecalledThoughItExpiresEarlier(t *testing.T) {
	now, dir := time.Now(), host.DirAt(t.TempDir())
	state, issuer := func(bool) (host.Dir, error) { return dir, nil }, must.Get(pki.NewIssuer(now))
	id := pki.Identity{Role: pki.Client, Name: "a1", Write: []string{"a1/"}, Expires: now.Add(2 * time.Hour)}
	stored := must.Get(issuer.Issue(id, now))
	id.Write, id.Expires = []string{"a1/", "more/"}, now.Add(time.Hour)
	load := func() *profile.Renewal { return (&profile.Profile{Credentials: stored}).Renewal() }
	must.Do(keep(load(), state, stored, must.Get(issuer.Certify(id, stored.Key.Public(), now))))

	next := load()
	Recall(next, state)
	must.Equal(t, next.Credentials.Current().Identity.CanWrite("more/"), true)
}
