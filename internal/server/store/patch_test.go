package store_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// namedRows reads a store's heads and values, with patches from a peer's. It returns nil if those don't do.
func namedRows(own, peer *store.Store) map[string]string {
	ours, theirs := must.Get(own.Snapshot(0)), must.Get(peer.Snapshot(0))
	defer ours.Close()
	defer theirs.Close()
	later := store.Changes{Objects: map[string]bool{}, Values: theirs.Index < ours.Index}
	for _, s := range slices.Concat(history[min(theirs.Index, ours.Index)+1 : ours.Index+1]...) {
		later.Objects[s.Object] = true
	}
	all := map[string]string{}
	for ours.SkipToNamed(); !ours.Done(); {
		rows, err := ours.Next(200)
		if err != nil {
			more, moved := ours.TakePatch(must.Get(theirs.Patch(ours.NamedFrom(), ours.Index, later, 300)))
			if rows = append(rows, more...); !moved {
				return nil
			}
		}
		for _, row := range rows {
			all[string(row.Key)] = string(row.Value)
		}
	}
	return all
}

// storedInSmallBlocks is storedThrough, with a block for each row.
func storedInSmallBlocks(t *testing.T, index uint64) *rig {
	r := newRig(t, 0)
	r.config.Tune = func(o *pebble.Options) { o.Levels[0].BlockSize, o.DisableAutomaticCompactions = 1, true }
	r.restart()
	r.apply(index)
	r.checkpoint()
	return r
}

func TestAPatchGivesTheVeryRowsThatAreDamagedOrNone(t *testing.T) {
	peers, patched, refused := map[uint64]*rig{}, 0, 0
	for index := uint64(5); index <= 8; index++ {
		peers[index] = storedInSmallBlocks(t, index)
	}
	for index, twin := range peers {
		want := namedRows(twin.Store, twin.Store)
		for n := range objects {
			r := storedInSmallBlocks(t, index)
			r.crash()
			row := []byte(want[fmt.Sprint("hobject-", n)])
			for _, path := range r.files(".sst") {
				if data := r.read(path); bytes.Contains(data, row) {
					data[bytes.Index(data, row)+1] ^= 1
					r.overwrite(path, data)
				}
			}
			r.config.FS = r.fs
			r.Store = must.Get(store.OpenReadOnly(r.config))
			for at, peer := range peers {
				switch got := namedRows(r.Store, peer.Store); {
				case got == nil && at != index:
					refused++
				case !maps.Equal(got, want):
					t.Fatalf("with object %d damaged at entry %d, a peer at entry %d gives other rows", n, index, at)
				case at != index:
					patched++
				}
			}
		}
	}
	must.Equal(t, patched > 5 && refused > 5, true)
}
