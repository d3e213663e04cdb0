package records

import (
	"cmp"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// GapCause is why records may be absent.
type GapCause string

// The causes of a gap. The public packages explain them.
const (
	Dropped   GapCause = "dropped"
	Hole      GapCause = "hole"
	Missing   GapCause = "missing"
	Loss      GapCause = "loss"
	Rewind    GapCause = "rewind"
	Unchecked GapCause = "unchecked"
)

var gapCauses = map[pb.RecordPage_Gap_Cause]GapCause{
	pb.RecordPage_Gap_RETENTION: Dropped, pb.RecordPage_Gap_HOLE: Hole, pb.RecordPage_Gap_MISSING: Missing,
	pb.RecordPage_Gap_LOSS: Loss, pb.RecordPage_Gap_REWIND: Rewind, pb.RecordPage_Gap_UNCHECKED: Unchecked,
}

// CauseOf returns a gap's cause.
func CauseOf(gap *pb.RecordPage_Gap) GapCause { return cmp.Or(gapCauses[gap.Cause], "unknown") }
