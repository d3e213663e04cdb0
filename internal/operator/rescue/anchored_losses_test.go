package rescue

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheAnchorsShowTheLossesThatTheLogLacks(t *testing.T) {
	b := sourceUpTo(15, &pb.ShardInfo{Id: 2})
	after := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 3, Loss: &pb.Loss{Epoch: 1}}}}
	before, held := b.Map.Roster(1), after.Roster(1).With(nil, nil)
	after.Values = []*pb.Value{control.ReleaseValue(3, &pb.Release{Epoch: 1})}
	released := after.Roster(1).With(nil, nil)
	split := (&pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 2}, {Id: 3}}}).Roster(1)
	check := func(logged []*pb.Act, records ...*pb.Record) error {
		acts, err := WithAnchoredLosses(b.Map, logged, records)
		if err != nil {
			return err
		}
		return CheckGivenUp(b, acts)
	}
	must.Do(check(nil, before, split))
	must.Fail(t, check(nil, before, released), "UNKNOWN")

	accepted := func(kept int) []*pb.Act {
		return []*pb.Act{pb.NewAct("accepted_loss", 2, "new_shard", 3, "last_entry_kept", kept)}
	}
	must.Do(check(accepted(14), before, held))
	must.Do(check(accepted(15), released))
	must.Fail(t, check(accepted(14), held, released), "after entry 14 was given up")
}
