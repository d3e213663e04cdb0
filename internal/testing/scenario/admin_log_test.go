package scenario

import (
	"context"
	"slices"
	"strings"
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

func TestALossAndWhatFollowsItAreListed(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames)
	k, _ := c.lose()
	k.acknowledge(k.loss())
	var listed []string
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		for range 2 {
			must.Get(client.AcknowledgeLossFor(ctx, []string{"one", "two"}, nil))
		}
		must.Get(client.AcknowledgeLossForAll(ctx))
		for e, err := range client.Log(ctx, admin.LogQuery{}) {
			must.Do(err)
			listed = append(listed, strings.TrimSpace(e.Author+" "+e.Action+" "+e.Subject))
		}
	})
	listed = slices.DeleteFunc(listed, func(line string) bool { return strings.Contains(line, "saw_unregistered") })
	must.Equal(t, strings.Join(listed, "; "), "admin accepted_loss 1; admin released_shard 2; admin acknowledged_for one,two; admin acknowledged_for_all")
}
