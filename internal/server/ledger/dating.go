package ledger

import (
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A restored cluster can't know what other restores of its backup have decided, or under which keys. So its first
// epoch is a date, in seconds, and its floor and its key generations follow from that. They are past those of any
// cluster that had stopped by then. When the date is taken is in cluster/date.go.

const (
	// Spacing must pass between reading the clock for a new epoch and letting it serve. The floor and the epoch of
	// any later loss, which also come from the clock, are then above all that this one decides.
	Spacing = 2 * time.Second
	// GenerationGap skips the key generations that a lost past may have used: about ten weeks of them.
	// A restored cluster's start at so many for each second of its date, which no cluster's rotations outrun.
	GenerationGap = 10000
	// clockSlack covers the clocks of nodes that can no longer be asked.
	clockSlack = time.Minute
)

var epochZero = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

// EpochAt is the first epoch whose date is not before a clock, in milliseconds.
func EpochAt(clock int64) uint32 {
	return uint32(min(max((clock-epochZero+999)/1000, 0), math.MaxInt32))
}

// Dated is what every shard of a restored cluster takes before it serves in a first epoch.
func Dated(epoch uint32) *pb.Release {
	return &pb.Release{Epoch: epoch, FloorMs: FloorPast(epochZero+int64(epoch)*1000, 0), KeyGeneration: uint64(epoch) * GenerationGap}
}

// FloorPast is above every ID that a node could have admitted, given the latest clock and least date for IDs.
func FloorPast(clock, earliest int64) int64 {
	return proof.LatestID(clock+clockSlack.Milliseconds(), earliest) + 1
}
