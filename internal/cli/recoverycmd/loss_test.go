package recoverycmd

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestALossPointsToABetterBackup(t *testing.T) {
	for _, c := range []struct {
		current bool
		kept    uint64
		want    string
	}{{false, 0, "ALL of shard 2"}, {false, 7, "an earlier one may have more"}, {true, 7, "none can tell of.\n\n"}} {
		part := &pb.Part{Shard: &pb.ShardInfo{Id: 2}, Log: &pb.Offer{LastIndex: c.kept}, Current: c.current}
		if text := describePlan(&rescue.Plan{Shard: 2, Backup: new(pb.Backup), Stored: part, Part: part, Promised: 16}); !strings.Contains(text, c.want) {
			t.Errorf("%+v:\n%s", c, text)
		}
	}
}
