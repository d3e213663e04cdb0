package store_test

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAReaderKnowsTheEntryOfAStoreWhoseAppliedRowIsDamaged(t *testing.T) {
	swept := newRig(t, retention)
	swept.apply(11)
	swept.checkpoint()
	swept.clock += 2 * retention
	must.Do(swept.Collect())
	copied := newRig(t, 0)
	copied.copyFrom(storedThrough(t, 12), 1000)

	for _, r := range []*rig{storedThrough(t, 8), swept, copied} {
		want := r.Stored()
		r.damageRow("\x01\x01\x01a\x00")
		snapshot := must.Get(r.Snapshot(0))
		must.Equal(t, want.Index > 0 && r.Stored() == want && snapshot.Point == want, true)
		snapshot.Close()
		must.Do(r.Close())
		_, err := store.Open(r.config)
		must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
	}
}
