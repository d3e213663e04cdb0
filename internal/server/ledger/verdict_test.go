package ledger

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// opened runs a script on an object whose fence is 1a.
func opened(t *testing.T, steps func(*shard)) {
	script(t, func(s *shard) {
		s.want(open("1a", "0-"), "head v0, fence 1a")
		steps(s)
	})
}

func TestRow0AnotherShardsObjectGetsNoVerdict(t *testing.T) {
	opened(t, func(s *shard) {
		committed := s.commit(tx{id: 1, by: "1a"})
		receipt := s.want(committed, "v1 under key 1")
		s.edit(func(state *pb.ShardState) { state.First = proof.Locate(object) + 1 })
		for _, request := range []*pb.Request{committed, resolve(2), lookup(1), open("2b", "1a"), read(), evidence(receipt)} {
			s.want(request, "UNAVAILABLE")
		}
	})
}

// Every reason to close is true of this retry, and none of them counts.
func TestRow1RetryGetsTheOriginalReceipt(t *testing.T) {
	opened(t, func(s *shard) {
		first := s.commit(tx{id: 1, contents: "x", by: "1a"})
		receipt := s.want(first, "v1 under key 1")
		must.Equal(s.t, receipt.Binding, proof.Binding(gate.Cluster, object, first.GetCommit()))
		s.want(open("2b", "1a"), "head v1, fence 2b")
		s.rotate(false)
		s.rotate(false)
		next := s.want(s.commit(tx{id: 2, on: 1, by: "2b"}), "v2 under key 3")
		must.Equal(s.t, next.Previous, receipt.Head.Hash)

		sealedAfresh := s.commit(tx{id: 1, attempt: 4, contents: "x", on: 2, by: "3c", replacing: "2b"})
		for _, retry := range []*pb.Request{first, sealedAfresh, resolve(1), lookup(1)} {
			must.Equal(s.t, s.want(retry, "v1 under key 1"), receipt)
		}
		s.want(read(), "head v2, fence 2b")
	})
}

func TestRow1ResolveClosesAnIDForAnyContents(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(lookup(1), "no verdict")
		closure := s.want(resolve(1), "closed resolved")
		for _, late := range []*pb.Request{s.commit(tx{id: 1, by: "1a"}), s.commit(tx{id: 1, attempt: 1, contents: "y", by: "1a"}), resolve(1), lookup(1)} {
			must.Equal(s.t, s.want(late, "closed resolved"), closure)
		}
	})
}

func TestLookupChangesNothing(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(lookup(1), "no verdict")
		s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1")
	})
}

func TestRow2OtherContentsReuseTheID(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(s.commit(tx{id: 3, contents: "x", by: "1a"}), "v1 under key 1")
		s.want(s.commit(tx{id: 2, contents: "x", by: "1a"}), "closed head_moved")
		s.want(s.commit(tx{id: 1, attempt: 1, contents: "x", by: "1a"}), "refused 1 head_moved")

		s.want(s.commit(tx{id: 3, contents: "y", on: 1, by: "1a"}), "reused: v1 under key 1")
		s.want(s.commit(tx{id: 3, contents: "x", change: "x", on: 1, by: "1a"}), "reused: v1 under key 1")
		s.want(s.commit(tx{id: 2, contents: "y", on: 1, by: "1a"}), "reused: closed head_moved")
		s.want(s.commit(tx{id: 1, attempt: 2, contents: "y", on: 1, by: "1a"}), "reused: refused 1 head_moved")
		s.want(read(), "head v1, fence 1a")
	})
}

func TestRow2AnUpdateIsKnownByItsChange(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(s.commit(tx{id: 1, attempt: 1, change: "add 1", contents: "6", on: 5, by: "1a"}), "refused 1 head_moved")
		s.want(s.commit(tx{id: 1, attempt: 2, change: "add 2", contents: "6", by: "1a"}), "reused: refused 1 head_moved")
		s.want(s.commit(tx{id: 1, attempt: 2, change: "add 1", contents: "1", by: "1a"}), "v1 under key 1")
		s.want(s.commit(tx{id: 1, attempt: 3, change: "add 1", contents: "2", on: 1, by: "1a"}), "v1 under key 1")
	})
}

func TestRow3AnIDBelowTheFloorIsTooOldToTell(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1")
		s.want(s.commit(tx{id: 2, attempt: 1, by: "1a"}), "refused 1 head_moved")
		s.edit(func(state *pb.ShardState) { state.Floor = id(10) })

		s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1")
		s.want(resolve(1), "v1 under key 1")
		s.want(s.commit(tx{id: 1, contents: "y", by: "1a"}), "reused: v1 under key 1")
		for _, old := range []*pb.Request{s.commit(tx{id: 2, attempt: 1, by: "1a"}), s.commit(tx{id: 3, on: 1, by: "1a"}), s.commit(tx{id: 3, by: "9z"}), resolve(3), lookup(3)} {
			s.want(old, "TOO_OLD")
		}
		s.want(s.commit(tx{id: 10, on: 1, by: "1a"}), "v2 under key 1")
	})
}

