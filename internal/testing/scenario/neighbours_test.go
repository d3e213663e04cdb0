package scenario

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOfTwoRacingTokensOnlyOneWithANeighboursPrefixIsRefused(t *testing.T) {
	for other, want := range map[string]int{"fleet/a": 1, "other/a": 0} {
		c := newCluster(t)
		var calls []*pending[string]
		for _, prefix := range []string{"fleet/{name}/", other} {
			k := c.officer()
			calls = append(calls, begin(k, func(ctx context.Context) (string, error) {
				secret, _, err := k.Admin().CreateToken(ctx, admin.TokenTerms{Write: []string{prefix}})
				return secret, err
			}))
		}
		refused := 0
		for _, call := range calls {
			if _, err := call.wait(); errors.Is(err, ledgerlock.ErrInvalid) {
				refused++
			} else {
				must.Do(err)
			}
		}
		k := c.officer()
		must.Equal(t, refused, want)
		must.Equal(t, len(get(k, k.Admin().Tokens)), 2-want)
	}
}

func TestTwoRacingEnrolmentsMakeNoPairOfPrefixes(t *testing.T) {
	c := newCluster(t)
	enroll := func(name, prefix string) *exchange {
		terms := register.Template(pki.Identity{Write: []string{prefix}})
		terms.Names = []string{name}
		record := &pb.AccessCall_Record{Record: &pb.AccessChange{Enrolments: []*pb.Enrolment{terms}}}
		return c.send(adminID, c.b, accessRequest(&pb.AccessCall{Call: record, KeepApart: true}))
	}
	for range 2 { // A repeat changes nothing.
		gateway, a17 := enroll("gateway", "fleet/a"), enroll("a17", "fleet/a17/")
		must.Equal(t, gateway.wait().Status == pb.Reply_OK, a17.wait().Status != pb.Reply_OK)
	}
}
