package link

import (
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// keyNews is what a pool has heard of the newest key generation.
type keyNews struct {
	generation proof.KeyGeneration
	informant  *conn // This is the last connection to name a generation, while it is up. It would bring the notice of the next.
	predicted  bool  // There is no informant, since the last word came by datagram. No notice will follow that.
	informedAt time.Duration
	dueAt      time.Duration // The next scheduled rotation is then. It is 0 if no node has said.
	afterLoss  bool          // The generation came with a floor that is far ahead of the clock, so a loss has been accepted.
}

func (p *Pool) hearGeneration(reply *pb.Reply, now time.Duration) {
	k := &p.keys
	if generation := proof.KeyGeneration(reply.KeyGeneration); generation > k.generation {
		k.generation, k.dueAt, k.afterLoss = generation, 0, false
	}
	if reply.EarliestMs > time.UnixMicro(p.clock.Load()).Add(now+time.Minute).UnixMilli() {
		k.afterLoss = true
	}
	if due := max(reply.Keys.GetDueInMs(), reply.DueInMs); due > 0 && proof.KeyGeneration(reply.KeyGeneration) == k.generation {
		k.dueAt = now + time.Duration(due)*time.Millisecond
	}
}

// predictFrom is hearGeneration for a datagram.
func (p *Pool) predictFrom(reply *pb.Reply, now time.Duration) {
	p.hearGeneration(reply, now)
	k := &p.keys
	k.informant, k.predicted, k.informedAt = nil, true, now
}

func (p *Pool) forgetPredictedKeys() {
	if p.keys.predicted {
		p.keys = keyNews{}
	}
}

const (
	// rotationTakes is about the longest that shards take to follow a rotation that is due.
	rotationTakes = 3 * time.Second
	// PredictFor is how long a client goes by its last answer, before it asks first. No schedule foretells an accepted loss,
	// which would leave a write's new ID too old to tell. So the command that accepts one waits for as long.
	PredictFor = 10 * time.Second
)

// predict goes by the schedule. A request that is sealed for the last generation still commits under the next, and one that is
// sealed for the next is turned back unless that is the active one. So a wrong guess costs a round trip, and is never a verdict.
func (k *keyNews) predict(now, period time.Duration) proof.KeyGeneration {
	switch due := max(k.dueAt, k.informedAt); {
	case now >= k.informedAt+PredictFor:
	case k.dueAt == 0 && now < due+period/2, k.dueAt != 0 && now < due+min(period/4, rotationTakes):
		return k.generation
	case k.dueAt != 0 && now < k.dueAt+period:
		return k.generation + 1
	}
	return 0
}

// GuessesKeys reports whether CurrentGeneration goes by the schedule alone, with no connection to announce an emergency.
func (p *Pool) GuessesKeys() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.keys.predicted && p.main == nil
}

// ErrCheckKeys ends a call whose commit was sealed on a guess that no node has tested.
var ErrCheckKeys = errors.New("the keys may have been retired")

// SealedOnAGuess marks a new call whose commit has keys that an earlier emergency may have retired. That would also have dropped
// the ticket's key, so no node takes such a commit by datagram. Over TLS it would be closed, so the call ends with ErrCheckKeys instead.
func (w *Call) SealedOnAGuess() { w.guessed = true }

// doubtsFor is how long a call by datagram may have waited, and still end with ErrCheckKeys.
const doubtsFor = 4 * time.Second

// doubtsGuess reports whether a call that is about to go over TLS must end so. One that has waited goes on, as on a connection.
func (p *Pool) doubtsGuess(w *Call, now time.Duration) bool {
	if !w.guessed || w.tries > 0 || p.closed {
		return false
	}
	neverSent := w.tag == 0
	return neverSent || p.grams.path.refusedAtOnce && now-w.sentAt < doubtsFor
}

// CurrentGeneration returns the newest key generation, or 0 if a rotation may have passed unnoticed. A connection may have
// died silently, so its word holds only for half a period, or until the next rotation is due if that is later.
// It also reports whether a client that has only the announced key may seal with that. It may not if a loss
// may have moved the object's floor and fence.
func (p *Pool) CurrentGeneration(period time.Duration) (_ proof.KeyGeneration, provisional bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	k := &p.keys
	if k.predicted && p.grams.path.stage == working {
		return k.predict(p.rt.Elapsed(), period), !k.afterLoss
	}
	if k.informant == nil || k.informant.doubt != nil || p.rt.Elapsed() >= max(k.informedAt+period/2, k.dueAt) {
		return 0, false
	}
	return k.generation, !k.afterLoss
}
