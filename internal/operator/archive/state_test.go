package archive

import (
	"context"
	"errors"
	"iter"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// history has a page of records, a revocation, and two more pages of records.
func history() (pages []page) {
	s := emptyTip(baseID{0, 1}).next()
	add := func(p page) {
		must.Do(s.add(p))
		pages = append(pages, p)
	}
	control := func(version uint64) {
		change, access := register.Append(s.Access, &pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Number: version}}})
		add(page{control: &pb.ControlPage{
			Asked: s.controlCall(true), MapVersion: version, AccessChanges: [][]byte{change},
			Map: &pb.ClusterMap{Version: version, Access: access}, Confirmation: &pb.ControlPage_Confirmation{AskedMs: int64(version)},
		}})
	}
	records := func(entry uint64) {
		add(page{records: &pb.RecordPage{
			Asked: recordsCall(s.Ranges[0]), Next: &pb.RecordsPosition{Last: math.MaxUint64, Next: entry * store.MaxRecords, Shard: 1},
			Archive: &pb.ArchiveSupplement{Next: &pb.ValuesCursor{Since: entry}, Cut: true, AskedMs: int64(entry), MapVersion: *s.MapVersion},
		}})
	}
	control(1)
	records(10)
	control(2)
	records(20)
	records(30)
	return pages
}

// Whoever has an archiver's profile can have any header sealed, so the pages have to vouch for each other.
func TestNoPageCanBeLeftOutOrRepeated(t *testing.T) {
	pages := history()
	for _, test := range []struct {
		chosen []int
		want   error
	}{
		{[]int{0, 1, 2, 3, 4}, nil},
		{[]int{0, 1, 3, 2}, nil},
		{[]int{0, 1, 3, 4}, errMapBehind},
		{[]int{0, 1, 2, 4}, errNotNext},
		{[]int{0, 1, 1}, errNotNext},
		{[]int{1, 0}, errNotNext},
		{[]int{2}, errNotNext},
	} {
		s := &segment{SegmentHeader: &pb.SegmentHeader{Base: 1, Number: 1}, hasBody: true}
		for _, i := range test.chosen {
			s.pages = append(s.pages, pages[i])
		}
		if _, err := emptyTip(s.base()).extend(s); !errors.Is(err, test.want) {
			t.Errorf("the pages %v give %v, not %v", test.chosen, err, test.want)
		}
	}
}

func TestAHeaderCannotClaimMoreThanItsPages(t *testing.T) {
	s := &segment{SegmentHeader: &pb.SegmentHeader{Base: 1, Number: 1}, hasBody: true, pages: history()}
	s.State = must.Get(emptyTip(s.base()).extend(s)).state
	must.Equal(t, wholeUntil(s.State), 2)
	s.State.Confirmation = &pb.ControlPage_Confirmation{AskedMs: 30}
	_, err := emptyTip(s.base()).extend(s)
	must.Equal(t, isDamage(err), true)
}

func TestASegmentMustFollowTheOneBeforeThoughItsPagesFit(t *testing.T) {
	first := &segment{SegmentHeader: &pb.SegmentHeader{Base: 1, Number: 1}, hash: []byte("own"), hasBody: true, pages: history()}
	second := &segment{SegmentHeader: &pb.SegmentHeader{Base: 1, Number: 2, Previous: []byte("other")}, hasBody: true}
	_, err := must.Get(emptyTip(first.base()).extend(first)).extend(second)
	must.Equal(t, errors.Is(err, errUnlinked), true)
}

func TestPagesOfAnotherEpochAreRefused(t *testing.T) {
	s := &segment{SegmentHeader: &pb.SegmentHeader{Base: 1, Number: 1}, hasBody: true, pages: history()}
	s.pages[4].records.Archive.Epoch = 1
	_, err := emptyTip(s.base()).extend(s)
	must.Equal(t, errors.Is(err, errLaterEpoch), true)
	_, err = emptyTip(baseID{1, 1}).extend(s)
	must.Equal(t, errors.Is(err, errEarlierEpoch), true)
}

