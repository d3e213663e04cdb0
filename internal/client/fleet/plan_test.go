package fleet

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestPagesFitAnObjectAndKeepEveryEntry(t *testing.T) {
	for name, suffix := range map[string]string{"short": "", "long and escaped": strings.Repeat("<\x01", 240)} {
		t.Run(name, func(t *testing.T) {
			p := &pages{rt: host.Real, prefix: "site/"}
			var want []entry
			for i := 0; len(p.packed) <= pagesAtOnce; i++ {
				object := fmt.Sprintf("site/%07d%s", i, suffix)
				want = append(want, entry{Object: object, Start: proof.Version(i), Digest: sha256.Sum256([]byte(object))})
				p.add(want[i])
			}
			p.flush()
			for _, packed := range p.packed {
				must.Get(unpack[[]entry](packed))
				must.Equal(t, len(packed) <= proof.MaxContents, true)
			}
			must.Equal(t, slices.Equal(slices.Collect(p.all()), want), true)
		})
	}
}

func TestAmendingKeepsEveryEntryOfEveryBatchInOrder(t *testing.T) {
	listed := &pages{rt: host.Real}
	var want []entry
	for i := range 2*batchSize + 1 {
		listed.add(entry{Object: siteName(i)})
		want = append(want, entry{Object: siteName(i), Start: 1})
	}
	listed.flush()
	p := planner{Fleet: Fleet{Runtime: host.Real}, Rollout: Rollout{Progress: func(Counts) {}}}
	amended := must.Get(p.amend(t.Context(), listed, func(_ context.Context, e *entry, _ *sweep) error {
		e.Start++
		return nil
	}))
	must.Equal(t, slices.Equal(slices.Collect(amended.all()), want), true)
}

func TestNamedEntriesKeepEveryFieldAndTheirOrder(t *testing.T) {
	want := []entry{
		{Object: "c", Start: 3, Ring: 2},
		{Object: "a", Start: 1, Digest: proof.Hash{1}, Skip: skipHotfix, Author: "x", Doubtful: true},
		{Object: "b", Skip: skipLater},
	}
	named := newNamedEntries([]string{"c", "a", "b"})
	named.set(0, want[0])
	named.set(1, want[1])
	must.Equal(t, slices.Equal(slices.Collect(named.all), want), true)
}

// listing is a client that only lists.
type listing struct {
	Client
	names []string
}

func (l listing) List(context.Context, string) iter.Seq2[Head, error] {
	return func(yield func(Head, error) bool) {
		for _, name := range slices.Sorted(slices.Values(l.names)) {
			if !yield(Head{Object: name, Version: 1}, nil) {
				return
			}
		}
	}
}

func TestAReportIsKnownWhateverLiesBetweenItAndItsMarker(t *testing.T) {
	names := []string{"a", "a\x01", "a\x01\x01", ReportMarker("a", "c"), "a/b", ReportMarker("ab", "c"), "c", "z", ReportMarker("z", "c")}
	var got []string
	must.Do(Fleet{Client: listing{names: names}, Runtime: host.Real}.listObjects(t.Context(), "", func(head Head, isReport bool) {
		got = append(got, fmt.Sprintf("%q %t", head.Object, isReport))
	}, nil))
	must.Equal(t, strings.Join(got, ", "), `"a" true, "a\x01" false, "a\x01\x01" false, "a/b" false, "c" false, "z" true`)
}
