package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A segment takes two small batches.
const segmentSize = 2 * host.BlockSize

func dataOf(index, term uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d.%d ", index, term), 100)
}

// entries is a write of the entries from first to last.
func entries(shard uint32, term, first, last uint64) *Record {
	r := &Record{Kind: Append, Promise: &pb.Promise{Shard: shard, Term: term, LastIndex: last, LastTerm: term}}
	for index := first; index <= last; index++ {
		r.Entries = append(r.Entries, &raftpb.Entry{Index: &index, Term: &term, Data: dataOf(index, term)})
	}
	return r
}

// rig is a disk, on which each run is a process with a higher incarnation.
type rig struct {
	*machine.World
	t    *testing.T
	disk *machine.Disk
	runs uint64
}

func newRig(t *testing.T, seed uint64) *rig {
	w := machine.NewWorld(t, seed)
	return &rig{World: w, t: t, disk: w.NewDisk("log")}
}

func (r *rig) run(limit time.Duration, steps func(l *Log, replayed map[uint32]*Record)) (err error) {
	r.runs++
	r.NewMachine("node").Do(pki.Identity{}, limit, func(p *machine.Process) {
		var l *Log
		var replayed map[uint32]*Record
		if l, replayed, err = Open(p.Dir(r.disk), segmentSize); err == nil {
			steps(l, replayed)
		}
	})
	return err
}

// write is one run, with a batch for each record.
func (r *rig) write(records ...*Record) {
	must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
		for _, record := range records {
			must.Do(l.Write(r.runs, []*Record{record}))
		}
	}))
}

// replay returns a shard's log, after checking its data and where that lies.
func (r *rig) replay(shard uint32) (log *Record) {
	must.Do(r.run(time.Minute, func(_ *Log, replayed map[uint32]*Record) { log = replayed[shard] }))
	if log == nil {
		return &Record{Promise: new(pb.Promise)}
	}
	for i, e := range log.Entries {
		want, at := dataOf(e.GetIndex(), e.GetTerm()), log.Places[i]
		must.Equal(r.t, string(e.Data), string(want))
		must.Equal(r.t, bytes.HasPrefix(r.disk.Durable(at.Segment.String())[at.Offset:], want), true)
		must.Equal(r.t, e.GetIndex(), log.Promise.LastIndex-uint64(len(log.Entries)-1-i))
	}
	return log
}

// holds checks a shard's entries, each as index.term, and then its promised last index.
func (r *rig) holds(shard uint32, want string) {
	r.t.Helper()
	log := r.replay(shard)
	var got strings.Builder
	for _, e := range log.Entries {
		fmt.Fprintf(&got, "%d.%d ", e.GetIndex(), e.GetTerm())
	}
	must.Equal(r.t, fmt.Sprint(&got, "to ", log.Promise.LastIndex), want)
}

func TestReplay(t *testing.T) {
	r := newRig(t, 1)
	r.write(entries(1, 1, 1, 3), entries(2, 1, 1, 1), entries(1, 1, 4, 4))
	r.holds(1, "1.1 2.1 3.1 4.1 to 4")
	r.write(entries(1, 2, 3, 3))
	r.holds(1, "1.1 2.1 3.2 to 3")

	reset := entries(1, 3, 3, 4)
	reset.Kind = Reset
	r.write(reset)
	r.holds(1, "3.3 4.3 to 4")
	r.holds(2, "1.1 to 1")

	r.write(entries(3, 1, 1, 40)) // larger than a segment
	must.Equal(t, len(r.replay(3).Entries), 40)
}

func TestSegmentGoesOnlyOnceEveryStoreHasItsEntries(t *testing.T) {
	r := newRig(t, 1)
	r.write(entries(2, 1, 1, 1), entries(1, 1, 1, 1), entries(1, 1, 2, 2), entries(1, 1, 3, 3), entries(1, 1, 4, 4), entries(1, 1, 5, 5))
	collect := func(stored1, stored2, next uint64) int {
		must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
			l.Stored(1, stored1)
			l.Stored(2, stored2)
			must.Do(l.Write(r.runs, []*Record{entries(1, 1, next, next)}))
			must.Do(l.Collect())
		}))
		return len(r.disk.Names())
	}
	must.Equal(t, collect(4, 0, 6), 3) // the idle shard holds on to its own segment, and no other
	r.holds(1, "4.1 5.1 6.1 to 6")
	r.holds(2, "1.1 to 1")
	must.Equal(t, collect(6, 1, 7), 1)
	r.holds(1, "7.1 to 7")
	r.holds(2, "to 1") // its promise outlives its entries
}

func TestPinnedSegmentStays(t *testing.T) {
	r := newRig(t, 1)
	first := entries(1, 1, 1, 1)
	r.write(first)
	must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
		at, pins := first.Places[0], l.Pins(1)
		pins.Pin(at.Segment)
		l.Pins(2).Pin(at.Segment)
		l.Stored(1, 1)
		must.Do(l.Write(r.runs, []*Record{entries(1, 1, 2, 2)}))
		l.Pins(2).UnpinAllBut(func(SegmentID) bool { return false })
		must.Do(l.Collect())
		must.Equal(t, string(must.Get(pins.Read(at, 4))), "1.1 ")
		pins.Unpin(at.Segment)
		must.Do(l.Collect())
		_, err := pins.Read(at, 4)
		must.Equal(t, err, ErrMissing)
	}))
}

