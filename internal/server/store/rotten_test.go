package store_test

import (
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

// Pebble would first search the block for a flipped bit, which takes it many seconds, and then word the error itself.
func TestALargeRottenValueIsReportedBeforePebbleSearchesIt(t *testing.T) {
	r, contents := newRig(t, 0), make([]byte, 1<<20)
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
		if data := must.Get(io.ReadAll(must.Get(r.fs.Open("shard/" + name)))); len(data) > len(contents) {
			data[len(contents)/2] ^= 1
			must.Get(must.Get(r.fs.Create("shard/"+name, vfs.WriteCategoryUnspecified)).Write(data))
		}
	}
	must.Do(r.open())
	if _, err := r.Request(&receipt); !errors.Is(err, store.ErrCorrupt) || !strings.Contains(err.Error(), "a large block") {
		t.Errorf("got %v", err)
	}
}
