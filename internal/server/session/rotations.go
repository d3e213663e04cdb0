package session

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client seals only with keys that it knows to be the newest, so each is told of the first rotation after its last reply.
// From level 1 on it may then seal with the key that was announced, until the next rotation is due. So it is also told
// of a second one that it does not expect. After that an idle client is left alone.

// rotation is a key generation, and the cluster's time at which it first became active on one of this node's replicas.
type rotation struct {
	generation uint64
	atMillis   int64
}

// keyNotices is what one client has been told of rotations.
type keyNotices struct {
	warnsTwice bool          // This is set before the connection is served.
	replied    atomic.Uint64 // This is the last generation that a reply named, or 0 after a notice.
	first      atomic.Uint64 // This is the generation of that notice, or 0 after a second.
	firstAt    atomic.Int64
}

// NoteRotation takes a generation that a replica has just made active, in an entry of that time.
func (s *Set) NoteRotation(generation uint64, atMillis int64) {
	if last := s.rotation.Load(); last == nil || generation > last.generation {
		s.rotation.CompareAndSwap(last, &rotation{generation, atMillis})
	}
	s.noteGeneration(generation)
}

// noteGeneration has the clients told of a key generation, if it is the newest.
func (s *Set) noteGeneration(generation uint64) {
	if known := s.generation.Load(); generation > known && s.generation.CompareAndSwap(known, generation) {
		s.rotated.Notify()
	}
}

// FollowMap notes the floor of the latest loss that was accepted.
func (s *Set) FollowMap(latest *pb.ClusterMap) {
	_, floor := control.LatestLoss(latest)
	s.lossFloor.Store(floor)
	s.reserveFiles(latest)
}

// LossFloor is that floor, in milliseconds, or 0 if there has been no loss.
func (s *Set) LossFloor() int64 { return s.lossFloor.Load() }

// describeRotation adds to a reply with keys when the next rotation is due, and the floor of a loss that was just accepted.
// Such a loss rotates the keys so that clients fetch its floor and fence, and this keeps them from skipping that.
func (s *Set) describeRotation(reply *pb.Reply) {
	if reply.Keys.DueInMs == 0 {
		reply.Keys.DueInMs = s.dueIn(reply.KeyGeneration)
	}
	if floor := s.lossFloor.Load(); floor > s.Clock.Now().UnixMilli() {
		reply.EarliestMs = max(reply.EarliestMs, floor)
	}
}

// dueIn is the time until the rotation that ends a generation is due, in milliseconds, or 0 if this node does not know.
func (s *Set) dueIn(generation uint64) int64 {
	last, period := s.rotation.Load(), s.Map().Settings.RotateEveryMs
	if last == nil || last.generation != generation {
		return 0
	}
	if age := s.Clock.Now().UnixMilli() - last.atMillis; age >= 0 {
		return max(period-age, 0)
	}
	return 0
}

// AnnounceRotations tells clients that their keys are no longer the newest.
func (s *Set) AnnounceRotations() {
	var last uint64
	for s.rotated.Wait(s.Ctx, host.Forever) && s.Ctx.Err() == nil {
		next := last + 1
		last = s.generation.Load()
		s.announceWithin((*Session).tellRotation, func() time.Duration {
			return rotationLeisure(next, s.generation.Load(), time.Duration(s.Map().Settings.RotateEveryMs)*time.Millisecond)
		})
	}
}

// rotationLeisure is how long the notices of a generation may take. A request that is sealed for it as the next one
// still commits, so there is no hurry, and a fleet's notices cost as much as its replies. Any other generation closes such requests.
func rotationLeisure(next, generation uint64, period time.Duration) time.Duration {
	if generation != next {
		return 0
	}
	return min(period/2, 3*time.Second)
}

func (c *Session) tellRotation() (sent bool) {
	s, k := c.all, &c.keys
	generation, replied, now := s.generation.Load(), k.replied.Load(), s.Runtime.Elapsed()
	switch {
	case replied != 0 && replied < generation && k.replied.CompareAndSwap(replied, 0):
		k.firstAt.Store(int64(now))
		k.first.Store(generation)
	case replied == 0 && k.unexpected(generation, now, time.Duration(s.Map().Settings.RotateEveryMs)*time.Millisecond):
		k.first.Store(0)
	default:
		return false
	}
	notice := &pb.Reply{KeyGeneration: generation}
	if k.warnsTwice {
		notice.Keys = new(pb.Keys)
		s.describeRotation(notice)
	}
	c.push(notice, nil)
	return true
}

// unexpected reports whether a client may still trust its first notice, though there has been an early rotation or an emergency since.
func (k *keyNotices) unexpected(generation uint64, now, period time.Duration) bool {
	first := k.first.Load()
	if first == 0 || !k.warnsTwice || generation <= first {
		return false
	}
	since := now - time.Duration(k.firstAt.Load())
	return since < period*3/4 || generation > first+1 && since < period*5/4
}
