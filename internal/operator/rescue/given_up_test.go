package rescue

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sourceUpTo has the log of shard 2 up to an entry, and a map in which a shard owns every hash.
func sourceUpTo(last uint64, owner *pb.ShardInfo) *pb.Backup {
	owner.Last = math.MaxUint64
	part := &pb.Part{Shard: &pb.ShardInfo{Id: 2, Last: math.MaxUint64}, Log: &pb.Offer{LastIndex: last}}
	return &pb.Backup{Map: &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, owner}}, Parts: []*pb.Part{part}}
}

func TestASourceIsRefusedIfItsOwnMapHasGivenUpItsEntries(t *testing.T) {
	heir := &pb.ShardInfo{Id: 3, Loss: &pb.Loss{Epoch: 1, Lost: 2, Shard: 2, Index: 13, Last: math.MaxUint64}}
	b := sourceUpTo(15, heir)
	must.Do(CheckGivenUp(b, nil)) // No client is told anything before the release.
	must.Fail(t, CheckGivenUp(b, []*pb.Act{pb.NewAct("released_shard", 3)}), "after entry 13 was given up")
	b.Map.Values = []*pb.Value{control.ReleaseValue(3, &pb.Release{Epoch: 1})}
	must.Fail(t, CheckGivenUp(b, nil), "after entry 13 was given up")
	b.Parts[0].Log.LastIndex = 13
	must.Do(CheckGivenUp(b, nil))
}

func TestASourceIsRefusedIfALaterLossHasGivenUpItsEntries(t *testing.T) {
	split, released := pb.NewAct("split_shard", 2, "new_shard", 3), pb.NewAct("released_shard", 4)
	loss := func(shard, kept int, more ...any) *pb.Act {
		return pb.NewAct("accepted_loss", shard, append([]any{"new_shard", 4, "last_entry_kept", kept}, more...)...)
	}
	for name, test := range map[string]struct {
		acts    []*pb.Act
		refused bool
	}{
		"from an older backup":           {[]*pb.Act{loss(2, 14), released}, true},
		"from this source":               {[]*pb.Act{loss(2, 15), released}, false},
		"never released":                 {[]*pb.Act{loss(2, 14)}, false},
		"of another shard":               {[]*pb.Act{loss(3, 14), released}, false},
		"of a later child, from before":  {[]*pb.Act{split, loss(3, 14, "log_of_shard", 2), released}, true},
		"the same, as release 0.4 wrote": {[]*pb.Act{split, loss(3, 14), released}, true},
		"of a later child, from its own": {[]*pb.Act{split, loss(3, 20), released}, false},
		"from its parent's longer log":   {[]*pb.Act{loss(2, 20, "log_of_shard", 1), released}, true},
	} {
		t.Run(name, func(t *testing.T) {
			must.Equal(t, CheckGivenUp(sourceUpTo(15, &pb.ShardInfo{Id: 2}), test.acts) != nil, test.refused)
		})
	}
}

func TestALossFromAnEmptyShardGivesUpWhatItsAncestorHad(t *testing.T) {
	for _, kept := range []uint64{0, 20} {
		heir := &pb.ShardInfo{Id: 4, Loss: &pb.Loss{Epoch: 1, Lost: 3, Shard: 3, Index: kept, Last: math.MaxUint64}}
		b := sourceUpTo(15, heir)
		b.Map.Settings, b.Map.Values = new(pb.Settings), []*pb.Value{control.ReleaseValue(4, &pb.Release{Epoch: 1})}
		must.Equal(t, checkDescent(b, b.Parts[0], nil, false, b.Map, heir) != nil, kept == 0)
	}
}
