package register

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func TestCheckApartFindsWhatComparingEveryNameWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	text := func(most int) (s string) {
		for range 1 + random.IntN(most) {
			s += []string{"a", "b", "1", "/", "é"}[random.IntN(5)]
		}
		return s
	}
	client := func() pki.Identity {
		return pki.Identity{Role: pki.Client, Name: text(2), Write: []string{text(5)}, Follow: []string{text(5)}}
	}
	for range 50_000 {
		table, id, want := NewTable(), client(), false
		for range 4 {
			table.Add(Entry{Identity: client(), Revoked: uint64(random.IntN(4) / 3)})
		}
		had := table.Lookup(id.Name)
		for e := range table.Entries("", "") {
			for _, other := range prefixesOf(e.Identity) {
				for _, own := range prefixesOf(id) {
					want = want || e.Name != id.Name && e.Revoked == 0 && (goesOn(own, other) || goesOn(other, own) && !had.CanFollow(own))
				}
			}
		}
		want = want && (had.Revoked != 0 || !had.Covers(id))
		if err := table.CheckApart(slices.Values([]pki.Identity{id}), time.Now()); (err != nil) != want {
			t.Fatalf("%s with %s gets %v", id, id.Rights(), err)
		}
	}
}

func TestTheNamesOfOneListAreKeptApartToo(t *testing.T) {
	var list []pki.Identity
	for _, name := range []string{"a17", "b2"} {
		list = append(list, pki.Identity{Role: pki.Client, Name: name, Write: []string{"fleet/" + name + "/"}, Read: []string{"fleet/a"}})
		if err := NewTable().CheckApart(slices.Values(list), time.Now()); (err != nil) != (len(list) == 2) {
			t.Errorf("a list of %d gets %v", len(list), err)
		}
	}
}
