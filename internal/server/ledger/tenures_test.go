package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestTrimmingTheTenuresGivesNoPositionAnotherOne(t *testing.T) {
	var all []*pb.Tenure
	for i := range uint64(maxTenures + 8) {
		all = append(all, &pb.Tenure{Index: i + 1, TimeMs: int64(i % 2 * i)})
	}
	with := func(tenures []*pb.Tenure) *state { return &state{ShardState: &pb.ShardState{Tenures: tenures}} }
	for index := uint64(2); index < 8; index++ {
		noted := with(all[:8]).tenureBefore(startOf(index))
		for trimmed := range 8 {
			now := with(all[trimmed:][:maxTenures]).tenureBefore(startOf(index))
			if mayBeUnknown := uint64(trimmed)+2 >= index; now != noted && (now != tenure{} || !mayBeUnknown) {
				t.Errorf("without %d tenures, the one before entry %d is %v, and was %v", trimmed, index, now, noted)
			}
		}
	}
}
