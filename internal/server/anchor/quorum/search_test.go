//go:build !race

package quorum

import (
	"flag"
	"fmt"
	"hash/maphash"
	"strings"
	"testing"
)

// The search shares nothing between goroutines, so it is not built for the race detector.
var (
	medium = flag.Bool("medium", false, "search within wider bounds too, which takes a few minutes")
	large  = flag.Bool("large", false, "search within the widest bounds too, which takes about an hour and over 10 GB")
)

func TestNoStateWithinTheBoundsLosesAPromise(t *testing.T) {
	all := []bounds{
		{anchors: 3, processes: 2, reboots: 1},
		{anchors: 3, processes: 1, reboots: 2, words: 1},
		{anchors: 3, processes: 1, twins: 2},
		{anchors: 4, processes: 1, reboots: 2},
		{anchors: 5, processes: 1, reboots: 1},
		{anchors: 6, processes: 1, reboots: 1},
		{anchors: 9, processes: 1, reboots: 1},
		{anchors: 3, processes: 2, relays: true},
		{anchors: 3, processes: 1, reboots: 1, relays: true},
	}
	if *medium || *large {
		all = append(all, []bounds{
			{anchors: 3, processes: 2, reboots: 2},
			{anchors: 3, processes: 1, reboots: 1, twins: 1, words: 1},
			{anchors: 4, processes: 1, reboots: 1, twins: 1, replacement: true},
			{anchors: 4, processes: 1, reboots: 1, twins: 1},
			{anchors: 4, processes: 1, twins: 2},
			{anchors: 5, processes: 1, reboots: 2},
			{anchors: 3, processes: 2, reboots: 1, relays: true},
			{anchors: 3, processes: 2, reboots: 2, relays: true},
			{anchors: 3, processes: 3, relays: true},
			{anchors: 3, processes: 1, reboots: 2, words: 1, relays: true},
			{anchors: 3, processes: 1, reboots: 1, twins: 1, relays: true},
			{anchors: 5, processes: 1, reboots: 1, relays: true},
			{anchors: 6, processes: 1, reboots: 1, relays: true},
			{anchors: 9, processes: 1, reboots: 1, relays: true},
		}...)
	}
	if *large {
		all = append(all, []bounds{
			{anchors: 3, processes: 2, reboots: 3},
			{anchors: 3, processes: 3, reboots: 1},
			{anchors: 3, processes: 2, reboots: 2, words: 1},
			{anchors: 3, processes: 1, reboots: 3, words: 2},
			{anchors: 3, processes: 2, reboots: 1, twins: 1},
			{anchors: 3, processes: 1, reboots: 1, twins: 2},
			{anchors: 3, processes: 1, reboots: 2, twins: 1, words: 1},
			{anchors: 4, processes: 2, reboots: 2},
			{anchors: 4, processes: 1, reboots: 2, words: 1},
			{anchors: 5, processes: 2, reboots: 1},
			{anchors: 5, processes: 1, reboots: 1, twins: 1},
			{anchors: 6, processes: 2, reboots: 1},
			{anchors: 6, processes: 1, reboots: 2},
			{anchors: 6, processes: 1, reboots: 1, twins: 1, replacement: true},
		}...)
	}
	for _, b := range all {
		t.Run(b.String(), func(t *testing.T) {
			t.Parallel()
			found := search(b)
			if found.trace != nil {
				t.Fatal(strings.Join(found.trace, "\n"))
			}
			if t.Logf("%d states", found.states); !found.exhausted {
				t.Error("no run has used every fault, and had the last promise acknowledged")
			}
		})
	}
}

func TestTheSearchBreaksEveryUnsafeVariant(t *testing.T) {
	all := []bounds{
		{anchors: 3, processes: 1, reboots: 1, flaw: noRanks},
		{anchors: 3, processes: 1, reboots: 1, flaw: ranklessWrites},
		{anchors: 3, processes: 1, reboots: 1, twins: 1, flaw: ranklessFills},
		{anchors: 3, processes: 2, reboots: 1, flaw: nodesRefill},
		{anchors: 3, processes: 1, reboots: 1, flaw: fewerPeers},
		{anchors: 5, processes: 1, reboots: 1, flaw: fewerPeers},
		{anchors: 3, processes: 1, reboots: 2, words: 1, flaw: lateSync},
		{anchors: 3, processes: 1, reboots: 2, words: 1, flaw: falseWord},
		{anchors: 3, processes: 1, reboots: 3, words: 2, flaw: shortWord},
		{anchors: 3, processes: 1, reboots: 1, twins: 1, words: 1, flaw: freshCopy},
		{anchors: 4, processes: 1, reboots: 1, twins: 1, flaw: halfForAll},
		{anchors: 3, processes: 1, reboots: 1, relays: true, flaw: ranklessRelays},
		{anchors: 3, processes: 2, relays: true, flaw: refusedRelays},
		{anchors: 3, processes: 2, relays: true, flaw: mixedRelays},
		{anchors: 3, processes: 1, relays: true, flaw: fewerRelays},
	}
	if *large {
		all = append(all, bounds{anchors: 3, processes: 1, reboots: 2, twins: 1, words: 1, flaw: earlyWord})
	}
	for _, b := range all {
		t.Run(b.String(), func(t *testing.T) {
			t.Parallel()
			found := search(b)
			if t.Log(strings.Join(found.trace, "\n")); found.trace == nil {
				t.Errorf("all %d states hold", found.states)
			}
		})
	}
}