// Each run dies at a random moment, sometimes by a failed write, and mostly with a loss of power.
func TestWhatWasWrittenSurvivesCrashes(t *testing.T) {
	r := newRig(t, 1)
	var promised uint64 // by a write that returned, or by a replay
	failures := 0
	for range 300 {
		r.After(r.Between(time.Millisecond, 30*time.Millisecond), func() { r.disk.FailNext = machine.Failure(r.Rand.IntN(3)) })
		_ = r.run(r.Between(time.Millisecond, 10*time.Millisecond), func(l *Log, replayed map[uint32]*Record) {
			var last uint64
			if log := replayed[1]; log != nil {
				last = log.Promise.LastIndex
				must.Equal(t, len(log.Entries) >= int(min(last, 3)), true)
			}
			must.Equal(t, last >= promised, true)
			for promised = last; ; promised++ {
				l.Stored(1, max(promised, 3)-3)
				if l.Write(r.runs, []*Record{entries(1, 1, promised+1, promised+1)}) != nil || l.Collect() != nil {
					failures++
					return
				}
			}
		})
		if r.Chance(0.7) {
			r.disk.LosePower()
		}
	}
	if promised < 300 || failures < 10 {
		t.Errorf("only %d writes and %d failures", promised, failures)
	}
}

// Entries 3 and 4 were replaced in the middle segment. Whatever is damaged, the old ones must not pass for the new.
func TestDamageLeavesAnOlderPromiseOrAShorterRun(t *testing.T) {
	r := newRig(t, 1)
	r.write(entries(1, 1, 1, 2), entries(1, 1, 3, 4), entries(1, 2, 3, 3), entries(1, 2, 4, 4), entries(1, 2, 5, 5), entries(1, 2, 6, 6))
	intact := r.disk
	names := intact.Names()
	for block, want := range []string{
		"3.2 4.2 5.2 6.2 to 6", "3.2 4.2 5.2 6.2 to 6", "5.2 6.2 to 6", "5.2 6.2 to 6", "1.1 2.1 3.2 4.2 to 4", "1.1 2.1 3.2 4.2 5.2 to 5",
	} {
		start := block % 2 * host.BlockSize
		for _, damage := range []func([]byte) []byte{
			func(b []byte) []byte { b[start+4] ^= 1; return b },   // its length
			func(b []byte) []byte { b[start+200] ^= 1; return b }, // an entry
			func(b []byte) []byte { return b[:start+100] },
			func(b []byte) []byte { copy(b[start:], intact.Durable(names[(block/2+1)%3])[start:]); return b }, // a misdirected write
		} {
			r.disk = intact.Copy()
			r.disk.Damage(names[block/2], damage)
			r.holds(1, want)
		}
	}
	r.disk = intact.Copy()
	r.disk.Delete(names[1])
	r.holds(1, "5.2 6.2 to 6")
}

// framed gives a batch's body a right header.
func framed(format uint32, body []byte, at Place) []byte {
	b := slices.Concat(make([]byte, batchHeader), body)
	binary.BigEndian.PutUint32(b[4:], uint32(len(b)))
	binary.BigEndian.PutUint32(b[8:], format)
	binary.BigEndian.PutUint32(b, checksum(at, b[4:]))
	return b
}

func TestNewerFormatIsRefused(t *testing.T) {
	r := newRig(t, 1)
	r.write(entries(1, 1, 1, 1))
	r.disk.Damage(r.disk.Names()[0], func([]byte) []byte { return framed(Format+1, nil, Place{Segment: SegmentID{1, 1}}) })
	must.Fail(t, r.run(time.Minute, nil), fmt.Sprint("the log has format ", Format+1))
}

// Whatever is read can be written again, and each entry lies where its place says.
func FuzzBatch(f *testing.F) {
	encode := func(b batch) []byte {
		data := must.Get(b.encode(make([]byte, b.sizeBound()), Place{}))
		return data[:binary.BigEndian.Uint32(data[4:])]
	}
	seed := encode(batch{[]SegmentID{{1, 2}}, []*Record{entries(1, 1, 1, 2), entries(2, 1, 1, 0)}})[batchHeader:]
	f.Add(seed)
	f.Add(seed[:40])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _, _ = readBatch(bytes.NewReader(body), int64(len(body)), Place{})
		data := framed(Format, body, Place{})
		b, err := decode(data, Place{})
		if err != nil {
			return
		}
		for _, r := range b.records {
			for i, e := range r.Entries {
				must.Equal(t, bytes.HasPrefix(data[r.Places[i].Offset:], e.Data), true)
			}
			r.Kind &= 0x7f // a kind is one byte
		}
		again := encode(b)
		must.Equal(t, string(encode(must.Get(decode(again, Place{})))), string(again))
	})
}

func TestScannerReadsWhatWasWrittenInAnyOrder(t *testing.T) {
	r := newRig(t, 1)
	must.Do(r.run(time.Minute, func(l *Log, _ map[uint32]*Record) {
		scanner := l.Pins(1).Scanner()
		var written []*Record
		check := func(w *Record) {
			for i, e := range w.Entries {
				if got := must.Get(scanner.Read(w.Places[i], len(e.Data))); !bytes.Equal(got, e.Data) {
					t.Errorf("entry %d reads as %.20q", e.GetIndex(), got)
				}
			}
		}
		for first := uint64(1); first < 10; first += 2 {
			w := entries(1, 1, first, first+1)
			must.Do(l.Write(r.runs, []*Record{w}))
			check(w) // the window must not hold what was there before this write
			written = append(written, w)
		}
		for _, w := range slices.Backward(written) {
			check(w)
		}
		for _, at := range []Place{written[0].Places[0].Plus(segmentSize), {Segment: SegmentID{9, 9}}} {
			_, err := scanner.Read(at, 10)
			must.Fail(t, err, ErrMissing.Error())
		}
	}))
}
