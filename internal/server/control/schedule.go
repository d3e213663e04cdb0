package control

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Scheduler rotates the keys on time, hands each generation to every shard, and reports the old one
// retired once they have all committed the switch. It acts only while its node leads the control
// group, but nothing depends on that: all its calls are safe to repeat, from anywhere.
type Scheduler struct {
	Runtime host.Runtime
	Map     *pb.ClusterMap // This is the map as init made it, for a control group that has none yet.
	Roots   seal.Roots
	// Leading returns the applied state if this node leads the control group, and otherwise nil.
	Leading func() *pb.ControlState
	// Send routes a request to its group's leader. It calls done once, from any goroutine.
	Send func(request *pb.Request, done func(*pb.Reply))
	// AccessAfter returns the next changes of the access log that this node has, up to about so many bytes.
	AccessAfter func(number uint64, limit int) [][]byte
	// Wake should be notified when the state changes.
	Wake host.Signal

	seen uint64                   // This is the generation for which due was computed.
	due  time.Duration            // The next rotation is due at this time.
	sent map[uint32]time.Duration // This is when each shard was last sent its keys.
	// scheduled is the last generation that this scheduler has asked for. An admin may be waiting for any other.
	scheduled uint64

	mu        sync.Mutex
	asking    map[uint32]bool      // These groups owe an answer.
	installed map[uint32]*pb.Reply // This is each shard's latest answer to its keys.
}

const (
	recheckAfter = 50 * time.Millisecond
	// shortestWait lets the shards hear from a new leader, and serve those who waited for it, before it rotates overdue keys.
	shortestWait = 2 * time.Second
	// At most window shards are sent their keys at once, not counting those that have been silent for slowAfter.
	// A new leader needs a handshake for each, and hundreds at once would cost it its own groups.
	window, slowAfter = 16, 300 * time.Millisecond
)

// Run schedules until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	s.asking, s.installed = map[uint32]bool{}, map[uint32]*pb.Reply{}
	s.sent = map[uint32]time.Duration{}
	for ctx.Err() == nil {
		if state := s.Leading(); state.GetMap() != nil {
			s.step(state)
		} else if state != nil {
			s.ask(Group, func() *pb.Request { return Request(&pb.ControlCall{FirstMap: s.Map}) })
		}
		s.Wake.Wait(ctx, recheckAfter)
	}
}

func (s *Scheduler) step(state *pb.ControlState) {
	active, now := state.Keyring.GetActive(), s.Runtime.Elapsed()
	if active != s.seen {
		s.seen, s.due = active, now+s.untilRotation(state)
	}
	if least := state.Map.Settings.LeastGeneration; now >= s.due || active < least {
		if roots := usableRoots(state, s.Roots.Current()); len(roots) > 0 {
			s.scheduled = state.Keyring.GetNext()
			s.ask(Group, func() *pb.Request { return Request(rotationTo(least, state.Keyring, roots)) })
		}
	}
	s.rewrapRestored(state)
	// A new leader sends even keys that every shard has, since an overdue shard waits to hear from it.
	var behind []uint32
	revision := state.Keyring.GetRevision()
	slowest, oldest := active, revision
	for _, shard := range state.Map.Shards[1:] {
		installed := s.answerOf(shard)
		if installed.GetKeyGeneration() < active || installed.GetRevision() < revision {
			behind = append(behind, shard.Id)
		}
		slowest = min(slowest, cmp.Or(installed.GetKeyGeneration(), active))
		if installed.GetKeyGeneration() != 0 {
			oldest = min(oldest, installed.Revision)
		}
	}
	s.sendKeys(state.Keyring, behind, now, active == s.scheduled && state.InstalledRevision >= revision)
	// Overloaded shards may never all have the newest keys at once. What they have all left behind is retired even so,
	// and a revision that they all have is installed, under whichever generation.
	if !s.everywhere(state.Map, active, revision) {
		active, revision = slowest, oldest
	}
	if (state.RetiredBelow < active || state.InstalledRevision < revision) && s.everywhere(state.Map, active, revision) {
		s.ask(Group, func() *pb.Request { return Request(&pb.ControlCall{RetireBelow: active, InstalledRevision: revision}) })
	}
	s.importAccess(state)
}

