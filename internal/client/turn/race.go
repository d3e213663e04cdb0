package turn

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A Commit has only one attempt, so its next try is another call, which may never come. The object stands idle during a turn.
// So a turn is asked for only if the caller has shown that it comes back at once, and with a head that can win.

const (
	// A loop makes a read or an Open between two commits, and perhaps a second Open. A proxy may make those seem half as long.
	loopRoundTrips = 4
	// A loop of commands also connects twice, and fetches keys.
	commandLoopRoundTrips = 20
	// A caller that spends longer than this and a round trip between its calls is backing off.
	maxLoopPause = 5 * time.Millisecond
	// A call that takes longer than this is taken for the loop's download of the contents.
	slowCall = time.Second
)

// Race is what an object's callers have done since a Commit on it was closed. It is zero if the last one was not.
type Race struct {
	closedAt time.Duration
	head     proof.Version // The closure named this head.
	hopeless bool          // That Commit expected a head that the object has never had.
	retries  int           // It was the last of so many prompt retries in a row, which were all closed.
	heardAt  time.Duration // The last reply came then, or the last call began.
	paused   time.Duration // This is the time from replies to the calls after them.
	download time.Duration // The slowest call took so long, if that was too long for a round trip.
}

// Lost returns the race that begins as a Commit with this turn is closed.
func (t *Turn) Lost(closure *proof.Statement, expected proof.Version, now time.Duration) Race {
	head := closure.Head.Version
	hopeless := head < expected || head == expected && closure.Reason == proof.HeadMoved
	return Race{closedAt: now, heardAt: now, head: head, retries: t.retries, hopeless: hopeless}
}

// NoteCall takes the start of a call. The usual call has no race, and then reads no clock.
func (r *Race) NoteCall(rt host.Runtime) {
	if r.closedAt != 0 {
		now := rt.Elapsed()
		r.paused, r.heardAt = r.paused+now-r.heardAt, now
	}
}

// NoteReply takes the arrival of a reply.
func (r *Race) NoteReply(rt host.Runtime) {
	if r.closedAt != 0 {
		now := rt.Elapsed()
		if now-r.heardAt > slowCall {
			r.download = max(r.download, now-r.heardAt)
		}
		r.heardAt = now
	}
}

// askIfLooping asks for a turn if a Commit or an Open follows a closure so soon that its caller must be in a loop that does not back off.
func (t *Turn) askIfLooping(rt host.Runtime, link Link, r Race, size int) {
	if r.closedAt == 0 || r.paused > maxLoopPause+link.ExchangeTime(1, 0) {
		return
	}
	if took := rt.Elapsed() - r.closedAt; took-r.download <= turnSlack+link.ExchangeTime(loopRoundTrips, size) {
		t.Ask(link, size, r.retries, max(took-r.download, min(took, pb.MaxTurn)))
		t.Persists, t.retries = true, r.retries+1
	}
}

// AskForCommit says what a Commit's caller would do with a turn. One that has ignored the last closure's head,
// or slept through a brief turn, does without even that.
func (t *Turn) AskForCommit(rt host.Runtime, link Link, r Race, expected proof.Version, size int) {
	canWin := !r.hopeless && expected >= r.head
	if canWin {
		t.askIfLooping(rt, link, r, size)
	}
	// After a prompt retry, a pause is more likely the time until the caller's next change.
	if !t.Persists && (!canWin || r.paused > pb.BriefTurn && r.retries == 0) {
		t.Millis = pb.NoTurnMs
	}
}

// AskForCommand asks for a turn if a command's Commit follows another command's closure so soon that they must be in a loop.
// Now is the authority's time.
func (t *Turn) AskForCommand(link Link, closure *proof.Statement, now time.Time, expected proof.Version, size int) {
	took := max(now.Sub(time.UnixMilli(closure.TimeMillis)), 0)
	if closure.Reason != proof.Resolved && expected >= closure.Head.Version && took <= turnSlack+link.ExchangeTime(commandLoopRoundTrips, size) {
		t.Ask(link, size, 0, took)
		t.Persists, t.retries = true, 1
	}
}

// AskForOpen asks for a turn for the session's first commit, if the last one followed its own Open at once.
func (t *Turn) AskForOpen(rt host.Runtime, link Link, r Race) {
	if r.retries > 0 && !r.hopeless {
		t.askIfLooping(rt, link, r, 0)
	}
}

// AskForRead notes that a read may be made in a turn, if it follows a prompt retry that was closed.
func (t *Turn) AskForRead(r Race) { t.Persists = r.retries > 0 && !r.hopeless }
