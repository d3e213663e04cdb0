package admin

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARevocationByTheFirstReleaseIsInDoubtUntilTheNameIsRevokedOrEnrolledAgain(t *testing.T) {
	old := register.Entry{Identity: pki.Identity{Name: "a"}, Revoked: 100, Unsure: true}
	enrolled := func(number uint64) register.Entry {
		return register.Entry{Identity: pki.Identity{Name: "a", Role: pki.Client, Enrolled: number}}
	}
	for name, test := range map[string]struct {
		later          register.Entry
		revoked, maybe bool
	}{
		"nothing":             {later: register.Named("a"), maybe: true},
		"a connection":        {later: register.Entry{Identity: old.Identity, Connected: true}, maybe: true},
		"a revocation":        {later: old.Revoking(50), revoked: true},
		"an enrolment":        {later: enrolled(100)},
		"an earlier identity": {later: enrolled(0), revoked: true},
	} {
		t.Run(name, func(t *testing.T) {
			table := register.NewTable()
			table.Add(old)
			table.Add(test.later)
			h := holderOf(table.Lookup("a"))
			must.Equal(t, [3]bool{h.Revoked, h.MaybeRevoked, h.RevokedAt.IsZero()}, [3]bool{test.revoked, test.maybe, false})
		})
	}
}
