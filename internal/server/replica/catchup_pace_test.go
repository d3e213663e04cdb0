package replica

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const missedEntries, pacedEntry = 1000, 32 << 10

// returning is a leader whose followers acknowledge at once all that they get. Follower 3 has missed some entries.
type returning struct {
	catchUpPace
	clock   settableClock
	storage *raft.MemoryStorage
	has     uint64 // Follower 3 has the log up to this index.

	away, otherLags, stopping, inStep bool
}

func (r *returning) keepsUp(uint64) bool  { return !r.otherLags }
func (r *returning) mustGo() bool         { return r.stopping }
func (r *returning) isInStep(uint64) bool { return r.inStep }

func newReturning() *returning {
	r := &returning{storage: raft.NewMemoryStorage(), has: 1}
	voters := []uint64{1, 2, 3}
	must.Do(r.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: voters},
	}}))
	r.clock.now = time.Second
	r.catchUpPace = catchUpPace{fitness: r, throttle: r, group: &group{
		env: &env{id: 1, Config: Config{Runtime: &r.clock}}, members: &pb.Members{Voters: voters}, applied: new(atomic.Uint64), term: 1,
		raft: must.Get(raft.NewRawNode(&raft.Config{
			ID: 1, Storage: r.storage, ElectionTick: 2, HeartbeatTick: 1, AsyncStorageWrites: true,
			MaxInflightMsgs: 512, MaxSizePerMsg: maxEntry, MaxInflightBytes: maxInFlight, Logger: raftLogger{slog.New(slog.DiscardHandler)},
		})),
	}}
	r.setRound(host.MaxRound)
	must.Do(r.raft.Campaign())
	r.answer(raftpb.MsgVoteResp, 2, 0)
	r.turn()
	r.away = true
	for range missedEntries {
		r.appendEntry()
	}
	r.away = false
	r.raft.ReportUnreachable(3)
	return r
}

func (r *returning) setRound(round time.Duration) {
	r.Log = anchoredlog.New(host.Real, nil, host.NewPace(&r.clock, host.PaceConfig{}))
	r.Log.Pace.NoteAnchors(round)
	r.Log.Pace.Count(10_000, 0)
}

func (r *returning) answer(kind raftpb.MessageType, from, index uint64) {
	message := &raftpb.Message{Type: &kind, From: &from, To: &r.id, Term: &r.term, Index: &index}
	if !r.defers(message) {
		must.Do(r.raft.Step(message))
	}
}

// turn goes on until Raft has nothing to do.
func (r *returning) turn() {
	for r.release(); r.raft.HasReady(); r.release() {
		messages := r.raft.Ready().Messages
		for _, m := range messages {
			r.noteReady(m)
		}
		for _, m := range messages {
			last := m.GetIndex() + uint64(len(m.Entries))
			switch to := m.GetTo(); {
			case to == raft.LocalAppendThread:
				must.Do(r.storage.Append(m.Entries))
			case m.GetType() != raftpb.MsgApp || to == 3 && r.away:
			case to == 3:
				r.has = max(r.has, last)
				fallthrough
			default:
				r.answer(raftpb.MsgAppResp, to, last)
			}
			for _, response := range m.Responses {
				must.Do(r.raft.Step(response))
			}
		}
		r.applied.Store(r.raft.BasicStatus().GetCommit())
	}
}

func (r *returning) appendEntry() {
	must.Do(r.raft.Propose(make([]byte, pacedEntry)))
	r.turn()
}

// stepsToCatchUp counts how often something must be done until follower 3 has the whole log.
func (r *returning) stepsToCatchUp(step func()) (steps int) {
	r.answer(raftpb.MsgHeartbeatResp, 3, 0)
	for r.turn(); r.has < r.applied.Load() && steps < 10*missedEntries; steps++ {
		step()
	}
	return steps
}

func TestAFollowerOfABusyLeaderCatchesUpInAboutTheTimeThatItWasAway(t *testing.T) {
	r := newReturning()
	if steps := r.stepsToCatchUp(r.appendEntry); steps < missedEntries*2/3 || steps > missedEntries {
		t.Fatalf("it took %d entries to make up for %d", steps, missedEntries)
	}
	r.appendEntry()
	must.Equal(t, len(r.rations), 0)
}

func TestAFollowerCatchesUpAfterTheLoadHasEnded(t *testing.T) {
	r := newReturning()
	const period = 100 * time.Millisecond
	took := period * time.Duration(r.stepsToCatchUp(func() { r.clock.now += period; r.turn() }))
	if most := 2 * missedEntries * pacedEntry * time.Second / leastCatchUpRate; took > most {
		t.Fatalf("it took %v, which is over %v", took, most)
	}
}

func TestAFollowerIsNotHeldBackOnceItIsNeededOrAffordable(t *testing.T) {
	for name, change := range map[string]func(*returning){
		"the other follower fails":  func(r *returning) { r.otherLags = true },
		"the leader is stopping":    func(r *returning) { r.stopping = true },
		"the leader waits for it":   func(r *returning) { r.inStep = true },
		"the leader has spare time": func(r *returning) { r.setRound(0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newReturning()
			must.Equal(t, r.stepsToCatchUp(func() { change(r); r.turn() }), 1)
		})
	}
}