// untilRotation returns how long a generation that this scheduler has just seen for the first time stays active.
// The wall clock only carries the schedule across a change of leader, and within bounds, since it may be wrong.
func (s *Scheduler) untilRotation(state *pb.ControlState) time.Duration {
	period := time.Duration(state.Map.Settings.RotateEveryMs) * time.Millisecond
	left := time.UnixMilli(state.RotatedMs).Add(period).Sub(s.Runtime.Now())
	wait, least := min(max(left, period/2), period), min(shortestWait, period/2)
	// A new process may be one of many that each stop before that wait is over. So it puts a rotation off only until
	// that is half a period late, and doesn't wait for a clock that has been set back by more than a period.
	switch {
	case s.seen != 0:
		return wait
	case left > 2*period:
		return least
	default:
		return max(min(wait, left+period/2), least)
	}
}

// rewrapRestored makes a restored cluster's first change of the root key, which is to the key in use. Its shards may have
// come from the backup under other keys, and only a change is followed up until no disk needs those.
func (s *Scheduler) rewrapRestored(state *pb.ControlState) {
	if k := state.Keyring; state.Map.Settings.FirstEpoch != 0 && k != nil && k.RootRevision == 0 {
		if change, err := RootChange(k, s.Roots.Current(), Root(k)); err == nil {
			s.ask(Group, func() *pb.Request { return Request(change) })
		}
	}
}

func (s *Scheduler) answerOf(shard *pb.ShardInfo) *pb.Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.installed[shard.Id]
}

// everywhere reports whether every hash is in a shard that has taken a generation and a revision, or later ones.
// What counts is the range that each shard had when it took them: it may have split just before.
// A new epoch counts only once it is released. Until then the shard that it replaces may still serve.
func (s *Scheduler) everywhere(m *pb.ClusterMap, generation, revision uint64) (all bool) {
	var covered uint64 // Every hash below this one is covered.
	for _, shard := range m.Shards[1:] {
		installed := s.answerOf(shard)
		has := installed.GetKeyGeneration() >= max(generation, 1) && installed.GetRevision() >= revision
		if has && shard.First <= covered && !Held(m, shard) {
			covered, all = max(covered, installed.LastOwned+1), all || installed.LastOwned == math.MaxUint64
		}
	}
	return all
}

// sendKeys fills the window with the shards whose last turn is longest ago. The keys are unhurried if no admin waits for them.
func (s *Scheduler) sendKeys(keyring *pb.Keyring, behind []uint32, now time.Duration, unhurried bool) {
	room := window
	s.mu.Lock()
	behind = slices.DeleteFunc(behind, func(shard uint32) bool {
		if s.asking[shard] && now-s.sent[shard] < slowAfter {
			room--
		}
		return s.asking[shard]
	})
	s.mu.Unlock()
	slices.SortStableFunc(behind, func(a, b uint32) int { return cmp.Compare(s.sent[a], s.sent[b]) })
	for _, shard := range behind[:min(max(room, 0), len(behind))] {
		s.sent[shard] = now
		s.ask(shard, func() *pb.Request {
			return &pb.Request{Shard: shard, Unhurried: unhurried, Call: &pb.Request_InstallKeys{InstallKeys: keyring}}
		})
	}
}

// ask sends a request unless the group still owes an answer, so a dead shard holds up no other.
func (s *Scheduler) ask(group uint32, request func() *pb.Request) {
	s.mu.Lock()
	busy := s.asking[group]
	s.asking[group] = true
	s.mu.Unlock()
	if busy {
		return
	}
	s.Send(request(), func(reply *pb.Reply) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.asking[group] = false; reply.Status == pb.Reply_OK {
			// An answer like the last waits for the next recheck, or a shard that can't finish would be asked without pause.
			if last := s.installed[group]; group == Group || last == nil || reply.KeyGeneration != last.KeyGeneration || reply.Revision != last.Revision {
				s.Wake.Notify()
			}
			s.installed[group] = reply
		}
	})
}

// Request addresses a call to the control group.
func Request(call *pb.ControlCall) *pb.Request {
	return &pb.Request{Shard: Group, Call: &pb.Request_Control{Control: call}}
}
