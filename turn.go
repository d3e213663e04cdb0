package ledgerlock

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A writer that loses a race gets a turn: the object's leader holds other writers back until its next try has come.
// Each request that may lose says how long that would take. The others wait so long if this process freezes or dies.

const (
	// turnSlack is for the sync of the next intent, and a busy processor.
	turnSlack = 200 * time.Millisecond
	// One round trip is enough, but a proxy that answers TCP's handshake itself makes it seem half as long.
	turnRoundTrips = 2
	// The time that a call has left must hold a wait in line, a refusal, its own turn and the answer.
	turnsPerDeadline = 4
)

// turn is what a call says about its turns, and has heard of them.
type turn struct {
	token    uint64 // This makes an Update's reads wait in line with its attempts. It is 0 for other calls.
	millis   uint32 // The next request asks for a turn of this length, unless it is 0.
	persists bool   // The next request says that its caller is trying again right after a closure.
	taken    bool   // The last reply said that the object's writers are taking turns.
}

// askForTurn sets the length of the turn that a request of some size asks for. Work is the time that new contents take to make.
// The first two tries may lose whatever their turns are. After that the turns were probably too short.
func (k *call) askForTurn(size, lost int, work time.Duration) {
	need := (turnSlack + k.pool.ExchangeTime(turnRoundTrips, size) + work + work/2) << min(max(lost-1, 0), 5)
	if work > pb.MaxTurn {
		need = time.Millisecond // No turn would be long enough, so the others shouldn't wait.
	}
	k.turn.millis = uint32(min(need, pb.MaxTurn).Milliseconds())
}

// prepareToLose is askForTurn for a write's next request.
func (w *write) prepareToLose(size int) {
	var work time.Duration
	if w.update != nil {
		work = w.update.took
	}
	w.askForTurn(size, w.made-1, work)
}

// fitTurn keeps the turn that a request asks for well within its call's deadline. If the call timed out in a longer turn,
// the caller's next write would wait behind it, and time out too. An Update keeps the time that its function needs.
func (w *write) fitTurn(ctx context.Context) {
	if deadline, ok := ctx.Deadline(); ok && w.update == nil {
		w.turn.millis = uint32(min(int64(w.turn.millis), max(deadline.Sub(w.rt.Now()).Milliseconds()/turnsPerDeadline, 1)))
	}
}

// giveUpTurn lets the other writers go on at once, if they wait for an Update that will make no attempt.
func (w *write) giveUpTurn(ctx context.Context) {
	if w.turn.taken {
		_ = w.readHead(ctx) // Otherwise the turn lapses.
	}
}

// abandonTurn gives up the turn of a write that has no verdict.
func (w *write) abandonTurn(ctx context.Context) {
	switch {
	case w.verdict.Outcome != Unknown:
	case w.turn.persists:
		w.abandon(ctx, ID{})
	case w.kind != kindCommit && w.kind != kindSession:
		w.abandon(ctx, w.id)
	}
}

// abandon tells the leader of a call that was cancelled, and may have a turn or a place in line. It does not wait.
// If the deadline has passed, the leader knows already. Opens and single commits stand in line under the zero ID.
func (k *call) abandon(ctx context.Context, id ID) {
	if k.turn.millis == 0 || ctx.Err() == nil {
		return
	}
	if deadline, ok := ctx.Deadline(); !ok || k.rt.Now().Before(deadline) {
		request := k.complete(newPrepare())
		request.Abandoned = id[:]
		k.pool.Tell(request)
	}
}
