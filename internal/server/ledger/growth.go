package ledger

import (
	"fmt"
	"math"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A leader now and then logs a client's growth with one of its requests, so that later leaders know of it (internal/server/quota).
// The store keeps the last of each client. No verdict depends on them.

func (l *Ledger) saveGrowth(g *pb.Growth, at Position) error {
	g.TimeMs = at.TimeMillis
	data, err := g.MarshalVT()
	if err == nil {
		l.store.SetValue(fmt.Sprintf("%s%016x", store.GrowthPrefix, g.Client), data)
	}
	return err
}

// Growths returns the last growth that was logged for each client. It is for the replica's goroutine.
// Rows that can't be read count for nothing, and the scrub finds the damage.
func (l *Ledger) Growths() (all []*pb.Growth) {
	values, _ := l.store.ValuesAfter(store.GrowthPrefix, "", math.MaxInt)
	for _, v := range values {
		if g := new(pb.Growth); g.UnmarshalVT(v.Data) == nil {
			all = append(all, g)
		}
	}
	return all
}
