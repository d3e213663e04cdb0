package knowledge

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	// rotationTakes is about the longest that shards take to follow a rotation that is due.
	rotationTakes = 3 * time.Second
	// PredictFor is how long a client goes by its last answer, before it asks first. No schedule foretells an accepted loss,
	// which would leave a write's new ID too old to tell. So the command that accepts one waits for as long.
	PredictFor = 10 * time.Second
)

// Connection is one that would bring the notice of the next rotation. Its values must be comparable.
type Connection interface {
	// InDoubt reports whether the client seeks another node instead.
	InDoubt() bool
}

// Keys is what a client has heard of the newest key generation.
type Keys struct {
	generation proof.KeyGeneration
	// informant is the last connection to name a generation, while it is up.
	informant Connection
	// predicted says that the last word came by datagram, so no notice will follow it. Invariant: the informant is then nil.
	predicted  bool
	informedAt time.Duration
	dueAt      time.Duration // The next scheduled rotation is then. It is 0 if no node has said.
	afterLoss  bool          // The generation came with a floor that is far ahead of the clock, so a loss has been accepted.
}

func (k *Keys) hear(reply *pb.Reply, informant Connection, clock time.Time, now time.Duration) {
	generation := proof.KeyGeneration(reply.KeyGeneration)
	if generation > k.generation {
		k.generation, k.dueAt, k.afterLoss = generation, 0, false
	}
	if reply.EarliestMs > clock.Add(time.Minute).UnixMilli() {
		k.afterLoss = true
	}
	if due := max(reply.Keys.GetDueInMs(), reply.DueInMs); due > 0 && generation == k.generation {
		k.dueAt = now + time.Duration(due)*time.Millisecond
	}
	k.informant, k.predicted, k.informedAt = informant, informant == nil, now
}

// Newest returns the highest generation that a node has named, which may have been retired since.
func (k *Keys) Newest() proof.KeyGeneration { return k.generation }

// ArePredicted reports whether no connection would announce a rotation, so that only the schedule is left to go by.
func (k *Keys) ArePredicted() bool { return k.predicted }

// Current returns the newest key generation, or 0 if a rotation may have passed unnoticed. A connection may have
// died silently, so its word holds only for half a period, or until the next rotation is due if that is later.
// It also reports whether a client that has only the announced key may seal with that. It may not if a loss
// may have moved the object's floor and fence.
func (k *Keys) Current(period time.Duration, datagramsWork bool, now time.Duration) (_ proof.KeyGeneration, provisional bool) {
	if k.predicted && datagramsWork {
		return k.predict(period, now), !k.afterLoss
	}
	if k.informant == nil || k.informant.InDoubt() || now >= max(k.informedAt+period/2, k.dueAt) {
		return 0, false
	}
	return k.generation, !k.afterLoss
}

// predict goes by the schedule. A request that is sealed for the last generation still commits under the next, and one that is
// sealed for the next is turned back unless that is the active one. So a wrong guess costs a round trip, and is never a verdict.
func (k *Keys) predict(period, now time.Duration) proof.KeyGeneration {
	switch due := max(k.dueAt, k.informedAt); {
	case now >= k.informedAt+PredictFor:
	case k.dueAt == 0 && now < due+period/2, k.dueAt != 0 && now < due+min(period/4, rotationTakes):
		return k.generation
	case k.dueAt != 0 && now < k.dueAt+period:
		return k.generation + 1
	}
	return 0
}

// Moved says that a connection has taken the place of another, and has asked for the notices that were owed to it.
func (k *Keys) Moved(from, to Connection) {
	if k.informant == from {
		k.informant = to
	}
}

// Closed says that a connection has ended. What it said still holds only if datagrams have taken over from it.
// Otherwise the next node may be in a cluster that was restored from a backup.
func (k *Keys) Closed(c Connection, forDatagrams bool) {
	switch {
	case k.informant != c:
	case forDatagrams:
		k.informant, k.predicted = nil, true
	default:
		k.Forget()
	}
}

// ForgetPredicted is Forget, unless a connection has had the last word.
func (k *Keys) ForgetPredicted() {
	if k.predicted {
		k.Forget()
	}
}

// Forget has the next write ask for its keys first.
func (k *Keys) Forget() { *k = Keys{} }
