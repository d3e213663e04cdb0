package fleet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Begun is a rollout that has a record.
type Begun struct {
	ID     proof.ID `json:"id"`
	Prefix string   `json:"prefix"`
	// Reverts is the rollout that this one undoes, if it is a revert.
	Reverts proof.ID `json:"reverts,omitzero"`
}

// Recent returns up to limit rollouts under a prefix, by the times in their IDs, newest first.
// One whose waves named several prefixes comes once for each that no other includes.
func (f Fleet) Recent(ctx context.Context, prefix string, limit int) (recent []Begun, err error) {
	var found []*record
	segments := map[Begun]int{}
	err = f.list(ctx, prefix, func(head Head) {
		home, rest, _ := strings.Cut(head.Object, proof.RolloutRecordMark)
		idText, number, isSegment := strings.Cut(rest, "/")
		if !isSegment || len(idText) != len(proof.ID{}.String()) {
			return
		}
		if id, err := proof.ParseID(idText); err == nil {
			if segments[Begun{ID: id, Prefix: home}]++; number == "0" {
				found = append(found, &record{prefix: home, id: id})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, func(a, b *record) int {
		return cmp.Or(bytes.Compare(b.id[:], a.id[:]), strings.Compare(a.prefix, b.prefix))
	})
	err = f.withIdleTimeout(ctx, func(ctx context.Context, answered func()) error {
		for _, r := range found {
			if len(recent) >= limit {
				break
			}
			if slices.ContainsFunc(recent, func(wider Begun) bool { return wider.ID == r.id && strings.HasPrefix(r.prefix, wider.Prefix) }) {
				continue
			}
			// A record that names no change holds only the heads of a narrower rollout's neighbours, or an abort.
			r.entries = map[string]entry{}
			for n := 1; n <= segments[Begun{ID: r.id, Prefix: r.prefix}] && r.change == (change{}); n++ {
				if err := r.read(ctx, f.Client, n, answered); errors.Is(err, errBadRecord) {
					break
				} else if err != nil {
					return err
				}
			}
			if r.entries = nil; r.change != (change{}) {
				recent = append(recent, Begun{r.id, r.prefix, r.change.Reverts})
			}
		}
		return nil
	})
	return recent, err
}
