package store_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// One operation sweeps 100,000 commits of 100 bytes to 66,000 objects, which is a shard's part of the long run's load.
func BenchmarkSweep(b *testing.B) {
	const entries, perEntry, size = 500, 200, 350
	log, _, err := wal.Open(must.Get(host.OpenDir(b.TempDir())), 32<<20)
	must.Do(err)
	var clock time.Duration
	cache := pebble.NewCache(128 << 20)
	defer cache.Unref()
	s := must.Get(store.Open(store.Config{
		FS: vfs.Default, Dir: b.TempDir(), Cache: cache, Logger: slog.New(slog.DiscardHandler), Log: log.Pins(0), Bulk: 1500 << 10,
		Elapsed: func() time.Duration { return clock },
	}))
	defer s.Close()
	random, data, index := rand.New(rand.NewPCG(1, 1)), make([]byte, perEntry*size), uint64(0)
	for i := range data {
		data[i] = byte(1 + i%255)
	}
	for range b.N {
		b.StopTimer()
		for range entries {
			index++
			record := &wal.Record{Kind: wal.Append, Promise: &pb.Promise{LastIndex: index}, Entries: []*raftpb.Entry{{Data: data}}}
			must.Do(log.Write(1, []*wal.Record{record}))
			s.Begin(store.Point{Index: index, Term: 1})
			s.Retain(store.Retention{Contents: time.Minute})
			for i := range perEntry {
				name, request := fmt.Sprint("bench/", int(66_000*random.Float64()*random.Float64())), data[i*size:][:size]
				head := must.Get(s.Object(name)).Head
				receipt := proof.Statement{Kind: proof.Receipt, Object: name, ID: proof.NewID(time.Now()), Previous: head.Hash, Head: proof.Head{Version: head.Version + 1}, Index: index}
				must.Do(s.Record(&receipt, store.Request{Data: request, Place: record.Places[0].Plus(i * size), Checksum: store.Checksum(request)}))
			}
		}
		must.Do(s.Checkpoint()())
		log.Stored(0, index)
		must.Do(log.Collect())
		clock += time.Hour
		b.StartTimer()
		must.Do(s.Collect())
	}
}
