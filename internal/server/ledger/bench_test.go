package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The load is that of docs/performance.md, and the sizes are a node's defaults.
const (
	benchShards, benchObjects, benchContents = 3, 60_000, 1 << 10
	benchSegment, benchCheckpoint            = 32 << 20, 192 << 20
)

// BenchmarkApply measures what a commit costs one node once its entry is committed: applying it, checkpoints and compactions.
// The log is written beforehand, in the temporary directory, at 1.4 KB a commit. Run it with -benchtime 1000000x.
func BenchmarkApply(b *testing.B) {
	b.Run("contents stay in the log", func(b *testing.B) { benchmarkApply(b, true) })
	b.Run("contents are copied", func(b *testing.B) { benchmarkApply(b, false) })
}

func benchmarkApply(b *testing.B, dense bool) {
	log, _, err := wal.Open(must.Get(host.OpenDir(b.TempDir())), benchSegment)
	must.Do(err)
	defer log.Close()
	cache, keyring := pebble.NewCache(128<<20), control.Rotation(nil, roots, false).Rotate.To
	defer cache.Unref()
	var written atomic.Int64
	var shards [benchShards]*benchShard
	for i := range shards {
		c := storetest.Config(countingFS{vfs.Default, &written})
		c.Dir, c.Cache, c.Log, c.Bulk = b.TempDir(), cache, log.Pins(uint32(i)), benchCheckpoint/128
		s := &benchShard{Ledger: must.Get(Open(&pb.ShardInfo{Id: 1, Last: math.MaxUint64}, must.Get(store.Open(c)), roots))}
		defer s.store.Close()
		s.apply([]store.Request{{Data: must.Get(install(keyring).MarshalVT())}})
		shards[i] = s
	}
	entries := makeEntries(b.N, keyring.Active)
	if dense {
		writeEntries(log, entries)
	}

	var applying, longest time.Duration
	runtime.GC()
	b.ReportAllocs()
	b.ResetTimer()
	began := must.Get(must.Get(procfs.Self()).Stat()).CPUTime()
	for i, requests := range entries {
		s, start := shards[i%benchShards], time.Now()
		if s.apply(requests); !s.result.Committed {
			b.Fatalf("entry %d: %+v", i, s.result)
		}
		write := func() error { return nil }
		if s.unstored > benchCheckpoint/benchShards*3/4 || i >= len(entries)-benchShards {
			s.unstored, write = 0, s.store.Checkpoint()
		}
		took := time.Since(start)
		applying, longest = applying+took, max(longest, took)
		must.Do(write())
	}
	b.StopTimer()
	n := float64(b.N)
	b.ReportMetric((must.Get(must.Get(procfs.Self()).Stat()).CPUTime()-began)*1e9/n, "cpu-ns/op")
	b.ReportMetric(readHeads(shards), "read-ns")
	b.ReportMetric(float64(applying)/n, "loop-ns/op")
	b.ReportMetric(float64(longest.Microseconds()), "longest-µs")
	b.ReportMetric(float64(written.Load())/n, "stored-B/op")
	b.ReportMetric(float64(len(entries[len(entries)-1][0].Data)), "logged-B/op")
}

// readHeads reads each object's last receipt and its contents, in no order, and returns the nanoseconds that one takes.
func readHeads(shards [benchShards]*benchShard) float64 {
	start, read := time.Now(), 0
	for _, n := range rand.Perm(benchObjects) {
		s, name := shards[n%benchShards].store, benchName(n)
		if version := must.Get(s.Object(name)).Head.Version; version > 0 {
			must.Get(s.Request(new(must.Get(s.ByVersion(name, version)))))
			read++
		}
	}
	return float64(time.Since(start)) / float64(read)
}

func benchName(n int) string { return fmt.Sprintf("bench/%07d", n) }

// benchShard applies entries as a node does.
type benchShard struct {
	*Ledger
	index    uint64
	unstored int
	decoder  pb.RequestDecoder
	result   Result
}

