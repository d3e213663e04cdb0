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
func namedRows(own, peer *store.Store) map[string]string {
	ours, theirs := must.Get(own.Snapshot(0)), must.Get(peer.Snapshot(0))
	defer ours.Close()
	defer theirs.Close()
	all := map[string]string{}
	for ours.SkipToNamed(); !ours.Done(); {
		rows, err := ours.Next(200)
		if err != nil {
			more, moved := ours.TakePatch(must.Get(theirs.Patch(ours.NamedFrom(), ours.Index, 300)))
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
		want := namedRows(twin.Store, twin.Store)
		for n := range objects {
			r := storedInSmallBlocks(t, index)
			r.damageRow(want[fmt.Sprint("hobject-", n)])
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

// Dropped contents have no row, so a look-up of them meets the damaged block of a head's contents.
func TestACopyPastDamageCallsNoDroppedContentsLost(t *testing.T) {
	r := newRig(t, retention)
	r.apply(12)
	r.checkpoint()
	r.clock += 10 * retention
	must.Do(r.Collect())
	head := must.Get(r.ByVersion("object-2", must.Get(r.Object("object-2")).Head.Version))
	r.damageRow(string(must.Get(r.Request(&head))))
	own, lost := must.Get(r.Snapshot(0)), 0
	for own.PastDamage = true; !own.Done(); {
		for _, row := range must.Get(own.Next(1 << 20)) {
			if _, is := store.Lost(row); is {
				lost++
			}
		}
	}
	if lost == 0 || lost > objects {
		t.Errorf("%d contents are called lost, and only the %d heads had any", lost, objects)
	}
}

// A sweep's deletions lie in one block, whose range spans the older contents that stay.
func TestADamagedTableOfDeletionsHidesNoContents(t *testing.T) {
	t.Run("damaged", func(t *testing.T) { damageDeletions(t, false) })
	t.Run("missing", func(t *testing.T) { damageDeletions(t, true) })
}

func damageDeletions(t *testing.T, missing bool) {
	r := newRig(t, retention)
	commit := func(version proof.Version, objects ...int) {
		for _, n := range objects {
			r.entry(func() {
				r.Retain(store.Retention{Contents: retention})
				receipt := proof.Statement{Kind: proof.Receipt, Object: fmt.Sprint(n), Head: proof.Head{Version: version}}
				must.Do(r.Record(&receipt, store.Request{Data: fmt.Append(nil, "contents ", n, version)}))
			})
		}
		r.checkpoint()
	}
	commit(1, 0, 1, 2, 3)
	commit(2, 0, 3)
	before := r.files(".sst")
	r.clock += 10 * retention
	must.Do(r.Collect())
	r.crash()
	for _, path := range r.files(".sst") {
		if data := r.read(path); !slices.Contains(before, path) && bytes.Contains(data[:100], []byte("c\x00\x00\x00")) {
			clear(data[:16])
			if r.overwrite(path, data); missing {
				must.Do(r.fs.Remove(path))
			}
		}
	}
	r.config.FS = r.fs
	r.Store = must.Get(store.OpenReadOnly(r.config))
	own, sent := must.Get(r.Snapshot(0)), ""
	_, err := own.Next(1 << 20)
	must.Equal(t, store.IsDamage(err), true)
	for own.PastDamage = true; !own.Done(); {
		for _, row := range must.Get(own.Next(1 << 20)) {
			if index, is := store.EntryOfContents(row); is {
				sent += string(row.Value) + ", "
				mending, _ := r.Contents(store.Chunk(index * store.MaxRecords))
				must.Equal(t, len(mending), 1)
			}
		}
	}
	must.Equal(t, sent, "contents 1 1, contents 2 1, contents 0 2, contents 3 2, ")
}

// An iterator starts by reading the first block of every table that may overlap another.
func TestADamagedTableHidesNoEarlierRecords(t *testing.T) {
	records := func(s *store.Store) (found int, _ error) {
		own := must.Get(s.Snapshot(0))
		for own.PastDamage = true; !own.AtNamed(); {
			rows, err := own.Next(1 << 20)
			for _, row := range rows {
				if row.Key[0] == 'r' {
					found++
				}
			}
			if err != nil {
				return found, err
			}
		}
		return found, nil
	}
	r := newRig(t, 0)
	r.apply(5)
	r.checkpoint()
	want, before := must.Get(records(r.Store)), r.files(".sst")
	r.restart() // The next records get a table of their own, in another level.
	r.apply(12)
	r.checkpoint()
	must.Do(r.Close())
	for _, path := range r.files(".sst") {
		if data := r.read(path); !slices.Contains(before, path) && bytes.Contains(data[:200], []byte("r\x00\x00\x00\x00\x00")) {
			clear(data[:16])
			r.overwrite(path, data)
		}
	}
	r.Store = must.Get(store.OpenReadOnly(r.config))
	got, err := records(r.Store)
	must.Equal(t, store.IsDamage(err), true)
	must.Equal(t, got, want)
}
