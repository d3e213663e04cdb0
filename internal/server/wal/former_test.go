package wal

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Each start begins a segment. Entries 3 and 4 were replaced in the second, so without it the old ones must not run on into entry 5.
func TestTheLogOfADroppedShardIsReadAgainWithItsGaps(t *testing.T) {
	for missing, want := range map[bool]string{false: "| 1.1 2.1 3.2 4.2 5.2 ", true: "| 1.1 2.1 3.1 4.1 | 5.2 "} {
		r := newRig(t, 1)
		for _, record := range []*Record{entries(1, 1, 1, 4), entries(1, 2, 3, 4), entries(1, 2, 5, 5)} {
			r.write(record)
		}
		for i := range uint64(searchedWhole + 2) {
			must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
				must.Equal(t, l.WasCurrent(1), i == 0)
				l.Drop(1)
				must.Do(l.Write(100+i, []*Record{entries(2, 1, i+1, i+1)}))
			}))
		}
		if missing {
			r.disk.Delete(r.disk.Names()[1])
		}
		must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
			got := ""
			for _, fragment := range must.Get(l.FormerFragments(SegmentID{Incarnation: math.MaxUint64}, func(p *pb.Promise) bool { return p.Shard == 1 })) {
				got += "| "
				for _, e := range fragment.Entries {
					got += fmt.Sprintf("%d.%d ", e.GetIndex(), e.GetTerm())
				}
			}
			must.Equal(t, got, want)
		}))
	}
}
