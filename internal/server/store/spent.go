package store

import (
	"math"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// LastKept returns the last hash whose rows a store with these values still sends, once some more splits have ended.
func LastKept(values map[string][]byte, ended []uint32) uint64 {
	last := uint64(math.MaxUint64)
	for name, data := range values {
		b := new(pb.Bequest)
		if !strings.HasPrefix(name, splitSnapshotPrefix) || parseSplitSnapshot(data, b) != nil {
			continue
		}
		for _, child := range ended {
			b.Spent = b.Spent || name == splitSnapshotName(child)
		}
		if b.Spent {
			last = min(last, b.First-1)
		}
	}
	return last
}
