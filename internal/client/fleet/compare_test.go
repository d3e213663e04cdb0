package fleet

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// lumpyClient has small contents, but for the objects 3000 to 3099.
type lumpyClient struct{ Client }

var largest = make([]byte, proof.MaxContents)

func (lumpyClient) Read(_ context.Context, object string, _ proof.Version) ([]byte, error) {
	if object[:2] == "30" {
		return largest, nil
	}
	return []byte(object), nil
}

func TestAComparisonKeepsItsOrderAndItsBoundWhenContentsSuddenlyGrow(t *testing.T) {
	entries := make([]entry, 5000)
	for i := range entries {
		entries[i] = entry{Object: fmt.Sprintf("%04d", i), Start: 1}
	}
	r := &run{Fleet: Fleet{Client: lumpyClient{}, Runtime: host.Real}, plan: new(plan), targets: slices.Values(entries)}
	r.Contents, r.reported, r.left = []byte("new"), make([]bool, len(entries)), len(entries)
	seen := 0
	r.Compare = func(object string, before, after []byte) {
		must.Equal(t, object, entries[seen].Object)
		must.Equal(t, string(before), string(must.Get(r.Client.Read(t.Context(), object, 1))))
		must.Equal(t, string(after), "new")
		seen++
	}
	must.Do(r.compareAll(t.Context()))
	must.Equal(t, seen, len(entries))

	window, size, err := r.readWindow(t.Context(), slices.Collect(r.rest())[3000:4000])
	must.Do(err)
	must.Equal(t, len(window) > 0 && (len(window)-1)*size <= MaxBytes, true)
}
