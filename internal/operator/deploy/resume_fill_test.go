package deploy

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestResumeWaitsForASlowAnchorUntilItsTimeIsUp(t *testing.T) {
	for last, filling := range map[string]bool{pb.StateWarm: false, pb.StateAttested: true} {
		r := &Resumption{ResumePlan: &pb.ResumePlan{Given: true, Anchors: []*pb.ResumePlan_Anchor{
			{Name: "slow", State: pb.StateAttested, NeedsWord: true}, {Name: "dead", State: pb.StateLeftOut},
		}}}
		ctx, timeOut := context.WithCancel(t.Context())
		states := []string{pb.StateAttested, pb.StateUnreachable, last}
		r.awaitFill(ctx, func(_ context.Context, call *pb.Resume) (*pb.ResumePlan, error) {
			must.Equal(t, call.Confirm, "")
			if len(states) == 0 {
				timeOut()
				return nil, errors.New("timed out")
			}
			state := states[0]
			states = states[1:]
			return &pb.ResumePlan{Anchors: []*pb.ResumePlan_Anchor{{Name: "dead", State: pb.StateUnreachable}, {Name: "slow", State: state}}}, nil
		})
		must.Equal(t, ctx.Err() != nil, filling)
		timeOut()
		must.Equal(t, r.Filling(), filling)
		must.Equal(t, r.Anchors[1].State, pb.StateLeftOut)
	}
}
