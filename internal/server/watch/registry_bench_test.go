package watch

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
)

// BenchmarkUnwatchedCommit is all that watches add to a commit that none of them concerns, on its leader.
func BenchmarkUnwatchedCommit(b *testing.B) {
	for _, watched := range []int{0, 60_000} {
		b.Run(fmt.Sprint("others=", watched), func(b *testing.B) {
			registry, names := &Registry{objects: map[string][]*interest{}}, make([]string, 1<<16)
			for i := range watched {
				registry.ledger.Store(new(ledger.Ledger))
				registry.objects[fmt.Sprintf("site/%06d/config", i)] = []*interest{{}}
			}
			for i := range names {
				names[i] = fmt.Sprintf("site/%06d/status", i)
			}
			for i := 0; b.Loop(); i++ {
				registry.Committed(names[i%len(names)])
			}
		})
	}
}
