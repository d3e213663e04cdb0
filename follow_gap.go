package ledgerlock

import (
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/records"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// GapCause is why a follower may lack versions.
type GapCause = records.GapCause

// The causes of a gap. An entry is a place in a shard's log, as in [Change.Index].
const (
	// GapDropped means that the history retention may have dropped versions of the entries First to Last. Those that it keeps are yielded.
	GapDropped = records.Dropped
	// GapHole means that a salvage could not read some versions of the entries First to Last.
	GapHole = records.Hole
	// GapMissing means that such a hole has taken the Object's versions First to Last.
	GapMissing = records.Missing
	// GapLoss means that an accepted loss or a restore took whatever had been committed from the entry First on.
	GapLoss = records.Loss
	// GapRewind means that versions which the follower has had, from the entry First on, may have gone with such a loss.
	// Forget those. Any that have come through are yielded again, and the numbers of the others are used again.
	GapRewind = records.Rewind
)

// Gap stands for versions that a follower may lack.
type Gap struct {
	Cause  GapCause `json:"gap"`
	Shard  uint32   `json:"shard"`
	First  uint64   `json:"first"`
	Last   uint64   `json:"last,omitempty"`
	Object string   `json:"object,omitempty"`
	// FirstHash and LastHash bound the objects that it is about, by the first 8 bytes of the SHA-256 of their names. See [Gap.Covers].
	FirstHash uint64 `json:"first_hash,string"`
	LastHash  uint64 `json:"last_hash,string"`
}

func gapOf(gap *pb.RecordPage_Gap, at *pb.RecordsPosition) Gap {
	return Gap{records.CauseOf(gap), at.Shard, gap.First, gap.Last, strings.Clone(gap.Object), at.First, at.Last}
}

// Covers reports whether the gap may concern an object.
func (g Gap) Covers(object string) bool {
	at := proof.Locate(object)
	return g.FirstHash <= at && at <= g.LastHash && (g.Object == "" || g.Object == object)
}

func (g Gap) String() string {
	switch g.Cause {
	case GapDropped:
		return fmt.Sprintf("the history retention may have dropped versions from entries %d to %d of shard %d", g.First, g.Last, g.Shard)
	case GapHole:
		return fmt.Sprintf("a salvage could not read all versions in entries %d to %d of shard %d", g.First, g.Last, g.Shard)
	case GapMissing:
		return fmt.Sprintf("versions %d to %d of %q were lost in a salvage", g.First, g.Last, g.Object)
	case GapLoss:
		return fmt.Sprintf("an accepted loss or a restore took any versions of the objects now in shard %d from entry %d on", g.Shard, g.First)
	case GapRewind:
		return fmt.Sprintf("of the objects now in shard %d, versions already shown from entry %d on may have been lost. Those that remain are shown again", g.Shard, g.First)
	}
	return fmt.Sprintf("shard %d may lack versions, for a reason that only a later release can show", g.Shard)
}
