package rescue

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/ledger"
)

func TestASecondFloorPassesWhatTheFirstEpochAdmitted(t *testing.T) {
	const start = 1_800_000_000_000
	first := floorPast(start, 0)
	for _, later := range []time.Duration{Spacing, time.Minute, 15 * time.Minute, time.Hour} {
		now := start + later.Milliseconds()
		admitted := ledger.LatestID(now, first)
		if admitted < first {
			t.Errorf("after %v, no ID is above the floor", later)
		}
		for _, known := range []int64{0, first} { // a backup from before the first loss knows nothing of it
			if second := floorPast(now, known); second <= admitted {
				t.Errorf("after %v, the floor %d lets the ID dated %d commit again", later, second, admitted)
			}
		}
	}
}
