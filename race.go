package ledgerlock

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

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
func (w *write) noteRace(f *fact) {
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

// prepareToBeClosed says what a Commit's caller would do with a turn. One that has ignored the last closure's head,
// or slept through a brief turn, does without even that.
func (w *write) prepareToBeClosed(size int) {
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

// prepareToOpen asks for a turn for the session's first commit, if the last one followed its own Open at once.
func (k *call) prepareToOpen() {
	if r := k.known.getRace(); r.persisted && !r.hopeless {
		k.persist(r, 0)
	}
}
