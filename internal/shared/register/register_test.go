package register

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func client(name string, enrolled uint64, write ...string) pki.Identity {
	return pki.Identity{Role: pki.Client, Name: name, Write: write, Enrolled: enrolled, Expires: time.Unix(2e9, 0).UTC()}
}

func of(certificates ...pki.Identity) *pb.ClusterMap {
	m := new(pb.ClusterMap)
	m.Values = With(nil, Add(m, certificates))
	return m
}

func TestEntriesKeepTheirPrefixes(t *testing.T) {
	want := []pki.Identity{client("a", 0, "", "banana/a", "{name}"), client("é", 3, "fleet/é/é")}
	got := []pki.Identity{InMap(of(want...), "a").Identity, InMap(of(want...), "é").Identity}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCopiesMergeAlikeInEitherOrder(t *testing.T) {
	admin := client("a", 0)
	admin.Role = pki.Admin
	for _, c := range []struct{ one, other, want pki.Identity }{
		{client("a", 0, "x/"), client("a", 0, "y/"), client("a", 0, "x/", "y/")},
		{client("a", 0, "x/"), client("a", 0, "x"), client("a", 0, "x")},
		{client("a", 0, ""), client("a", 7, "x/"), client("a", 7, "x/")},
		{client("a", 0, "x/"), admin, admin},
	} {
		for _, pair := range [][2]pki.Identity{{c.one, c.other}, {c.other, c.one}} {
			table := NewTable()
			for _, id := range pair {
				for change := range Batches(slices.Values([]Entry{{Identity: id}}), MaxChange) {
					table.Apply(change)
				}
			}
			if got := table.Lookup("a").Identity; !reflect.DeepEqual(got, c.want) {
				t.Errorf("in a table, %s and %s make %s", pair[0].Rights(), pair[1].Rights(), got.Rights())
			}
		}
	}
}
