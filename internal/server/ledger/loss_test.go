package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// succeed makes the ledger that of shard 2, whose epoch starts after an entry of shard 1.
func (s *shard) succeed(index uint64) {
	s.after = func(*shard) {}
	info := &pb.ShardInfo{Id: 2, Last: math.MaxUint64, Loss: &pb.Loss{Epoch: 1, Shard: 1, Index: index, Last: math.MaxUint64}}
	s.Ledger = must.Get(Open(info, s.store, roots))
}

func (s *shard) releaseAt(generation uint64) {
	release := &pb.Release{Epoch: 1, FloorMs: now.UnixMilli() + 100, KeyGeneration: generation}
	must.Do(s.apply(&pb.Request{Call: &pb.Request_Release{Release: release}}))
}

// goOn commits versions in epoch 1.
func (s *shard) goOn(from, to int) {
	for n := from; n <= to; n++ {
		later := s.commit(tx{id: 200 + n, on: uint64(n - 1), by: "2b", replacing: "1-"})
		t := later.GetCommit()
		t.Writer.Epoch, t.Replaces.Epoch, t.Replaces.Nonce = 1, 1, 0
		s.want(later, fmt.Sprintf("v%d under key 1", n))
	}
}

// dropHistory leaves only the head.
func (s *shard) dropHistory() {
	s.tick(1000, 0)
	s.tick(1000+historyMillis, historyMillis)
}

// judged describes the answer to evidence.
func (s *shard) judged(st proof.Statement) string {
	if answer := s.ask(evidence(st)); !s.last.Statement.IsLoss() {
		return answer
	}
	return fmt.Sprint([...]string{"lost after v", "lost, v", "perhaps lost, v"}[s.last.Statement.Kind-proof.Loss], s.last.Statement.Head.Version)
}

// readAt is a state with a receipt's head.
func readAt(receipt proof.Statement, index uint64) proof.Statement {
	receipt.Kind, receipt.Index = proof.State, index
	return receipt
}

// unlogged applies a request as the leader alone does.
func (s *shard) unlogged(request *pb.Request) string {
	must.Do(s.Apply(request, nil, Position{Index: s.index + 1}, &s.last))
	return s.describe(nil)
}

func TestANewEpochServesOnlyOnceItIsReleased(t *testing.T) {
	opened(t, func(s *shard) {
		s.succeed(s.index + 1)
		inherited := s.versions(1, 1)[0]
		must.Equal(t, [...]uint32{inherited.Shard, inherited.Epoch}, [...]uint32{1, 0})

		must.Equal(t, s.unlogged(read()), "UNAVAILABLE")
		must.Equal(t, s.state.Load().Epoch, 0)
		s.want(s.commit(tx{id: 200, on: 1, by: "1a"}), "UNAVAILABLE")
		s.releaseAt(2)
		s.want(resolve(200), "UNAVAILABLE")
		s.rotate(false)
		s.releaseAt(2)

		must.Equal(t, s.want(resolve(1), "v1 under key 1"), inherited)
		s.want(s.commit(tx{id: 99, on: 1, by: "1a"}), "TOO_OLD")
		closed := s.want(s.commit(tx{id: 200, on: 1, by: "1a"}), "closed fenced")
		must.Equal(t, [...]uint32{closed.Shard, closed.Epoch}, [...]uint32{2, 1})
		s.want(open("2b", "1a"), "head v1, fence 1-")
	})
}

func TestEvidenceFromBeforeALossGetsAStatementOfIt(t *testing.T) {
	opened(t, func(s *shard) {
		kept := s.versions(1, 2)[1]
		lost := elsewhere(kept, 4)
		s.want(evidence(lost), "HALTED")
		s.succeed(s.index)
		s.releaseAt(1)
		s.goOn(3, 5)

		s.ask(evidence(lost))
		loss := s.last.Statement
		must.Equal(t, loss.Kind == proof.Loss && loss.Epoch == 1 && loss.Digest == lost.Head.Hash && loss.Head == kept.Head, true)
		must.Equal(t, s.Alarm(), "")
		lost.Epoch = 1
		s.want(evidence(lost), "HALTED")
	})
}

// Only a cluster that was replaced, or rolled back past a loss, can be shown such a proof.
func TestEvidenceFromALaterEpochHaltsTheShard(t *testing.T) {
	opened(t, func(s *shard) {
		later := elsewhere(s.versions(1, 1)[0], 2)
		later.Epoch = 1
		s.want(evidence(later), "HALTED")
	})
}

func TestADroppedHeadFromBeforeALossIsJudgedByItsProof(t *testing.T) {
	opened(t, func(s *shard) {
		kept, cut := s.versions(1, 2)[1], s.index
		lost, last, afterLast := elsewhere(kept, 3), elsewhere(kept, 5), elsewhere(kept, 6)
		lost.Index = cut + 1
		s.succeed(cut)
		s.releaseAt(1)
		s.goOn(3, 6)
		must.Equal(t, s.judged(lost), "lost after v2")
		s.dropHistory()

		for _, request := range []*pb.Request{s.commit(tx{id: 2000, on: 6, by: "1a"}), resolve(2000), read()} {
			request.Seen = lost.Head.Message()
			s.want(request, "DIVERGED")
			request.SeenEpoch = 1
			must.Equal(t, s.ask(request) != "DIVERGED", true)
		}
		must.Equal(t, s.judged(kept), "perhaps lost, v0") // A version that an unnoticed rollback took looks the same.
		must.Equal(t, s.judged(readAt(kept, cut)), "perhaps lost, v0")
		must.Equal(t, s.judged(lost), "lost, v0")
		must.Equal(t, s.judged(readAt(kept, cut+1)), "perhaps lost, v0")
		must.Equal(t, s.judged(readAt(last, cut+1)), "lost, v0") // the oldest receipt has its hash
		must.Equal(t, s.judged(afterLast), "lost, v0")

		ofAChild := lost
		ofAChild.Shard, ofAChild.Index = 2, cut
		must.Equal(t, s.judged(ofAChild), "lost, v0")
		kept.Epoch, lost.Epoch = 2, 2
		must.Equal(t, s.judged(readAt(kept, cut)), "no verdict")
		must.Equal(t, s.judged(lost), "HALTED")
	})
}

func TestAPositionProvesNothingInALogThatWasRolledBack(t *testing.T) {
	opened(t, func(s *shard) {
		forked := elsewhere(s.versions(1, 2)[1], 2)
		s.want(evidence(forked), "HALTED")
		s.succeed(s.index)
		s.releaseAt(1)
		s.goOn(3, 4)
		s.dropHistory()
		must.Equal(t, s.judged(forked), "perhaps lost, v0")
		forked.Index += 1000
		must.Equal(t, s.judged(forked), "perhaps lost, v0")
	})
}

func TestAnEpochThatLoggedNothingDoesNotMoveTheCut(t *testing.T) {
	loss := &pb.Loss{Epoch: 2, Shard: 6, Index: 103, Earlier: &pb.Loss{Epoch: 1, Shard: 1, Index: 100}}
	for epoch, want := range []*pb.Cut{{Shard: 1, Index: 100}, {Epoch: 1, Shard: 6, Index: 103}} {
		must.Equal(t, (&state{ShardState: &pb.ShardState{Epoch: uint32(epoch)}}).cutBy(loss).String(), want.String())
	}
}
