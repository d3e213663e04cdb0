package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestListMergesPebbleWithBothTables(t *testing.T) {
	r, random, fences := newRig(t, 0), rand.New(rand.NewPCG(1, 2)), map[string]uint64{}
	for index := uint64(1); index <= 3; index++ {
		r.Begin(store.Point{Index: index, Term: 1})
		for range 150 {
			name := fmt.Sprint([]string{"a", "b", "b\x00", "é"}[random.IntN(4)], random.IntN(60))
			fences[name] = index
			must.Do(r.SetFence(name, proof.Writer{Number: index}))
		}
		switch index {
		case 1:
			r.checkpoint()
		case 2:
			r.Checkpoint() // frozen, and never written
		}
	}
	for _, prefix := range []string{"", "b", "b1", "é", "\xc3", "none"} {
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(fences)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		for _, limit := range []int{1, 7, 1000} {
			var got []string
			for after := ""; ; after = got[len(got)-1] {
				page := must.Get(r.List(prefix, after, limit))
				for _, o := range page {
					must.Equal(t, o.Fence.Number, fences[o.Name])
					got = append(got, o.Name)
				}
				if len(page) < limit {
					break
				}
			}
			must.Equal(t, fmt.Sprintf("%q", got), fmt.Sprintf("%q", want))
		}
	}
}
