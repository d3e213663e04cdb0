package register

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// BenchmarkAMillionNames times what a node does with a register of random serial numbers.
func BenchmarkAMillionNames(b *testing.B) {
	entries := make([]Entry, 1_000_000)
	for i := range entries {
		name := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))[:16]
		entries[i].Identity = client(name, 0, "fleet/"+name+"/")
	}
	changes, _ := logOf(entries, MaxChange)
	var table *Table
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			table = NewTable()
			var state *pb.AccessState
			for _, encoded := range changes {
				change, next, err := Follow(state, encoded)
				must.Do(err)
				table.Apply(change)
				state = next
			}
		}
	})
	b.Run("check a certificate", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			who := &entries[i%len(entries)].Identity
			who.Recorded = true
			table.Ends(who)
		}
	})
	b.Run("check a prefix", func(b *testing.B) {
		for b.Loop() {
			table.CutBy("fleet/{name}/config")
		}
	})
}