// countingStore counts the names that its listings yield.
type countingStore struct {
	backup.Store
	names int
}

func (s *countingStore) List(ctx context.Context, prefix, after string) iter.Seq2[backup.Object, error] {
	return func(yield func(backup.Object, error) bool) {
		s.Store.List(ctx, prefix, after)(func(o backup.Object, err error) bool { s.names++; return yield(o, err) })
	}
}

func TestTheLastSegmentIsFoundWithoutListingAll(t *testing.T) {
	s, base, made := &countingStore{Store: memstore.New()}, baseID{7, 2}, uint64(0)
	for _, name := range []string{baseID{7, 1}.segment(5), baseID{8, 1}.segment(1), base.prefix() + "notes", "epoch-x"} {
		must.Do(blob.Put(t.Context(), s, name, nil))
	}
	for _, count := range []uint64{1, 999, 1000, 1001, 2003, 20000} {
		for ; made < count; made++ {
			must.Do(blob.Put(t.Context(), s, base.segment(made+1), nil))
		}
		s.names = 0
		must.Equal(t, must.Get(lastSegment(t.Context(), s, base)), count)
		must.Equal(t, s.names < 1100, true)
	}
	must.Equal(t, [3]baseID(must.Get(listBases(t.Context(), s))), [3]baseID{{7, 1}, base, {8, 1}})
}

func TestAPageThatWasReadAheadFollowsOnlyItsOwnHistory(t *testing.T) {
	const entry = store.MaxRecords
	r := &pb.ArchiveState_Range{Position: &pb.RecordsPosition{Next: 10 * entry, Bookmark: []byte("sealed")}, Values: new(pb.ValuesCursor), Tag: []byte("ours"), Checkpoint: 20}
	ahead := func(from, to uint64, tag string, cut bool) bool {
		call := recordsCall(r)
		call.From, call.BeforeEntry = positionAt(r.Position, from*entry), 30
		return follows(r, &pb.RecordPage{Asked: call, Next: positionAt(r.Position, to*entry), Archive: &pb.ArchiveSupplement{StartTag: []byte(tag), Cut: cut}})
	}
	must.Equal(t, ahead(10, 20, "ours", false), true)
	must.Equal(t, ahead(10, 21, "ours", true), true)
	must.Equal(t, ahead(11, 21, "ours", false), false)
	must.Equal(t, ahead(10, 21, "rolled back", false), false)
	must.Equal(t, ahead(10, 20, "ours", true), false) // Entry 20 may have replaced a head, whose contents an earlier page then lacks.
}

// Such a reader passes over the other ranges, and so can only require that they account for what it does not see.
func TestAReaderOfSomeRangesChecksThoseAndTheControlGroup(t *testing.T) {
	const half = 1 << 63
	state := func() *pb.ArchiveState {
		s := emptyTip(baseID{}, half).state
		s.KeyGeneration, s.Confirmation = 5, &pb.ControlPage_Confirmation{AskedMs: 1}
		return s
	}
	for name, test := range map[string]struct {
		change func(header *pb.ArchiveState)
		agrees bool
	}{
		"another range":      {func(h *pb.ArchiveState) { h.Ranges[1].Position.Next = 9 }, true},
		"a later generation": {func(h *pb.ArchiveState) { h.KeyGeneration++ }, true},
		"its own range":      {func(h *pb.ArchiveState) { h.Ranges[0].Position.Next = 9 }, false},
		"a wider range":      {func(h *pb.ArchiveState) { h.Ranges[1].Position.First-- }, false},
		"an early key":       {func(h *pb.ArchiveState) { h.KeyGeneration-- }, false},
		"a later time":       {func(h *pb.ArchiveState) { h.Confirmation.AskedMs++ }, false},
	} {
		header := state()
		if test.change(header); (spans{0, half - 1}).agree(header, state()) != test.agrees {
			t.Errorf("a header with %s: want %t", name, test.agrees)
		}
	}
}
