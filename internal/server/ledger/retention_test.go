package ledger

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const historyMillis = 1600

// tick sets the shard's clock to n milliseconds from now, after some monotonic time.
func (s *shard) tick(n, elapsed int64) {
	call := &pb.Retention{HistoryMs: historyMillis, ClockMs: now.UnixMilli() + n, FromMs: s.Retention().GetClockMs(), ElapsedMs: elapsed}
	must.Do(s.apply(&pb.Request{Call: &pb.Request_Retain{Retain: call}}))
}

// versions commits up to a version, each with its own number as its ID, and returns the receipts.
func (s *shard) versions(from, to int) (receipts []proof.Statement) {
	for n := from; n <= to; n++ {
		receipts = append(receipts, s.want(s.commit(tx{id: n, on: uint64(n - 1), by: "1a"}), fmt.Sprintf("v%d under key 1", n)))
	}
	return receipts
}

// history describes the answer to a read of all versions from one on.
func (s *shard) history(from uint64) string {
	reply, head := new(pb.Reply), must.Get(s.store.Object(object)).Head.Version
	must.Do(s.History(gate.Cluster, object, &pb.Read{From: from, Limit: maxPage}, head, reply))
	first := must.Get(proof.Parse(reply.Proofs[0].Statement, gate.Cluster))
	if first.Kind == proof.Horizon {
		return fmt.Sprintf("dropped through v%d, then %d", first.Head.Version, len(reply.Proofs)-1)
	}
	return fmt.Sprintf("%d from v%d", len(reply.Proofs), first.Head.Version)
}

func TestHistoryGoesOnlyBelowTheFloorAndAfterTheRetention(t *testing.T) {
	opened(t, func(s *shard) {
		s.versions(1, 40)
		s.want(s.commit(tx{id: 90, by: "1a"}), "closed head_moved")
		s.want(s.commit(tx{id: 9000, on: 42, by: "1a"}), "closed head_moved") // it is early, and dated ahead
		s.tick(100, 0)
		s.versions(41, 42)

		s.tick(100+historyMillis, historyMillis-1) // the clock has gained more than has passed
		s.checkpoint()
		must.Equal(t, s.history(1), "42 from v1")
		s.want(lookup(50), "no verdict")

		s.tick(101+historyMillis, 1)
		must.Equal(t, s.history(1), "dropped through v39, then 3") // whether or not the store has collected
		s.checkpoint()
		s.checkpoint()
		must.Equal(t, s.history(1), "dropped through v39, then 3")
		must.Equal(t, s.history(40), "3 from v40")
		s.want(s.commit(tx{id: 42, on: 42, by: "1a"}), "v42 under key 1")
		s.want(s.commit(tx{id: 50, on: 42, by: "1a"}), "TOO_OLD")
		s.want(s.commit(tx{id: 9000, on: 42, by: "1a"}), "closed head_moved")
		s.want(read(), "head v42, fence 1a")
	})
}

func TestADroppedIDNeverCommitsAgain(t *testing.T) {
	opened(t, func(s *shard) {
		s.after = (*shard).checkpoint
		s.versions(1, 3)
		s.want(s.commit(tx{id: 4, on: 9, by: "1a"}), "closed head_moved")
		s.tick(100, 0)
		s.tick(100+historyMillis, historyMillis)
		s.tick(0, 0) // a leader whose clock is behind
		for _, n := range []int{1, 2, 4} {
			must.Equal(t, must.Get(s.store.ByID(object, proof.ID(id(n)))).Kind, 0)
			s.want(s.commit(tx{id: n, on: 3, by: "1a"}), "TOO_OLD")
			s.want(resolve(n), "TOO_OLD")
		}
		s.want(resolve(3), "v3 under key 1")
		s.want(s.commit(tx{id: 100, on: 3, by: "1a"}), "v4 under key 1")
	})
}

func TestALateTickCountsNoTimeTwice(t *testing.T) {
	opened(t, func(s *shard) {
		s.versions(1, 3)
		s.tick(100, 0)
		for n := range int64(3) {
			call := &pb.Retention{HistoryMs: historyMillis, ClockMs: now.UnixMilli() + 9000 + n, FromMs: now.UnixMilli() + 100, ElapsedMs: historyMillis - 1}
			must.Do(s.apply(&pb.Request{Call: &pb.Request_Retain{Retain: call}}))
		}
		must.Equal(t, s.history(1), "3 from v1")
	})
}

func TestOlderSettingsDoNotComeBack(t *testing.T) {
	opened(t, func(s *shard) {
		s.versions(1, 3)
		s.tick(100, 0)
		must.Do(s.apply(&pb.Request{Call: &pb.Request_Retain{Retain: &pb.Retention{Revision: 1}}}))
		s.tick(200, 100)
		s.tick(9000, 8800)
		must.Equal(t, s.history(1), "3 from v1")
	})
}

// Replicas collect at their own pace, so one that still has a dropped version must not decide by it.
func TestADroppedHeadIsTakenOnTrustEverywhere(t *testing.T) {
	opened(t, func(s *shard) {
		s.versions(1, 3)
		s.tick(100, 0)
		s.tick(100+historyMillis, historyMillis)
		forked := s.commit(tx{id: 200, on: 3, by: "1a"})
		forked.Seen = proof.Head{Version: 2, Hash: proof.Hash{1}}.Message()
		s.want(forked, "v4 under key 1")
		forked.Seen.Version = 3
		s.want(forked, "DIVERGED")
	})
}
