package scenario

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestEachResumeIsListedOnceEvenIfItsNodeIsRestarted(t *testing.T) {
	c := newCluster(t)
	resume := func(token string) *pb.ResumePlan {
		return c.send(adminID, c.b, &pb.Request{Call: &pb.Request_Resume{Resume: &pb.Resume{Confirm: token}}}).wait().GetResumePlan()
	}
	for _, restarts := range []bool{false, true} {
		saveAll(c.servers())()
		c.RunFor(patience)
		must.Equal(t, resume(resume("").GetToken()).GetGiven(), true)
		if restarts {
			c.b.restart()
		}
		c.RunFor(patience)
	}
	listed := ""
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		for e, err := range client.Log(ctx, admin.LogQuery{}) {
			if must.Do(err); e.Reported {
				listed += e.Author + " " + e.Action + "; "
			}
		}
	})
	must.Equal(t, listed, "admin resumed; admin resumed; ")
}
