// Package storetest opens stores for tests.
package storetest

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Config is that of a store with no log to point into, so it copies all contents.
func Config(fs vfs.FS) store.Config {
	return store.Config{FS: fs, Dir: "shard", Bulk: 1 << 10, Logger: slog.New(slog.DiscardHandler), Log: new(wal.Log).Pins(0), Elapsed: host.Real.Elapsed}
}
