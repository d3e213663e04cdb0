package ledger

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/must"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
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
		for n := range 3 {
			later := s.commit(tx{id: 200 + n, on: uint64(2 + n), by: "2b", replacing: "1-"})
			t := later.GetCommit()
			t.Writer.Epoch, t.Replaces.Epoch, t.Replaces.Nonce = 1, 1, 0
			s.ask(later)
		}
		must.Equal(t, s.last.Statement.Head.Version, 5)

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
