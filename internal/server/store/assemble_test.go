package store

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAssemblerKeepsHistoryOnlyFromItsLastGapOn(t *testing.T) {
	for gapIn, want := range []uint64{10, 20, 30} {
		var got Retention
		a := NewAssembler(0, math.MaxUint64, NewSpill(SpillAfter), func(rows []*pb.Transfer_Row) (err error) {
			got, err = parseRetention(rows[0].Value)
			return err
		})
		a.KeepsHistory = true
		for i, horizon := range []uint64{10, 20, 30} {
			page := &pb.RecordPage{Archive: &pb.ArchiveSupplement{Cut: true}}
			page.Archive.Values = []*pb.ArchiveSupplement_Value{{Name: retentionName, Data: Retention{Horizon: horizon}.encode(), Modified: horizon + 1}}
			if i == gapIn {
				page.Gaps = []*pb.RecordPage_Gap{{Cause: pb.RecordPage_Gap_RETENTION, Last: horizon - 1}}
			}
			must.Do(a.Add(page))
		}
		must.Do(a.Finish())
		must.Equal(t, got.Horizon, want)
	}
}
