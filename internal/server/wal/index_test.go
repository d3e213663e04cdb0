package wal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The index must say what a visit to every segment would.
func TestTheIndexAgreesWithTheSegments(t *testing.T) {
	const shards = 3
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newRig(t, seed)
		must.Do(r.run(time.Hour, func(l *Log, _ map[uint32]*Record) {
			var last [shards]uint64
			guard := l.Guard()
			must.Do(l.Write(1, []*Record{entries(shards, 1, 1, 0)}))
			for range 500 {
				shard, ids := random.Uint32N(shards), l.Segments()
				pins, id := l.Pins(shard), ids[random.IntN(len(ids))]
				write := func() {
					last[shard]++
					record := entries(shard, 1, last[shard], last[shard])
					record.Entries[0].Data = make([]byte, 2*leastGain)
					must.Do(l.Write(1, []*Record{record}))
				}
				steps := []func(){
					write, write, pins.PinAll, pins.UnweighAll, guard.Release,
					func() { guard.KeepThrough(id) },
					func() { pins.Pin(id) },
					func() { pins.Unpin(id) },
					func() { pins.Weigh(id, random.Int64N(leastGain)) },
					func() { pins.Weigh(id, 0) },
					func() { pins.Unweigh(id) },
					func() { pins.UnpinAllBut(func(other SegmentID) bool { return other == id }) },
					func() { l.Stored(shard, last[shard]) },
					func() { l.Stored(shard, random.Uint64N(last[shard]+1)) },
					func() { l.Condemn(SegmentID{1, id.Number / 2}) },
					func() { l.Drop(shard) },
					func() { collectAndCheck(t, l, guard) },
				}
				steps[random.IntN(len(steps))]()
				checkIndex(t, l, shard)
			}
		}))
	}
}

func collectAndCheck(t *testing.T, l *Log, guard *Guard) {
	var want []SegmentID
	for i, s := range l.segments {
		if i == len(l.segments)-1 || len(s.pinnedBy) > 0 || l.needed(s) || s.id.Compare(guard.through) <= 0 {
			want = append(want, s.id)
		}
	}
	must.Do(l.Collect())
	must.Equal(t, fmt.Sprint(l.Segments()), fmt.Sprint(want))
}

func checkIndex(t *testing.T, l *Log, shard uint32) {
	size := l.Pins(shard).Size()
	var needed, unpinned, evacuable segmentSet
	for _, s := range l.segments {
		var weight int64
		for _, w := range s.weights {
			weight += w
		}
		unweighed := slices.DeleteFunc(slices.Clone(s.pinnedBy), func(shard uint32) bool { _, ok := s.weights[shard]; return ok })
		must.Equal(t, s.weight, weight)
		must.Equal(t, s.unweighed, len(unweighed))
		needed.put(s, l.needed(s))
		unpinned.put(s, len(s.pinnedBy) == 0)
		evacuable.put(s, l.isEvacuable(s))
		if slices.Contains(s.pinnedBy, shard) {
			size -= s.size / int64(len(s.pinnedBy))
		}
	}
	must.Equal(t, size, 0)
	must.Equal(t, slices.Equal(l.neededSegments(), needed), true)
	must.Equal(t, slices.Equal(l.unpinned, unpinned), true)
	must.Equal(t, slices.Equal(l.evacuable, evacuable), true)
}

// agedLog has some dense segments, whose entries some stores all hold and point to.
func agedLog(t testing.TB, segments int, shards uint32) *Log {
	const size = 32 << 20
	l := newLog(must.Get(host.OpenDir(t.TempDir())), size)
	for n := range uint64(segments) {
		l.add(SegmentID{1, n + 1})
		s := l.segments[n]
		s.size, s.used = size, size
		for shard := range shards {
			l.note(s, entries(shard, 1, n+1, n+1))
			l.Pins(shard).Pin(s.id)
			l.Pins(shard).Weigh(s.id, size/int64(shards))
			l.Stored(shard, n+1)
		}
	}
	return l
}

// chores does what a replica's heartbeat, upkeep and checkpoint, and the start of a segment, do under the log's lock.
func chores(l *Log) {
	l.Pins(0).Size()
	l.Pins(0).Evacuees(1 << 40)
	l.Pins(0).HoldsOldest()
	l.Unstoring(l.Newest())
	l.firstBatch(nil)
	must.Do(l.Collect())
}

func TestChoresVisitNoSegmentThatIsSettled(t *testing.T) {
	l := agedLog(t, 100, 3)
	chores(l)
	clear(l.segments[1:99]) // A visit now panics.
	chores(l)
	must.Equal(t, l.Pins(0).Size(), 100*(32<<20/3))
}

func BenchmarkChores(b *testing.B) {
	for _, segments := range []int{300, 3000, 30000} {
		b.Run(fmt.Sprint("segments=", segments), func(b *testing.B) {
			l := agedLog(b, segments, 24)
			chores(l)
			for b.Loop() {
				chores(l)
			}
		})
	}
}
