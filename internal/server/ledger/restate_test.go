package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var restate = &pb.Request{Call: &pb.Request_Restate{Restate: new(pb.Restate)}}

// unrecordedHeads counts the owned heads that differ from what the records give.
func (s *shard) unrecordedHeads() (n int) {
	s.checkpoint()
	snapshot, remaker, heads := must.Get(s.store.Snapshot(0)), store.NewRemaker(), map[string]string{}
	defer snapshot.Close()
	for !snapshot.AtNamed() {
		must.Do(remaker.Note(must.Get(snapshot.Next(1 << 20))))
	}
	for _, row := range remaker.Heads(nil, math.MaxUint64) {
		heads[string(row.Key)] = string(row.Value)
	}
	for !snapshot.Done() {
		for _, row := range must.Get(snapshot.Next(1 << 20)) {
			if store.IsOfObject(row) && s.state.Load().owns(string(row.Key[1:])) && heads[string(row.Key)] != string(row.Value) {
				n++
			}
		}
	}
	return n
}

func (s *shard) openMany(count int) {
	for n := range count {
		request := open("1a", "0-")
		request.Object = fmt.Sprint(object, n)
		must.Do(s.apply(request))
	}
}

func TestAnOpenLeavesARecordOnlyFromLevel2On(t *testing.T) {
	script(t, func(s *shard) {
		s.want(open("1a", "0-"), "head v0, fence 1a")
		must.Do(s.apply(restate))
		must.Equal(s.t, s.unrecordedHeads(), 1)
		s.startLevel2()
		s.want(open("2b", "1a"), "head v0, fence 2b")
		s.want(open("2c", "1a"), "head v0, fence 2b")
		must.Equal(s.t, s.unrecordedHeads(), 0)
		s.want(lookup(0), "no verdict") // That is the nonce of each Open.
	})
}

func TestRestatingTakesOneStepInAnEntryAndOutlivesARestart(t *testing.T) {
	s := newShard(t)
	s.openMany(2*store.RestateStep + 5)
	s.startLevel2()
	for _, left := range []int{store.RestateStep + 5, 5, 0} {
		must.Equal(t, s.NeedsRestating(), true)
		must.Do(s.apply(restate))
		must.Do(s.Apply(restate, []byte{1}, Position{Index: s.index}, &s.last))
		s.restart()
		must.Equal(t, s.unrecordedHeads(), left)
	}
	must.Equal(t, s.NeedsRestating(), false)
}

func TestRestatingWaitsForASplitAndLeavesOutTheChildsObjects(t *testing.T) {
	s := newShard(t)
	s.openMany(store.RestateStep + 100)
	s.startLevel2()
	split := &pb.Split{Child: 2, First: 1 << 63}
	for _, split.Done = range []bool{false, true} {
		must.Do(s.apply(&pb.Request{Call: &pb.Request_Split{Split: split}}))
		must.Do(s.apply(restate))
		must.Equal(t, s.store.Complete(), split.Done)
	}
	must.Equal(t, s.unrecordedHeads(), 0)
}

// cutCopy goes on from a copy of the store that has lost the records of the entries after one.
func (s *shard) cutCopy(kept uint64, asRelease06 bool) {
	s.checkpoint()
	cutter := store.NewCutter(func(_ string, _ uint32, index uint64) bool { return index <= kept })
	s.eachRow(func(rows []*pb.Transfer_Row) { must.Do(cutter.Survey(rows)) })
	cutter.Finish()
	to := s.emptyStore()
	rows := to.Import()
	at := s.eachRow(func(some []*pb.Transfer_Row) { must.Do(rows.Add(cutter.Apply(some, ForkCuts))) })
	must.Do(rows.Finish(at))
	s.store = to
	s.Ledger = must.Get(Open(s.info, to, s.roots))
	if asRelease06 {
		s.edit(func(state *pb.ShardState) { state.Level, state.Cuts = pb.Level4, []*pb.Cut{{Forked: true}} })
		to.MarkComplete()
		s.startLevel2()
	}
}

func TestAStoreThatHasLostTheRecordOfAnOpenRestatesItsHeadAndItsOpeners(t *testing.T) {
	for _, asRelease06 := range []bool{false, true} {
		s := newShard(t)
		s.startLevel2()
		must.Do(s.apply(restate))
		kept := s.index
		s.want(openAs("a17", 1<<40, "1a", "0-"), "head v0, fence 1a")
		s.cutCopy(kept, asRelease06)
		must.Equal(t, s.unrecordedHeads() > 1, true)
		for steps := 0; s.NeedsRestating(); steps++ {
			must.Equal(t, steps < 2, true)
			must.Do(s.apply(restate))
		}
		must.Equal(t, s.unrecordedHeads(), 0)
	}
}
