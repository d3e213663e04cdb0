package ledger

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func TestASecondFloorPassesWhatTheFirstEpochAdmitted(t *testing.T) {
	for _, start := range []int64{1_800_000_000_000, 1_800_000_000_001, 1_800_000_000_999} {
		dated := Dated(EpochAt(start))
		for _, first := range []int64{FloorPast(start, 0), dated.FloorMs} {
			for _, later := range []time.Duration{Spacing, time.Minute, 15 * time.Minute, time.Hour} {
				now := start + later.Milliseconds()
				admitted, again := proof.LatestID(now, first), Dated(EpochAt(now))
				if admitted < first {
					t.Errorf("after %v, no ID is above the floor", later)
				}
				// A backup from before the first loss knows nothing of it.
				for _, second := range []int64{FloorPast(now, 0), FloorPast(now, first), again.FloorMs} {
					if second <= admitted {
						t.Errorf("after %v, the floor %d lets the ID dated %d commit again", later, second, admitted)
					}
				}
				if again.Epoch <= dated.Epoch || again.KeyGeneration <= dated.KeyGeneration+GenerationGap {
					t.Errorf("after %v, {%v} follows {%v}", later, again, dated)
				}
			}
		}
	}
}
