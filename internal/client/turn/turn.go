// Package turn decides what a client's requests say about turns. It does no I/O.
//
// A writer that loses a race gets a turn: the object's leader holds other writers back until its next try has come.
// Each request that may lose says how long that would take. The others wait so long if this process freezes or dies.
package turn

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// turnSlack is for the sync of the next intent, and a busy processor.
	turnSlack = 200 * time.Millisecond
	// One round trip is enough, but a proxy that answers TCP's handshake itself makes it seem half as long.
	turnRoundTrips = 2
	// The time that a call has left must hold a wait in the queue, a refusal, its own turn and the answer.
	turnsPerDeadline = 4
)

// Link estimates how long some round trips take, with so many bytes to send.
type Link interface {
	ExchangeTime(roundTrips, size int) time.Duration
}

// Turn is what a call says about its turns, and has heard of them.
type Turn struct {
	Token    uint64 // Token makes an Update's reads wait in the queue with its attempts. It is 0 for other calls.
	Millis   uint32 // The next request asks for a turn of this length, unless it is 0.
	Persists bool   // The next request says that its caller is trying again right after a closure.
	Taken    bool   // The last reply said that the object's writers are taking turns.

	retries int // The call is the last of so many prompt retries in a row.
}

// Ask sets the length of the turn that a request of some size asks for. Work is the time that new contents take to make.
// The first two tries may lose whatever their turns are. After that the turns were probably too short.
func (t *Turn) Ask(link Link, size, lost int, work time.Duration) {
	need := (turnSlack + link.ExchangeTime(turnRoundTrips, size) + work + work/2) << min(max(lost-1, 0), 5)
	if work > pb.MaxTurn {
		need = time.Millisecond // No turn would be long enough, so the others shouldn't wait.
	}
	t.Millis = uint32(min(need, pb.MaxTurn).Milliseconds())
}

// Fit keeps the turn well within the time that its call has left. If the call timed out in a longer turn,
// the caller's next write would wait behind it, and time out too.
func (t *Turn) Fit(left time.Duration) {
	t.Millis = uint32(min(int64(t.Millis), max(left.Milliseconds()/turnsPerDeadline, 1)))
}
