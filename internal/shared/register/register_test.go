package register

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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
			m, other := of(pair[0]), of(pair[1])
			m.Values = With(m.Values, Missing(m, other))
			if got := InMap(m, "a").Identity; !reflect.DeepEqual(got, c.want) {
				t.Errorf("%s and %s make %s", pair[0].Rights(), pair[1].Rights(), got.Rights())
			}
			must.Equal(t, len(Missing(m, other)), 0)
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

func TestMergingLowersNoRevocation(t *testing.T) {
	early, late := new(pb.ClusterMap), new(pb.ClusterMap)
	early.Values, late.Values = []*pb.Value{early.Revocation("a", 5)}, []*pb.Value{late.Revocation("a", 9)}
	must.Equal(t, len(Missing(late, early)), 0)
	early.Values = With(early.Values, Missing(early, late))
	must.Equal(t, early.Revoked("a"), 9)
}

// Every node gets the whole map after each change.
func TestFleetTakesAFewBytesAName(t *testing.T) {
	var fleet []pki.Identity
	for i := range 60_000 {
		name := fmt.Sprintf("appliance-%06d", i)
		fleet = append(fleet, client(name, 0, "fleet/"+name+"/"))
	}
	m := of(fleet...)
	must.Equal(t, TableOf(m).Len(), len(fleet))
	t.Log(m.SizeVT(), "bytes")
	must.Equal(t, m.SizeVT() < 5*len(fleet), true)
}
