package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The replica has promised an entry since it read its peers' copies.
func TestAStoreThatIsKeptAfterAllGoesBackToItsCheckpoint(t *testing.T) {
	log, _, err := wal.Open(must.Get(host.OpenDir(t.TempDir())), 1<<20)
	must.Do(err)
	r := newReplica(Config{
		Runtime: host.Real, Logger: slog.New(slog.DiscardHandler), Log: &anchoredlog.Log{WAL: log}, Store: storetest.Config(vfs.NewMem()),
	}, &pb.Promise{Shard: 1, LastIndex: 3})
	must.Do(r.openInPlace())
	defer r.Close()
	s := r.currentStore()
	s.Begin(store.Point{Index: 1, Term: 1})
	s.SetValue("v", []byte("stored"))
	must.Do(s.Checkpoint()())
	s.Begin(store.Point{Index: 2, Term: 1})
	s.SetValue("v", []byte("applied"))

	must.Do(r.deleteStore(&Replacement{store: s, index: 2}))
	must.Equal(t, string(must.Get(r.currentStore().Value("v"))), "stored")
}
