package ledger

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (s *shard) keepOpens() {
	s.edit(func(state *pb.ShardState) { state.Level = pb.Level4 })
	must.Do(s.apply(restate))
}

func openAs(name string, token uint64, by, replacing string) *pb.Request {
	request := open(by, replacing)
	request.Caller, request.GetOpen().Token = name, token
	return request
}

// commitSince is a name's commit of a write that began so.
func (s *shard) commitSince(name string, began *pb.Writer, x tx) *pb.Request {
	request := s.commit(x)
	request.Caller, request.Beginning = name, began
	return request
}

func TestACommitIsTurnedBackIfItsNameHasOpenedTheObjectSinceItBegan(t *testing.T) {
	for name, c := range map[string]struct {
		by        string
		began     *pb.Writer
		overtaken bool
	}{
		"it knew an earlier fence":               {"app", writer("1a"), true},
		"it knew no fence":                       {"app", writer("0-"), true},
		"it knew the Open's fence":               {"app", writer("2b"), false},
		"it is of a name that has opened before": {"other", writer("1a"), false},
		"it is of a name that has never opened":  {"third", writer("0-"), false},
		"it is of release 0.5":                   {"app", nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *shard) {
				s.keepOpens()
				s.want(openAs("other", 9, "1a", "0-"), "head v0, fence 1a")
				s.want(openAs("app", 7, "2b", "1a"), "head v0, fence 2b")
				s.want(openAs("other", 9, "2c", "1a"), "head v0, fence 2b") // An Open that takes no fence counts for nothing.
				commit := s.commitSince(c.by, c.began, tx{id: 1, attempt: 1, by: "3d", replacing: "2b"})
				if !c.overtaken {
					s.want(commit, "v1 under key 1")
					return
				}
				s.want(commit, "no verdict")
				must.Equal(t, s.last.LastOpen, proof.Writer{Number: 2, Nonce: 7})
				s.want(resolve(1), "closed resolved")
			})
		})
	}
}

func TestAnOpenHidesNoReceiptFromARetry(t *testing.T) {
	s := newShard(t)
	s.keepOpens()
	s.want(openAs("other", 9, "1a", "0-"), "head v0, fence 1a")
	commit := s.commitSince("app", writer("0-"), tx{id: 1, attempt: 1, by: "2b", replacing: "1a"})
	receipt := s.want(commit, "v1 under key 1")
	s.want(openAs("app", 7, "3c", "2b"), "head v1, fence 3c")
	must.Equal(t, s.want(commit, "v1 under key 1"), receipt)
	must.Equal(t, s.last.LastOpen.Number, 0)
}

// eachRow passes on a whole copy of the store.
func (s *shard) eachRow(visit func([]*pb.Transfer_Row)) store.Point {
	s.checkpoint()
	cut := must.Get(s.store.Cut(0, nil))
	defer cut.Close()
	for !cut.Done() {
		visit(must.Get(cut.Next(1 << 10)))
	}
	return cut.Point
}

func TestEveryCopyOfAStoreHasItsOpens(t *testing.T) {
	for name, copyOf := range map[string]func(*shard) *store.Store{
		"a peer's or a backup's": func(s *shard) *store.Store {
			peer := s.emptyStore()
			s.copyTo(peer, nil)
			return peer
		},
		"a child's": func(s *shard) *store.Store {
			s.splitOff(false)
			return s.child(s.emptyStore()).store
		},
		"an excerpt": func(s *shard) *store.Store {
			excerpt := must.Get(store.NewExcerpt(map[string]bool{object: true}))
			s.t.Cleanup(func() { must.Do(excerpt.Store().Close()) })
			must.Do(excerpt.Finish(s.eachRow(func(rows []*pb.Transfer_Row) { must.Do(excerpt.Add(rows, func(uint64, []byte) {})) })))
			return excerpt.Store()
		},
		"an archive's": func(s *shard) *store.Store {
			restored := s.emptyStore()
			rows := restored.Import()
			assembler := store.NewAssembler(0, math.MaxUint64, store.NewSpill(store.SpillAfter), rows.Add)
			s.store.Finish(s.index)
			page := must.Get(s.Records(&pb.ReadRecords{From: &pb.RecordsPosition{Last: math.MaxUint64}, Requests: true, Archive: new(pb.ValuesCursor)}, nil))
			must.Get(s.Supplement(page))
			must.Equal(s.t, page.Archive.Cut, true)
			must.Do(assembler.Add(page))
			must.Do(assembler.Finish())
			must.Do(rows.Finish(store.Point{Index: s.index, Term: 1}))
			return restored
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			s.keepOpens()
			s.want(openAs("app", 7, "1a", "0-"), "head v0, fence 1a")
			s.versions(1, 2)
			s.checkpoint()
			s.moveHorizon() // This drops the record of the fence, which a receipt has replaced.
			s.checkpoint()
			s.checkpoint()
			must.Equal(t, s.history(1), "dropped through v1, then 1")
			must.Equal(t, s.unrecordedHeads(), 0) // So a repair or a salvage can remake the opener.

			on := copyOf(s)
			c := &shard{Ledger: must.Get(Open(heir, on, roots)), t: t, index: on.Stored().Index, after: func(*shard) {}, keyring: s.keyring, issued: s.issued}
			next := tx{id: 5000, attempt: 1, on: 2, by: "2b", replacing: "1a"}
			c.want(c.commitSince("app", writer("0-"), next), "no verdict")
			c.want(c.commitSince("other", writer("0-"), next), "v3 under key 1")
		})
	}
}

func TestNeitherAListingNorAReaderOfRecordsMeetsAnOpener(t *testing.T) {
	script(t, func(s *shard) {
		s.keepOpens()
		s.want(openAs("app", 7, "1a", "0-"), "head v0, fence 1a")
		must.Equal(t, len(must.Get(s.store.List("", "", 10))), 1)
		s.checkpoint()
		must.Equal(t, len(must.Get(s.pageAfter(&pb.RecordsPosition{Last: math.MaxUint64})).Records), 1)
	})
}

// A client counts a hint as an answer only if the log's answer has the same tenure.
func TestTheTenureChangesWithTheLeaderAlone(t *testing.T) {
	s := newShard(t)
	tenureAfter := func(term uint64, millis int64) uint64 {
		s.index++
		s.store.Begin(store.Point{Index: s.index, Term: term})
		must.Do(s.BeginEntry(Position{Index: s.index, TimeMillis: millis}))
		return s.Snapshot().Tenure()
	}
	elected := tenureAfter(2, 0)
	must.Equal(t, tenureAfter(2, 1000), elected)
	must.Equal(t, tenureAfter(2, 0), elected) // A probe's entry is empty too.
	must.Equal(t, tenureAfter(3, 0) == elected, false)
}