func (b bounds) String() string {
	twins := "twins"
	if b.replacement {
		twins = "replacements"
	}
	anchors := "anchors"
	if b.relays {
		anchors += " that relay"
	}
	return strings.TrimSpace(fmt.Sprintf("%d %s, %d processes, %d reboots, %d %s, %d words %s", b.anchors, anchors, b.processes, b.reboots, b.twins, twins, b.words, b.flaw))
}

type result struct {
	states    int
	exhausted bool     // Some state has spent every reboot and word, and has the last process's promise acknowledged.
	trace     []string // These steps lead to a state that is wrong.
}

// search visits every state, depth first. It tells states apart by hashes of 64 bits.
func search(b bounds) (r result) {
	m, seen := &model{bounds: b}, map[uint64]struct{}{}
	var path []step
	m.emit = func(w *world, s step) {
		if r.trace != nil {
			return
		}
		h := m.hash(w)
		if _, old := seen[h]; old {
			return
		}
		seen[h], path = struct{}{}, append(path, s)
		r.exhausted = r.exhausted || int(w.reboots) == b.reboots && int(w.words) == b.words && w.processes[b.processes-1].acknowledged.counter > 0
		if wrong := m.check(w); wrong != "" {
			for _, s := range path {
				r.trace = append(r.trace, m.describe(s))
			}
			r.trace = append(r.trace, wrong)
			return
		}
		m.next(w)
		path = path[:len(path)-1]
	}
	m.next(m.start())
	r.states = len(seen)
	return r
}

var hashSeed = maphash.MakeSeed()

// key is the bytes of a part of a state.
type key []byte

func (k key) flags(flags ...bool) key {
	var bits byte
	for _, set := range flags {
		if bits <<= 1; set {
			bits++
		}
	}
	return append(k, bits)
}

func (k key) record(r record) key { return append(k, r.incarnation, r.counter, r.promises) }
func (k key) vote(v vote) key     { return append(k, byte(v.rank), byte(v.state)) }

// ranks leaves out the places that have had no fault, whose rank is 0 for everyone.
func (k key) ranks(w *world, r *Ranks) key {
	for _, place := range w.struck[:w.strikes] {
		k = append(k, byte(r[place]))
	}
	return k
}

// hash is the same for two worlds that differ only in the order of the places that have had no fault.
func (m *model) hash(w *world) uint64 {
	var buffer [512]byte
	var alike uint64
	for place := range m.anchors {
		if !w.isStruck(place) {
			alike += maphash.Bytes(hashSeed, m.place(buffer[:0], w, place))
		}
	}
	k := append(key(buffer[:0]), w.reboots, w.words, w.strikes)
	for _, place := range w.struck[:w.strikes] {
		k = append(m.place(k, w, int(place)), w.usedRanks[place])
	}
	for i := range m.processes {
		p := &w.processes[i]
		k = k.flags(p.writing, p.joined, p.tooLate, p.relayed).record(p.record).record(p.acknowledged).ranks(w, &p.tally.known).ranks(w, &p.relays.known)
	}
	return maphash.Comparable(hashSeed, [2]uint64{alike, maphash.Bytes(hashSeed, k)})
}

// place appends the lives in a place, and every vote from there.
func (m *model) place(k key, w *world, place int) key {
	for i := place; i < m.anchors+m.twins; i += m.anchors {
		a := &w.anchors[i]
		k = append(k, byte(a.State), byte(a.Rank), a.claimed).flags(a.putBack, a.covered).record(a.record).ranks(w, &a.Ranks).ranks(w, &a.copied.known)
	}
	for i := range m.processes {
		k = k.vote(w.processes[i].tally.votes[place]).vote(w.processes[i].relays.votes[place])
	}
	for _, struck := range w.struck[:w.strikes] {
		for i := int(struck); i < m.anchors+m.twins; i += m.anchors {
			k = k.vote(w.anchors[i].copied.votes[place])
		}
	}
	return k
}
