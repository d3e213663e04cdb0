package scenario

import (
	"errors"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeThatIsCutOffAnswersNoPollOfARevokedArchiver(t *testing.T) {
	c := newCluster(t)
	poll := func() pb.Reply_Status {
		call := &pb.ReadControl{MapVersion: new(uint64(math.MaxUint64)), AccessAfter: math.MaxUint64}
		return c.send(followerID, c.c, &pb.Request{Call: &pb.Request_ReadControl{ReadControl: call}}).wait().Status
	}
	must.Equal(t, poll(), pb.Reply_OK)
	c.c.part(c.a, c.b)
	must.Get(c.officer().revoke(followerID.Name).wait())
	var broken error
	if poll() == pb.Reply_OK {
		broken = errors.New("the revoked archiver is told that there is no news")
	}
	known.Issue(t, "cut-off-node-answers-revoked-archiver", broken)
}