func TestRows4To7InTheirOrder(t *testing.T) {
	opened(t, func(s *shard) {
		s.rotate(false)
		s.rotate(false)
		s.want(s.commit(tx{id: 4, by: "2b", keys: 1, on: 7}), "closed fenced")
		s.want(s.commit(tx{id: 5, by: "1a", keys: 1, on: 7}), "closed key_retired")
		s.want(s.commit(tx{id: 6, by: "1a", on: 7}), "closed head_moved")
		s.want(read(), "head v0, fence 1a")
		s.want(s.commit(tx{id: 7, by: "1a"}), "v1 under key 3")
	})
}

func TestRow6ComparesTheHashIfThereIsOne(t *testing.T) {
	opened(t, func(s *shard) {
		head := s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1").Head
		fork, next := s.commit(tx{id: 2, by: "1a"}), s.commit(tx{id: 3, by: "1a"})
		fork.GetCommit().Expected, next.GetCommit().Expected = proof.Head{Version: 1, Hash: proof.Hash{1}}.Message(), head.Message()
		must.Equal(s.t, s.want(fork, "closed head_moved").Head, head)
		s.want(next, "v2 under key 1")
	})
}

func TestTombstoneStopsARequestThatWasEarly(t *testing.T) {
	opened(t, func(s *shard) {
		aheadOfHead, aheadOfFence := s.commit(tx{id: 1, on: 1, by: "1a"}), s.commit(tx{id: 2, on: 1, by: "2b"})
		s.want(aheadOfHead, "closed head_moved")
		s.want(aheadOfFence, "closed fenced")
		s.want(s.commit(tx{id: 3, by: "1a"}), "v1 under key 1")
		s.want(aheadOfHead, "closed head_moved")
		s.want(open("2b", "1a"), "head v1, fence 2b")
		s.want(aheadOfFence, "closed fenced")
	})
}

func TestRefusalStopsLowerAttemptsAndIsNoVerdict(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(s.commit(tx{id: 1, attempt: 2, on: 9, by: "1a"}), "refused 2 head_moved")
		s.want(s.commit(tx{id: 1, attempt: 3, by: "2b"}), "refused 3 fenced")
		for attempt := range uint32(4) {
			s.want(s.commit(tx{id: 1, attempt: attempt, by: "1a"}), "refused 3 fenced")
		}
		s.want(lookup(1), "no verdict")
		s.want(s.commit(tx{id: 1, attempt: 4, by: "1a"}), "v1 under key 1")
		s.want(s.commit(tx{id: 1, attempt: 5, on: 1, by: "1a"}), "v1 under key 1")

		s.want(s.commit(tx{id: 2, attempt: 1, by: "1a"}), "refused 1 head_moved")
		s.want(resolve(2), "closed resolved")
		s.want(s.commit(tx{id: 2, attempt: 2, on: 1, by: "1a"}), "closed resolved")
	})
}

func TestObjectsShareNoFenceAndNoVerdict(t *testing.T) {
	opened(t, func(s *shard) {
		on := func(r *pb.Request) *pb.Request { r.Object = "other"; return r }
		s.want(on(open("1b", "0-")), "head v0, fence 1b")
		s.want(on(resolve(1)), "closed resolved")
		s.want(s.commit(tx{id: 1, by: "1a"}), "v1 under key 1")
		s.want(on(lookup(1)), "closed resolved")
	})
}

// Kafka: a late control message settled a later transaction.
func TestLateOpensAndResolvesChangeNothing(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(open("1a", "0-"), "head v0, fence 1a")
		s.want(resolve(1), "closed resolved")
		s.want(open("2b", "1a"), "head v0, fence 2b")
		for _, late := range []*pb.Request{open("1a", "0-"), open("2z", "1a"), open("3z", "2z")} {
			s.want(late, "head v0, fence 2b")
		}
		s.want(resolve(1), "closed resolved")
		s.want(s.commit(tx{id: 2, by: "2b"}), "v1 under key 1")
		s.want(s.commit(tx{id: 3, on: 1, by: "1a"}), "closed fenced")
	})
}

// If the fence were only a number, the late commit would match its successor's generation.
func TestLateCommitWithItsOpenDoesNotMatchItsSuccessor(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(open("2b", "1a"), "head v0, fence 2b")
		s.want(s.commit(tx{id: 1, by: "2z", replacing: "1a"}), "closed fenced")
		s.want(s.commit(tx{id: 2, by: "3z", replacing: "2z"}), "closed fenced")
	})
}

func TestCarriedOpenTakesEffectOnlyWithItsCommit(t *testing.T) {
	opened(t, func(s *shard) {
		s.want(s.commit(tx{id: 1, on: 5, by: "2b", replacing: "1a"}), "closed head_moved")
		s.want(read(), "head v0, fence 1a")
		s.want(s.commit(tx{id: 2, by: "2b", replacing: "1a"}), "v1 under key 1")
		s.want(s.commit(tx{id: 3, on: 1, by: "2b", replacing: "1a"}), "v2 under key 1")
		s.want(read(), "head v2, fence 2b")
	})
}
