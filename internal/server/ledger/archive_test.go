package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// archiver keeps the values that pages have brought.
type archiver struct {
	*shard
	call *pb.ReadRecords
	has  map[string][]byte
}

func newArchiver(t *testing.T) *archiver {
	a := &archiver{newShard(t), &pb.ReadRecords{From: &pb.RecordsPosition{Last: math.MaxUint64}, Archive: new(pb.ValuesCursor)}, map[string][]byte{}}
	for range 2 {
		must.Equal(t, a.read(func() {}), false) // Its records don't tell its heads yet.
	}
	a.entry(a.store.MarkComplete)
	return a
}

func (a *archiver) entry(change func()) {
	a.index++
	a.store.Begin(store.Point{Index: a.index, Term: 1})
	change()
}

// read takes a page, between whose records and values something happens. It reports whether that is a cut.
func (a *archiver) read(meanwhile func()) bool {
	a.store.Finish(a.index)
	page := must.Get(a.Records(a.call, nil))
	if meanwhile(); !must.Get(a.Supplement(page)) {
		return false
	}
	for _, v := range page.Archive.Values {
		a.has[v.Name] = v.Data
	}
	must.Equal(a.t, page.SizeVT() < 2*maxPageBytes, true)
	a.call = &pb.ReadRecords{From: page.Next, Archive: page.Archive.Next}
	return page.Archive.Cut
}

func TestACutHasTheValuesOfItsLastEntry(t *testing.T) {
	a, random, cuts := newArchiver(t), rand.New(rand.NewPCG(1, 1)), 0
	set := func(count int) {
		for range count {
			a.entry(func() {
				a.store.SetValue(fmt.Sprint("value/", random.IntN(12)), bytes.Repeat([]byte{byte(a.index)}, 300<<10))
			})
			if random.IntN(10) == 0 {
				a.checkpoint()
			}
		}
	}
	for step := range 100 {
		if set([]int{0, 0, 0, 1, 12}[random.IntN(5)]); step%25 == 24 {
			a.restart()
		}
		want := map[string][]byte{}
		for _, v := range must.Get(a.store.ValuesAfter("", "", 100)) {
			want[v.Name] = v.Data
		}
		if a.read(func() { set(random.IntN(4) / 3) }) {
			cuts++
			must.Equal(t, maps.EqualFunc(a.has, want, bytes.Equal), true)
		}
	}
	must.Equal(t, cuts > 10, true)
}

func TestAPageIsNoCutIfItsContentsMayHaveBeenDroppedMeanwhile(t *testing.T) {
	a := newArchiver(t)
	must.Equal(t, a.read(func() { a.commitNext(); a.checkpoint() }), false)
	must.Equal(t, a.read(a.commitNext), true)
	split := &pb.Request{Call: &pb.Request_Split{Split: &pb.Split{Child: 2, First: 1 << 63}}}
	page := must.Get(a.Records(a.call, nil))
	must.Do(a.apply(split))
	must.Equal(t, must.Get(a.Supplement(page)), false)
	must.Equal(t, a.read(func() {}), true)
	must.Equal(t, a.has["heir/2"] == nil, true)
}

func TestPagesThatAreReadSideBySideJoinByTheirTags(t *testing.T) {
	a := newArchiver(t)
	for i := range 12 {
		if a.commitNext(); i%3 == 0 {
			a.entry(func() {})
		} else if i == 7 {
			a.checkpoint()
		}
	}
	a.store.Finish(a.index)
	records, tags, last := 0, map[string]bool{}, (*pb.RecordPage)(nil)
	for entry := uint64(0); entry <= a.index; entry++ {
		page := must.Get(a.Records(&pb.ReadRecords{From: &pb.RecordsPosition{Last: math.MaxUint64, Next: startOf(entry)}, BeforeEntry: entry + 1, Archive: new(pb.ValuesCursor)}, nil))
		must.Equal(t, page.Next.Next, startOf(entry+1))
		must.Equal(t, page.CaughtUp, entry == a.index)
		must.Equal(t, last == nil || bytes.Equal(page.Archive.StartTag, last.Archive.EndTag), true)
		records, tags[string(page.Archive.EndTag)], last = records+len(page.Records), true, page
	}
	must.Equal(t, records >= 12 && len(tags) == records+1, true)
}
