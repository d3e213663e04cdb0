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
			for i := 0; len(p.packed) < 3; i++ {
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
