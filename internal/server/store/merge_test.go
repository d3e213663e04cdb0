package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// agingStore takes a checkpoint for each entry, and compacts as a node's store does.
type agingStore struct {
	*Store
	commits, size int // Each entry has so many commits, of so many bytes.
	longestStep   time.Duration
}

func newAgingStore(t testing.TB, files vfs.FS, dir string, commits, size int) *agingStore {
	s := &agingStore{commits: commits, size: size, Store: must.Get(Open(Config{
		FS: files, Dir: dir, Bulk: 1536 << 10, Logger: slog.New(slog.DiscardHandler), Log: new(wal.Log).Pins(0), Elapsed: host.Real.Elapsed,
	}))}
	t.Cleanup(func() { must.Do(s.Close()) })
	return s
}

func (s *agingStore) reopen() {
	must.Do(s.Close())
	s.Store = must.Get(Open(s.config))
}

func (s *agingStore) checkpoint() {
	index := s.Stored().Index + 1
	s.Begin(Point{Index: index, Term: 1})
	for i := range s.commits {
		receipt := proof.Statement{Kind: proof.Receipt, Object: fmt.Sprint("o", i), Index: index, Head: proof.Head{Version: proof.Version(index)}}
		copy(receipt.ID[:], position(index<<26).appendTo(nil)) // IDs rise with time.
		must.Do(s.Record(&receipt, Request{Data: bytes.Repeat([]byte{byte(index) | 1}, s.size)}))
	}
	must.Do(s.Checkpoint()())
}

func (s *agingStore) keepUp() error {
	for step := s.NextUpkeep(math.MaxInt64); step != nil; step = s.NextUpkeep(math.MaxInt64) {
		began := time.Now()
		if _, _, err := step(); err != nil {
			return err
		}
		s.longestStep = max(s.longestStep, time.Since(began))
	}
	return nil
}

func (s *agingStore) tableCount() int { return len(must.Get(s.db.liveTables())) }

func (s *agingStore) rows() (all []string) {
	must.Do(scan(s.db.pebble, nil, nil, func(key, row []byte) error {
		all = append(all, fmt.Sprintf("%x=%x", key, row))
		return nil
	}))
	return all
}

func TestTablesStayFewHoweverManyCheckpointsAStoreTakes(t *testing.T) {
	s := newAgingStore(t, vfs.NewMem(), "shard", 10, 100)
	s.checkpoint()
	backup := s.db.pebble.NewSnapshot() // It must not hold merging up.
	s.db.snapshots.Store(backup, true)
	for range 400 {
		s.checkpoint()
		must.Do(s.keepUp())
		if count := s.tableCount(); count > 100 {
			t.Fatalf("%d checkpoints have left %d tables", s.Stored().Index, count)
		}
	}
}

func TestAnIdleStoreMergesTheTablesThatAnEarlierReleaseLeft(t *testing.T) {
	s := newAgingStore(t, vfs.NewMem(), "shard", 10, 100)
	for range 700 {
		s.checkpoint()
	}
	s.reopen()
	before, rows := s.tableCount(), s.rows()
	must.Do(s.keepUp())
	s.reopen()
	if after := s.tableCount(); before < 500 || after > surveyAfter {
		t.Errorf("%d tables have become %d", before, after)
	}
	must.Equal(t, slices.Equal(s.rows(), rows), true)
}

func TestMergingReportsDamageAndLeavesTheStoreItsCheckpoints(t *testing.T) {
	files := vfs.NewMem()
	s := newAgingStore(t, files, "shard", 1, 100)
	s.config.Tune = func(o *pebble.Options) { o.L0CompactionThreshold, o.L0CompactionFileThreshold = 1000, 1000 }
	s.reopen()
	for range 40 {
		s.checkpoint()
	}
	key := firstOf(20).key(recordsRow)
	name := must.Get(s.db.tablesFor(s.db.pebble, key, keyAfter(key)))[0]
	must.Equal(t, pebblefs.IsTable(name), true)
	table := must.Get(files.OpenReadWrite("shard/"+name, vfs.WriteCategoryUnspecified))
	must.Get(table.WriteAt([]byte("damage"), 30))
	must.Do(table.Close())
	s.reopen()
	must.Equal(t, IsDamage(s.keepUp()), true)
	must.Equal(t, s.CannotCompact(), false)
	s.checkpoint()
}

func TestAStoresSizeFollowsItsTables(t *testing.T) {
	s := newAgingStore(t, vfs.NewMem(), "shard", 10, 1000)
	s.config.Bulk = 1
	for range 2 { // The second start ingests its tables.
		for range 30 {
			s.checkpoint()
		}
		must.Do(s.db.compactAsOne(s.db.pebble, []byte{0}, []byte{0xff}))
		s.db.pebble.Metrics() // This waits until the compaction has sent its event.
		must.Equal(t, s.Size(), int64(must.Get(bytesBetween(s.db.pebble, []byte{0}, []byte{0xff}))))
		s.reopen()
	}
}

// BenchmarkAging reports the tables that checkpoints leave, and all bytes written to tables for each that is kept.
func BenchmarkAging(b *testing.B) {
	for _, load := range []struct{ checkpoints, commits int }{{500, 250}, {5000, 250}, {5000, 5}, {300, 5000}} {
		for _, upkeep := range []string{"never", "always", "afterwards"} {
			b.Run(fmt.Sprintf("checkpoints=%d/commits=%d/upkeep=%s", load.checkpoints, load.commits, upkeep), func(b *testing.B) {
				for b.Loop() {
					s := newAgingStore(b, vfs.Default, b.TempDir(), load.commits, 100)
					for i := range load.checkpoints {
						s.checkpoint()
						if upkeep == "always" || upkeep == "afterwards" && i == load.checkpoints-1 {
							must.Do(s.keepUp())
						}
					}
					total := s.db.pebble.Metrics().Total()
					written := total.TableBytesCompacted + total.TableBytesFlushed - total.TableBytesIn + total.TableBytesIngested
					b.ReportMetric(float64(s.tableCount()), "tables")
					b.ReportMetric(float64(s.Size())/(1<<20), "MiB-kept")
					b.ReportMetric(float64(written)/(1<<20), "MiB-written")
					b.ReportMetric(float64(s.longestStep.Milliseconds()), "ms-longest-step")
				}
			})
		}
	}
}
