package bench

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Heavy-tailed sizes are log-normal. Around a median of 1 KiB, 8% are over smallSize,
// 2% are over 64 KiB, and one in 4,000 is cut to the limit of 1 MiB.
const (
	sizeSigma = 2
	leastSize = 100
	smallSize = 16 << 10
)

func (r *run) drawSize() int {
	if !r.HeavyTail {
		return r.Size
	}
	return int(min(max(leastSize, float64(r.Size)*math.Exp(sizeSigma*rand.NormFloat64())), proof.MaxContents))
}

// contents returns fresh contents of the run's kind.
func (r *run) contents(scratch *load.Scratch, size int) []byte {
	if r.Text {
		return scratch.Text(size)
	}
	return scratch.Contents(size)
}

// recordSize notes a commit among those of its size, if the sizes differ.
func (r *run) recordSize(size int, due time.Time, outcome load.Outcome, err error) {
	switch {
	case !r.HeavyTail:
	case size <= smallSize:
		r.small.Record(due, outcome, err)
	default:
		r.large.Record(due, outcome, err)
	}
}
