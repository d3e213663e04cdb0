package ledger

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// heir starts at the tests' object.
var heir = &pb.ShardInfo{Id: 2, First: proof.Locate(object), Last: math.MaxUint64}

func (s *shard) splitOff(done bool) {
	must.Do(s.apply(&pb.Request{Call: &pb.Request_Split{Split: &pb.Split{Child: heir.Id, First: heir.First, Done: done}}}))
}

// copyTo brings a store up to this shard's rows: for the heir, or if that is nil, for a peer.
func (s *shard) copyTo(to *store.Store, heir *pb.ShardInfo) {
	s.checkpoint()
	cut, rows := must.Get(s.store.Cut(to.Stored().Index, heir)), to.Import()
	defer cut.Close()
	for !cut.Done() {
		must.Do(rows.Add(must.Get(cut.Next(1 << 10))))
	}
	must.Do(rows.Finish(cut.Point))
}

func (s *shard) emptyStore() *store.Store {
	empty := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	s.t.Cleanup(func() { must.Do(empty.Close()) })
	return empty
}

func (s *shard) child(on *store.Store) *shard {
	s.copyTo(on, heir)
	return &shard{Ledger: must.Get(Open(heir, on, roots)), t: s.t, index: on.Stored().Index, after: func(*shard) {}, keyring: s.keyring, issued: s.issued}
}

func TestChildGoesOnWhereItsParentStopped(t *testing.T) {
	opened(t, func(s *shard) {
		first := s.commit(tx{id: 10, by: "1a"})
		receipt := s.want(first, "v1 under key 1")
		early := s.emptyStore() // copies while the parent still serves
		s.copyTo(early, heir)
		s.rotate(false)
		closure := s.want(resolve(11), "closed resolved")
		s.want(s.commit(tx{id: 12, attempt: 1, on: 7, by: "1a"}), "refused 1 head_moved")
		s.want(open("2b", "1a"), "head v1, fence 2b")
		s.edit(func(state *pb.ShardState) { state.Floor = id(5) })
		s.splitOff(false)
		split, keyring := s.index, s.keyring

		s.want(s.commit(tx{id: 13, on: 1, by: "2b"}), "UNAVAILABLE")
		s.want(resolve(14), "UNAVAILABLE")
		s.rotate(false)
		s.splitOff(false) // again
		for _, c := range []*shard{s.child(early), s.child(s.emptyStore())} {
			c.keyring = keyring
			must.Equal(t, c.index, split)
			must.Equal(t, c.want(first, "v1 under key 1"), receipt)
			must.Equal(t, c.want(c.commit(tx{id: 11, on: 1, by: "2b"}), "closed resolved"), closure)
			c.want(c.commit(tx{id: 12, attempt: 1, on: 1, by: "2b"}), "refused 1 head_moved")
			c.want(c.commit(tx{id: 4, on: 1, by: "2b"}), "TOO_OLD")
			c.want(c.commit(tx{id: 15, on: 1, by: "1a"}), "closed fenced")
			must.Equal(t, c.want(c.commit(tx{id: 13, on: 1, by: "2b"}), "v2 under key 2").Shard, heir.Id)

			reply := new(pb.Reply)
			must.Do(c.History(gate.Cluster, object, &pb.Read{From: 1, Limit: 1, Contents: true}, 1, reply))
			must.Equal(t, string(reply.Contents[0].Transaction.Ciphertext), string(first.GetCommit().Ciphertext))
		}
	})
}

// A child once took its parent's later rotations for its own, so its replicas differed by when they had copied.
func TestChildIsTheSameWheneverItIsCopied(t *testing.T) {
	rowsOf := func(c *shard) (rows []*pb.Transfer_Row) {
		cut := must.Get(c.store.Cut(0, nil))
		defer cut.Close()
		for !cut.Done() {
			rows = append(rows, must.Get(cut.Next(1<<10))...)
		}
		return rows
	}
	opened(t, func(s *shard) {
		s.versions(1, 3)
		s.splitOff(false)
		soon := s.child(s.emptyStore())
		s.rotate(false)
		s.tick(100, 0)
		must.Equal(t, slices.EqualFunc(rowsOf(soon), rowsOf(s.child(s.emptyStore())), (*pb.Transfer_Row).EqualVT), true)
	})
}

// A late replica of the child takes the floor of the split, so the parent must still have all that is above it.
func TestParentDropsNothingWhileItsChildMayNeedIt(t *testing.T) {
	opened(t, func(s *shard) {
		s.after = (*shard).checkpoint
		receipts := s.versions(1, 3)
		s.tick(100, 0)
		s.splitOff(false)
		s.tick(100+historyMillis, historyMillis)
		s.tick(101+historyMillis, 1)
		must.Equal(t, s.child(s.emptyStore()).want(resolve(1), "v1 under key 1"), receipts[0])

		s.splitOff(true)
		_, err := s.store.Cut(0, heir)
		must.Equal(t, errors.Is(err, store.ErrSpent), true)
		peer := s.emptyStore() // which needs none of the child's rows
		s.copyTo(peer, nil)
		must.Equal(t, must.Get(peer.Object(object)).Head.Version, 0)
	})
}

// A restored cluster's map has its releases from the start. But it has none for a child, which would be held for good.
func TestAShardSplitsOnlyOnceItIsReleased(t *testing.T) {
	opened(t, func(s *shard) {
		s.succeed(s.index)
		s.splitOff(false)
		must.Equal(t, s.SplitChild(), 0)
		s.releaseAt(1)
		s.splitOff(false)
		must.Equal(t, s.SplitChild(), heir.Id)
	})
}

func TestASplitIsEitherCancelledOrMade(t *testing.T) {
	cancel := func(s *shard, level uint32) {
		s.edit(func(state *pb.ShardState) { state.Level = level })
		must.Do(s.apply(&pb.Request{Call: &pb.Request_Split{Split: &pb.Split{Child: heir.Id, CancelFrom: heir.First}}}))
	}
	script(t, func(s *shard) {
		cancel(s, pb.Level3)
		s.splitOff(false)
		must.Equal(t, [2]uint32{s.CancelledChild(), s.SplitChild()}, [2]uint32{heir.Id, 0})
	})
	script(t, func(s *shard) {
		cancel(s, pb.Level3-1)
		s.splitOff(false)
		cancel(s, pb.Level3)
		must.Equal(t, [2]uint32{s.CancelledChild(), s.SplitChild()}, [2]uint32{0, heir.Id})
	})
}
