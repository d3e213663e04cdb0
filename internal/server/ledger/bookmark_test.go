package ledger

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (s *shard) pageAfter(from *pb.RecordsPosition) (*pb.RecordPage, error) {
	s.store.Finish(s.index)
	return s.Records(&pb.ReadRecords{From: from}, nil)
}

func (s *shard) endOfRecords() *pb.RecordsPosition {
	page := &pb.RecordPage{Next: &pb.RecordsPosition{Last: math.MaxUint64}}
	for !page.CaughtUp {
		page = must.Get(s.pageAfter(page.Next))
	}
	return page.Next
}

// resealedFor gives a position to a shard with another secret.
func (s *shard) resealedFor(other *shard, p *pb.RecordsPosition) *pb.RecordsPosition {
	p.Bookmark = other.state.Load().secret.SealBookmark(must.Get(s.state.Load().secret.OpenBookmark(p.Bookmark)))
	return p
}

func (s *shard) moveHorizon() {
	s.tick(100, 0)
	s.tick(100+historyMillis, historyMillis)
}

// The second shard stands for the first after a rollback, which has taken a version and the closure that followed it.
func TestARetentionHidesNoRollbackFromACursorThatItHasNotPassed(t *testing.T) {
	before, after := newShard(t), newShard(t)
	before.ask(open("1a", "0-"))
	before.versions(1, 1)
	before.ask(resolve(2))
	before.moveHorizon()
	cursor := before.resealedFor(after, before.endOfRecords())
	for n := range 3 {
		after.ask(resolve(10 + n))
	}
	after.checkpoint()
	after.moveHorizon()
	after.checkpoint()
	after.checkpoint()
	_, err := after.pageAfter(cursor)
	must.Equal(t, errors.Is(err, ErrForeignPosition), true)
}

// Each replica drops records in its own time.
func TestARecordThatOnlyAnotherReplicaHasDroppedIsNoSignOfARollback(t *testing.T) {
	quick, slow := newShard(t), newShard(t)
	for _, s := range []*shard{quick, slow} {
		s.ask(resolve(1))
		s.checkpoint()
		s.moveHorizon()
	}
	quick.checkpoint()
	quick.checkpoint()
	must.Get(slow.pageAfter(quick.resealedFor(slow, quick.endOfRecords())))
	must.Get(quick.pageAfter(slow.resealedFor(quick, slow.endOfRecords())))
}

// A restored control group has another secret than its shards, and gives that to one whose loss has left nothing.
func TestACursorIsRewoundByALossThatHasTakenTheShardsSecret(t *testing.T) {
	lost, empty := newShard(t), newShard(t)
	lost.ask(open("1a", "0-"))
	lost.versions(1, 2)
	empty.succeed(0)
	empty.releaseAt(1)
	page, err := empty.pageAfter(lost.endOfRecords())
	must.Equal(t, err, nil)
	must.Equal(t, page.Gaps[0].Cause, pb.RecordPage_Gap_REWIND)
}

func TestAFollowerThatHasOutlastedTheTenuresIsToldThatAndNotOfALoss(t *testing.T) {
	s := newShard(t)
	s.edit(func(state *pb.ShardState) { state.Level = pb.Level })
	elect := func() {
		for _, millis := range []int64{0, int64(s.index + 2)} { // A leader's first entry is empty.
			s.index++
			s.store.Begin(store.Point{Index: s.index, Term: 1})
			must.Do(s.BeginEntry(Position{Index: s.index, TimeMillis: millis}))
		}
	}
	elect()
	s.ask(open("1a", "0-"))
	s.versions(1, 1)
	cursor := s.endOfRecords()
	s.versions(2, 3)
	s.checkpoint()
	s.moveHorizon()
	s.checkpoint()
	s.checkpoint()
	causes := func() string {
		page := must.Get(s.pageAfter(cursor))
		var all []pb.RecordPage_Gap_Cause
		for _, gap := range page.Gaps {
			all = append(all, gap.Cause)
		}
		return fmt.Sprint(all, len(page.Records))
	}
	must.Equal(t, causes(), "[RETENTION] 1")
	for range maxTenures / 2 {
		elect()
	}
	must.Equal(t, causes(), "[UNCHECKED RETENTION] 1")
}
