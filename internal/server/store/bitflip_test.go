package store_test

import (
	"bytes"
	"crypto/subtle"
	"maps"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// unflippedRecords returns a store's rows of records, or nil if it has damage that no chain confirms.
func unflippedRecords(s *store.Store) map[string]string {
	snapshot, all := must.Get(s.Snapshot(0)), map[string]string{}
	defer snapshot.Close()
	for !snapshot.AtNamed() {
		rows, err := snapshot.Next(1 << 20)
		if err != nil {
			more, moved := snapshot.Correct(1 << 20)
			if rows = append(rows, more...); !moved {
				return nil
			}
		}
		for _, row := range rows {
			if row.Key[0] == 'r' {
				all[string(row.Key)] = string(row.Value)
			}
		}
	}
	return all
}

func TestAChainConfirmsOnlyABitThatHadFlipped(t *testing.T) {
	want := unflippedRecords(storedInSmallBlocks(t, 10).Store)
	row, confirmed := want[slices.Sorted(maps.Keys(want))[3]], 0
	for offset := 0; offset < min(len(row), 300); offset += 2 {
		if got := unflippedRecords(garbled(t, row, offset, 1)); got != nil {
			must.Equal(t, maps.Equal(got, want), true)
			confirmed++
		}
		must.Equal(t, unflippedRecords(garbled(t, row, offset, 0xf1, 0x76, 0xec, 0x05)) == nil, true) // A CRC-32C takes that for the next bit.
	}
	t.Log(confirmed, "bits were confirmed in a row of", len(row), "bytes")
	must.Equal(t, confirmed >= 20, true)
}

// garbled returns a store, open for reading, in which the bytes from some offset to a row on have been XORed with others.
func garbled(t *testing.T, row string, offset int, change ...byte) *store.Store {
	r := storedInSmallBlocks(t, 10)
	r.crash()
	for _, path := range r.files(".sst") {
		if data := r.read(path); bytes.Contains(data, []byte(row)) {
			rest := data[bytes.Index(data, []byte(row))+offset:]
			subtle.XORBytes(rest, rest, change)
			r.overwrite(path, data)
		}
	}
	r.config.FS = r.fs
	r.Store = must.Get(store.OpenReadOnly(r.config))
	return r.Store
}
