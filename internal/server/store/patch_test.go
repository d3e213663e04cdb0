package store_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// namedRows reads a store's heads and values, with patches from a peer's. It returns nil if those don't do.
func namedRows(own, peer *store.Store, changed map[string]uint64) map[string]string {
	ours, theirs := must.Get(own.Snapshot(0)), must.Get(peer.Snapshot(0))
	defer ours.Close()
	defer theirs.Close()
	later := store.Changes{Objects: changed, Values: theirs.Index < ours.Index}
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

// changedBetween returns what the history changes after one entry, up to another.
func changedBetween(after, through uint64) map[string]uint64 {
	changed := map[string]uint64{}
	for _, s := range slices.Concat(history[min(after, through)+1 : through+1]...) {
		opened := changed[s.Object]
		if s.Kind == proof.State {
			opened = s.Index
		}
		changed[s.Object] = opened
	}
	return changed
}

// damageRow flips a bit in a row, and opens the store for reading.
func (r *rig) damageRow(row string) {
	r.crash()
	for _, path := range r.files(".sst") {
		if data := r.read(path); bytes.Contains(data, []byte(row)) {
			data[bytes.Index(data, []byte(row))+1] ^= 1
			r.overwrite(path, data)
		}
	}
	r.config.FS = r.fs
	r.Store = must.Get(store.OpenReadOnly(r.config))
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
	for index := uint64(5); index <= 10; index++ {
		peers[index] = storedInSmallBlocks(t, index)
	}
	for index, twin := range peers {
		want := namedRows(twin.Store, twin.Store, nil)
		for n := range objects {
			r := storedInSmallBlocks(t, index)
			r.damageRow(want[fmt.Sprint("hobject-", n)])
			for at, peer := range peers {
				switch got := namedRows(r.Store, peer.Store, changedBetween(at, index)); {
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

func TestAHeadThatIsBroughtForwardKeepsItsLiveBytes(t *testing.T) {
	stored := func(versions int) *rig {
		r := storedInSmallBlocks(t, 0)
		for version := range versions {
			r.entry(func() {
				receipt := proof.Statement{Kind: proof.Receipt, Object: "o", Author: "a", Head: proof.Head{Version: proof.Version(version + 1)}}
				receipt.Head.Hash = receipt.Link()
				must.Do(r.Record(&receipt, store.Request{Data: bytes.Repeat([]byte("x"), 500<<version)}))
			})
		}
		r.checkpoint()
		return r
	}
	r, peer := stored(3), stored(1)
	want := namedRows(r.Store, r.Store, nil)
	r.damageRow(want["ho"])
	must.Equal(t, maps.Equal(namedRows(r.Store, peer.Store, map[string]uint64{"o": 0}), want), true)
}
