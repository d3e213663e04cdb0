package frontend

import (
	"cmp"
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
)

// This file decides how much new work a loop lets its clients begin. It does no I/O. See journal/credits.md.
//
// While a queue stands, a client begins one call for each credit. Most credits ride on replies, so the calls that end pay for
// those that begin: for fewer while calls wait longer than the target, and for more otherwise, as in FAST TCP.
// A client that is left with none joins a list, whose members get one in turn while the loop has room.

const (
	// Calls should wait for about a sixteenth of the least patience among their callers, within these bounds.
	leastTarget, mostTarget, targetsOfPatience = 50 * time.Millisecond, time.Second, 16
	// A caller that states no deadline may still give up. It is taken to have this much patience.
	usualPatience = 4 * time.Second
	// A longer wait is a standing queue once it has lasted for this long (RFC 8289).
	standsAfter = 100 * time.Millisecond
	// A queue that shrinks, as after a failover, stands only once it has lasted for this long. Rationing outlasts a queue by as much.
	settleTime = time.Second
	// While no call waits, the pace at which the listed get their credits doubles in this time. It starts from leastRate or more.
	doublingTime, leastRate = 150 * time.Millisecond, 100
	// A client that has been listed for this long gets a credit though calls wait, unless they wait for so many targets.
	// Otherwise newcomers, and clients that ignore credits, could take all the room.
	starvedAfter, starvedTargets = 3 * time.Second, 4
)

// target is how long calls should wait. A queue that harms no caller is better than credits, which cost packets and keep no strict order.
type target struct {
	wait, until time.Duration
}

// note takes a call's patience, which is 0 if it has no deadline.
func (t *target) note(patience, now time.Duration) {
	if wait := min(max(cmp.Or(patience, usualPatience)/targetsOfPatience, leastTarget), mostTarget); wait <= t.wait || now >= t.until {
		t.wait, t.until = wait, now+settleTime
	}
}

func (t *target) get() time.Duration {
	if t.wait == 0 {
		return usualPatience / targetsOfPatience
	}
	return t.wait
}

// standing tells a standing queue from a burst. The zero value has seen none.
type standing struct {
	since, first time.Duration // Calls have waited too long since then, when they waited so long.
	until        time.Duration // New work is rationed until then.
}

func (s *standing) note(wait, target, now time.Duration) {
	if wait <= target {
		s.since = 0
		return
	}
	if s.since == 0 {
		s.since, s.first = now, wait
	}
	if lasted := now - s.since; now < s.until || lasted >= standsAfter && wait >= s.first || lasted >= settleTime {
		s.until = now + settleTime
	}
}

// depth measures the queue behind a loop, by the newest call that has been answered. An older one that is answered later is
// of a slow shard, and says nothing of the others. Distance and slow disks are no queue, since they delay calls without a crowd too.
type depth struct {
	weight       int           // The calls under way weigh so much together.
	newest, took time.Duration // That call was begun then, and took so long.
	// unloaded is what a call takes without a crowd. It falls at once, and rises over about settleTime.
	unloaded, notedAt time.Duration
}

// leastCrowd is the weight of calls that are no queue, however long they take. It is that of some 170 commits of 1 KiB.
const leastCrowd = 256 * call.Overhead

func (d *depth) note(begun, took, now time.Duration) {
	if begun < d.newest {
		return
	}
	if d.notedAt == 0 || took < d.unloaded {
		d.unloaded = took
	} else if d.weight < leastCrowd {
		d.unloaded += (took - d.unloaded) / (settleTime / min(max(now-d.notedAt, 1), standsAfter))
	}
	d.newest, d.took, d.notedAt = begun, took, now
}

// wait is how much longer calls take than twice their time without a crowd. It is 0 while none is answered, as in a failover.
func (d *depth) wait(now time.Duration) time.Duration {
	if d.weight < leastCrowd || now-d.notedAt > d.took {
		return 0
	}
	return max(d.took-2*d.unloaded, 0)
}

// earned is how many new calls one that has ended pays for, while calls wait so long.
func earned(wait, target time.Duration) float32 { return float32(4*target) / float32(3*target+wait) }

// ration is a loop's policy for one kind of work.
type ration struct {
	depth   depth
	wait    time.Duration // A new call would wait so long.
	listed  []listing     // These are owed a credit, or were when they were listed. The oldest is first.
	replies uint
	due     float64       // So many of the listed may have their credits now.
	fullAt  time.Duration // Calls last waited for half of the target then.
}

// runLength is how many calls of each kind a listed client's credit leads to, on average, before it is listed again.
// Such a credit costs a packet, which is a tenth of a commit, and a larger part of a read.
var runLength = [kinds]uint{writes: 4, reads: 8}

// endsRun reports whether a reply should pay for nothing, so that the listed get their turn.
func (r *ration) endsRun(k kind) bool {
	r.replies++
	return len(r.listed) > 0 && r.replies%runLength[k] == 0
}

// turnover is about how many of the listed get a credit in a second, at a loop that serves so many calls.
func turnover(k kind, served float64) float64 { return max(served, leastRate) / float64(runLength[k]) }

// accrue adds the credits of the time that has passed. They equal the turnover while calls wait for half of the target.
func (r *ration) accrue(k kind, served float64, target, passed, now time.Duration) {
	if r.wait > target/2 {
		r.fullAt = now
	}
	load := float64(r.wait) / float64(target)
	rate := 2 * turnover(k, served) * max(1-load, 0) * math.Exp2(min(float64(now-r.fullAt)/float64(doublingTime), 16))
	if len(r.listed) > 0 && now-r.listed[0].since >= starvedAfter {
		rate = max(rate, 2*max(served, leastRate)*(1-load/starvedTargets))
	}
	r.due = min(math.Mod(r.due, 1)+rate*passed.Seconds(), maxNotices)
}

// lapseAfter is how long a client should wait for a credit that is expected after some time, before it takes that for lost.
func lapseAfter(expected, wait time.Duration) time.Duration {
	return min(leastBusy+2*wait+expected, mostBusy)
}

// dating tells how long a connection's requests have waited in the two sockets. The least difference between their
// sent_ms and this clock stands for no wait, as in LEDBAT (RFC 6817). The zero value has seen none.
type dating struct {
	least   uint32
	datedAt time.Duration
}

// maxDrift is how many milliseconds pass, at least, while two clocks that are being slewed part by one.
const maxDrift = 1000

// age takes each request in turn. None has been in this machine for longer than most. Any further difference is that of
// a slow line, or of a client whose clock has stood still, so it is the least from now on.
func (d *dating) age(sentMs uint32, most, now time.Duration) time.Duration {
	difference := milliseconds(now) - sentMs
	drift := milliseconds(now/maxDrift) - milliseconds(d.datedAt/maxDrift)
	age := time.Duration(int32(difference-d.least-drift)) * time.Millisecond
	if d.datedAt == 0 {
		age = 0
	}
	age = min(max(age, 0), most)
	d.least, d.datedAt = difference-milliseconds(age), now
	return age
}
