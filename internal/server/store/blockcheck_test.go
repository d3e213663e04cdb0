package store_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Pebble would first search the block for a flipped bit, at each look-up, and then word the error itself.
func TestARottenValueIsReportedBeforePebbleSearchesIt(t *testing.T) {
	for _, size := range []int{4000, 30000, 1 << 20} {
		checkRottenValue(t, size)
	}
}

func checkRottenValue(t *testing.T, size int) {
	t.Helper()
	r, contents := newRig(t, 0), make([]byte, size)
	rand.Read(contents)
	contents[0] = 1 // No request starts with a zero byte, which marks a placeholder.
	r.entry(func() {
		must.Do(r.Record(&proof.Statement{Kind: proof.Receipt, Object: "o", Head: proof.Head{Version: 1}, Index: 1}, store.Request{Data: contents}))
	})
	r.checkpoint()
	r.restart()
	receipt := must.Get(r.Receipts("o", 1, 1))[0]
	must.Equal(t, string(must.Get(r.Request(&receipt))) == string(contents), true)

	r.crash()
	for _, name := range must.Get(r.fs.List("shard")) {
		if data := must.Get(io.ReadAll(must.Get(r.fs.Open("shard/" + name)))); bytes.Contains(data, contents) {
			data[bytes.Index(data, contents)+size/2] ^= 1
			must.Get(must.Get(r.fs.Create("shard/"+name, vfs.WriteCategoryUnspecified)).Write(data))
		}
	}
	must.Do(r.open())
	if _, err := r.Request(&receipt); !errors.Is(err, store.ErrCorrupt) || !strings.Contains(err.Error(), "fails its checksum") {
		t.Errorf("%d bytes: got %v", size, err)
	}
}
