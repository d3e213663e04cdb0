package register

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func labelling(set string, remove []string, names ...string) *pb.AccessChange {
	return &pb.AccessChange{Labels: []*pb.Labelling{{Names: names, Set: set, Remove: remove}}}
}

func TestAllLabelsMergesTheRegisterAndTheLabelledNames(t *testing.T) {
	random, table, model := rand.New(rand.NewPCG(1, 2)), NewTable(), map[string]label.Set{}
	for range 9000 {
		switch name := fmt.Sprint(random.IntN(3), "-", random.IntN(2500)); random.IntN(2) {
		case 0:
			table.Apply(&pb.AccessChange{Connected: []string{name}})
			model[name] = model[name].With("")
		default:
			table.Apply(labelling("a=1", nil, name))
			model[name] = "a=1"
		}
	}
	for _, query := range [][2]string{{"", ""}, {"1-", ""}, {"1-", "1-2"}, {"", "1-77"}, {"3", ""}} {
		var got, want []string
		for name, set := range table.AllLabels(query[0], query[1]) {
			got = append(got, name+string(set))
		}
		for _, name := range slices.Sorted(maps.Keys(model)) {
			if strings.HasPrefix(name, query[0]) && name > query[1] {
				want = append(want, name+string(model[name]))
			}
		}
		must.Equal(t, slices.Equal(got, want), true)
	}
}

func TestARenewalKeepsTheEditionUnlessItsNameIsNew(t *testing.T) {
	table, expires := NewTable(), int64(0)
	changesEdition := func(name string, enrolled uint64) bool {
		before := string(table.Edition())
		expires++
		terms := &pb.Enrolment{Names: []string{name}, Role: string(pki.Client), Enrolled: enrolled, Expires: expires}
		table.Apply(&pb.AccessChange{Certified: []*pb.Certified{{Terms: terms}}})
		return string(table.Edition()) != before
	}
	must.Equal(t, changesEdition("x", 0), true)
	must.Equal(t, changesEdition("x", 0), false)
	must.Equal(t, changesEdition("y", 0), true)
	must.Equal(t, changesEdition("x", 7), true)
}

func TestALabelledNameIsStillVacant(t *testing.T) {
	table := NewTable()
	table.Apply(labelling("a=1", nil, "x"))
	must.Equal(t, table.CheckVacant("x", Template(pki.Identity{Write: []string{"fleet/{name}/"}})), nil)
	before := table.Snapshot()
	table.Apply(labelling("", []string{"a"}, "x"))
	_, isKnown := table.Labels("x")
	_, wasKnown := before.Labels("x")
	must.Equal(t, [2]bool{wasKnown, isKnown}, [2]bool{true, false})
}

func TestLostLabelsYieldToThoseThatWereSetSince(t *testing.T) {
	table := NewTable()
	table.Apply(labelling("a=0,old=0", nil, "x", "y"))
	lost := [][]byte{encode(labelling("a=1,b=1", nil, "x", "y")), encode(labelling("b=2", []string{"old"}, "x"))}
	since := labelling("a=9", []string{"b"}, "y")
	table.Apply(since)
	for _, batch := range LostLabels(lost, [][]byte{encode(since)}) {
		table.Apply(&pb.AccessChange{Labels: batch})
	}
	must.Equal(t, fmt.Sprint(maps.Collect(table.AllLabels("", ""))), "map[x:a=1,b=2 y:a=9,old=0]")
}

// Such a table is what a record has beside its log, after a rollback.
func TestATokenThatGoesToNoOtherClusterRevokesTheNameThatItMayHaveReplaced(t *testing.T) {
	table := NewTable()
	table.Apply(&pb.AccessChange{Token: &pb.Token{Key: []byte("key"), Name: "x", Replaces: 7, ExpiresMs: 10}})
	must.Equal(t, table.WithoutJoins().Lookup("x").Revoked, 7)
	table.Apply(&pb.AccessChange{TimeMs: 11})
	must.Equal(t, table.WithoutJoins().Lookup("x").Revoked, 0)
}