func (s *benchShard) apply(requests []store.Request) {
	s.index++
	s.store.Begin(store.Point{Index: s.index, Term: 1})
	s.store.Warm(requests)
	for _, r := range requests {
		at := Position{Index: s.index, TimeMillis: now.UnixMilli(), Place: r.Place, Checksum: r.Checksum}
		must.Do(s.Apply(must.Get(s.decoder.Decode(r.Data)), r.Data, at, &s.result))
		s.unstored += len(r.Data)
	}
}

// makeEntries returns entries of 50 to 200 admitted commits, for each shard in turn. Objects are drawn by Zipf 0.9,
// and none comes twice in an entry. Applying opens no seal, so the seals are only of the right size.
func makeEntries(commits int, generation uint64) (entries [][]store.Request) {
	random, weights, heads := rand.New(rand.NewPCG(1, 1)), make([]float64, benchObjects/benchShards), make([]proof.Head, benchObjects)
	var total float64
	for i := range weights {
		total += math.Pow(float64(i*benchShards+1), -0.9)
		weights[i] = total
	}
	filler := slices.Repeat([]byte{1}, benchContents+seal.Overhead)
	hash, fence := proof.Hash(filler), &pb.Writer{Number: 1, Nonce: math.MaxUint64}
	for made := 0; made < commits; {
		var requests []store.Request
		size, taken := min(50+random.IntN(151), commits-made), map[int]bool{}
		data := make([]byte, 0, size*(benchContents+400))
		for len(requests) < size {
			// The multiplier keeps the busy objects from being neighbours by name.
			n := sort.SearchFloat64s(weights, random.Float64()*total)*7919%len(weights)*benchShards + len(entries)%benchShards
			if taken[n] {
				continue
			}
			taken[n], made = true, made+1
			head, id := heads[n], proof.NewID(now.Add(time.Duration(len(entries))*time.Millisecond))
			t := &pb.Transaction{
				Id: id[:], Digest: hash[:], Binding: hash[:], Expected: head.Message(), Writer: fence, Ciphertext: filler,
				Wraps: []*pb.Wrap{{Generation: generation, DataKey: filler[:seal.KeySize+seal.Overhead]}, {Generation: generation + 1, Hash: hash[:]}},
			}
			request := &pb.Request{Object: benchName(n), Seen: t.Expected, Call: &pb.Request_Commit{Commit: t}}
			if head.Version == 0 {
				t.Replaces = new(pb.Writer)
			}
			start := len(data)
			data = append(data, must.Get(request.MarshalVT())...)
			requests = append(requests, store.Request{Data: data[start:], Checksum: store.Checksum(data[start:])})
			receipt := proof.Statement{
				ID: id, Binding: hash, Digest: hash, Previous: head.Hash, Head: proof.Head{Version: head.Version + 1}, KeyGeneration: proof.KeyGeneration(generation),
			}
			heads[n] = proof.Head{Version: head.Version + 1, Hash: receipt.Link()}
		}
		entries = append(entries, requests)
	}
	return entries
}

// writeEntries puts the requests in a log, and notes their places.
func writeEntries(log *wal.Log, entries [][]store.Request) {
	for i, requests := range entries {
		record := &wal.Record{Kind: wal.Reset, Promise: &pb.Promise{Shard: uint32(i % benchShards)}}
		for _, r := range requests {
			record.Entries = append(record.Entries, &raftpb.Entry{Data: r.Data})
		}
		must.Do(log.Write(1, []*wal.Record{record}))
		for j := range requests {
			requests[j].Place = record.Places[j]
		}
	}
}

// countingFS counts the bytes that are written to new files.
type countingFS struct {
	vfs.FS
	written *atomic.Int64
}

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return countingFile{f, fs.written}, err
}

type countingFile struct {
	vfs.File
	written *atomic.Int64
}

func (f countingFile) Write(b []byte) (int, error) {
	f.written.Add(int64(len(b)))
	return f.File.Write(b)
}
