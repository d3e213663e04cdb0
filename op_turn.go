package ledgerlock

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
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

// chooseTurnForAttempt is askForTurn for a write's next request.
func (w *op) chooseTurnForAttempt(size int) {
	var work time.Duration
	if w.update != nil {
		work = w.update.took
	}
	w.askForTurn(size, w.made-1, work)
}

// fitTurn keeps the turn that a request asks for well within its call's deadline. If the call timed out in a longer turn,
// the caller's next write would wait behind it, and time out too. An Update keeps the time that its function needs.
func (w *op) fitTurn(ctx context.Context) {
	if deadline, ok := ctx.Deadline(); ok && w.update == nil {
		w.turn.millis = uint32(min(int64(w.turn.millis), max(deadline.Sub(w.rt.Now()).Milliseconds()/turnsPerDeadline, 1)))
	}
}

// giveUpTurn lets the other writers go on at once, if they wait for an Update that will make no attempt.
func (w *op) giveUpTurn(ctx context.Context) {
	if w.turn.taken {
		_ = w.readHead(ctx) // Otherwise the turn lapses.
	}
}

// abandonTurn gives up the turn of a write that has no verdict.
func (w *op) abandonTurn(ctx context.Context) {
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

// A Commit has only one attempt, so its next try is another call, which may never come. The object stands idle during a turn.
// So a turn is asked for only if the caller has shown that it comes back at once, and with a head that can win.

const (
	// A loop makes a read or an Open between two commits, and perhaps a second Open. A proxy may make those seem half as long.
	loopRoundTrips = 4
	// A caller that spends longer than this and a round trip between its calls is backing off.
	maxLoopPause = 5 * time.Millisecond
)

// race is what an object's callers have done since a Commit on it was closed. It is zero if the last one was not.
type race struct {
	closedAt  time.Duration
	head      Version       // The closure named this head.
	hopeless  bool          // That Commit expected a head that the object has never had.
	persisted bool          // It was itself a prompt retry.
	heardAt   time.Duration // The last reply came then, or the last call began.
	paused    time.Duration // This is the time from replies to the calls after them.
}

// noteRace takes the verdict of a write.
func (w *op) noteRace(f *fact) {
	if w.kind != kindCommit && w.kind != kindSession {
		return
	}
	var r race
	if f.Kind == proof.Closure && f.Reason != proof.Resolved && !w.verdict.Earlier {
		now := w.rt.Elapsed()
		r = race{closedAt: now, heardAt: now, head: f.Head.Version, persisted: w.turn.persists}
		r.hopeless = f.Head.Version < w.expected.Version || f.Head.Version == w.expected.Version && f.Reason == proof.HeadMoved
	}
	w.known.changeRace(func(last *race) { *last = r })
}

// noteCall takes the start of a call.
func (k *call) noteCall() {
	k.known.changeRace(func(r *race) {
		if r.closedAt != 0 {
			now := k.rt.Elapsed()
			r.paused, r.heardAt = r.paused+now-r.heardAt, now
		}
	})
}

// noteReply takes the arrival of a reply.
func (k *call) noteReply() {
	k.known.changeRace(func(r *race) {
		if r.closedAt != 0 {
			r.heardAt = k.rt.Elapsed()
		}
	})
}

// persist asks for a turn if a Commit or an Open follows a closure so soon that its caller must be in a loop that does not back off.
func (k *call) persist(r race, size int) {
	if r.closedAt == 0 || r.paused > maxLoopPause+k.pool.ExchangeTime(1, 0) {
		return
	}
	if took := k.rt.Elapsed() - r.closedAt; took <= turnSlack+k.pool.ExchangeTime(loopRoundTrips, size) {
		k.askForTurn(size, 0, took)
		k.turn.persists = true
	}
}

// chooseTurnForCommit says what a Commit's caller would do with a turn. One that has ignored the last closure's head,
// or slept through a brief turn, does without even that.
func (w *op) chooseTurnForCommit(size int) {
	r := w.known.getRace()
	canWin := !r.hopeless && w.expected.Version >= r.head
	if canWin {
		w.persist(r, size)
	}
	// After a prompt retry, a pause is more likely the time until the caller's next change.
	if !w.turn.persists && (!canWin || r.paused > pb.BriefTurn && !r.persisted) {
		w.turn.millis = pb.NoTurnMs
	}
}

// chooseTurnForOpen asks for a turn for the session's first commit, if the last one followed its own Open at once.
func (k *call) chooseTurnForOpen() {
	if r := k.known.getRace(); r.persisted && !r.hopeless {
		k.persist(r, 0)
	}
}
