package deploy

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAClientIsLeftBehindOnlyIfTheLogWouldHaveItsArrival(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	leftBehind := func(tracked bool, later *pb.AccessChange) bool {
		c, list := newClientCensus(issuer.CA.Key(), nil), register.ListClients(issuer, nil)[0]
		c.hasNotes, list.FormerClients.Tracked = true, tracked
		for _, change := range []*pb.AccessChange{{Connected: []string{"a1"}}, list, register.EndList(issuer), later} {
			c.add(change)
		}
		l := c.list(time.Now())
		must.Equal(t, len(l.leftBehind)+len(l.unlisted), 1)
		return len(l.leftBehind) == 1
	}
	must.Equal(t, leftBehind(true, new(pb.AccessChange)), true)
	must.Equal(t, leftBehind(false, new(pb.AccessChange)), false)
	must.Equal(t, leftBehind(true, &pb.AccessChange{Event: pb.AccessChange_UNPROVEN_RESTORE}), false)
}
