package turns

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	// A client that doesn't say how long it needs gets defaultTurn after its first attempt, and twice as long after each further one.
	defaultTurn = 250 * time.Millisecond
	// A turn ends with this many answers. An Update that loses twice needs four before its last attempt.
	maxAnswers = 5
	// After this many lapses in a row, the writers that their name has waiting are presumed gone.
	maxLapses = 2
	// After the turns of this many names in a row have lapsed, all the writers that wait are presumed gone.
	maxLapsedNames = 4
)

// waitQueue is the writers of one object.
type waitQueue struct {
	object  string
	holder  *writer // This is nil once the queue has ended.
	waiting []*writer
	used    map[string]time.Duration // This is how long each name has had the object, since it last went to the back.
	lapses  map[string]int           // This is how many turns in a row each name has left unused, while it has writers waiting.
	// These names have left their turns unused since a turn was last used, or all who waited were presumed gone.
	lapsedNames []string
	logTime     time.Duration // This is how long a holder last waited for the log.
	measuredAt  time.Duration // This is when that wait ended.
	turn
}

// turn is the holder's time.
type turn struct {
	began, deadline time.Duration
	// exclusive says that no other writer's request can be behind the holder's in the log. A queue's first turn starts too late for that.
	exclusive bool
	// informed says that it has been told the head and fence in this turn, by a refusal or a read.
	informed bool
	lapsed   bool
	answers  int
	refused  uint32 // This attempt was the last to be refused, unless it is 0.

	awaited        *call.Call // The clock stands still until this call leaves the log, unless it is nil. It is only compared.
	awaitedAttempt uint32
	stoppedAt      time.Duration
	stopped        time.Duration // This is how long the clock has stood still for earlier calls.
}

// writer is a Put or an Update, whose requests all have one token, or else one ID. Opens and single commits have nothing
// in common with those that follow them but their caller, so all those of one name are one writer, whose ID is zero.
type writer struct {
	name  string
	id    proof.ID
	calls []*call.Call // These wait for its turn.
	// presumedGone says that its caller has probably given up, so the queue does not wait for it to try again.
	presumedGone bool
}

// contends reports whether a request may move its object's head or fence, or prepares one that will.
func contends(request *pb.Request) bool {
	return request.GetCommit() != nil || request.GetOpen() != nil || readsForUpdate(request)
}

func readsForUpdate(request *pb.Request) bool {
	return request.TurnToken != 0 && request.GetRead().GetContents()
}

// givesUp reports whether a request says that its writer will try no more.
func givesUp(request *pb.Request) bool {
	return request.GetResolve() != nil || request.TurnToken != 0 && request.GetRead() != nil && !readsForUpdate(request)
}

// idOf returns the ID of a request's writer.
func idOf(request *pb.Request) (id proof.ID) {
	switch t := request.GetCommit(); {
	case request.TurnToken != 0:
		binary.BigEndian.PutUint64(id[:], request.TurnToken)
	case t.GetAttempt() > 0:
		copy(id[:], t.Id)
	case len(request.Abandoned) > 0:
		copy(id[:], request.Abandoned)
	default:
		copy(id[:], request.GetResolve().GetId())
	}
	return id
}

func (w *writer) sent(request *pb.Request) bool {
	return w.id == idOf(request) && (w.id != proof.ID{} || w.name == request.Caller)
}

// mustTryAgain reports whether a request has lost a race, and its client will follow it with another.
// A caller that persists does so after a closure too, and after the Open that it needs for its next commit.
func mustTryAgain(request *pb.Request, result *ledger.Result) bool {
	switch s := &result.Statement; s.Kind {
	case proof.Refusal:
		t := request.GetCommit()
		return t.GetAttempt() > 0 && s.Concerns(proof.HashOf(t.Digest), proof.HashOf(t.Change))
	case proof.Closure:
		return request.Persists && request.GetCommit() != nil && request.GetCommit().Attempt == 0
	case proof.State:
		return request.GetOpen() != nil && (request.Persists || s.Fence != proof.WriterOf(request.GetOpen().Writer))
	}
	return false
}

// keepsTurn takes an answer to the holder, and reports whether the queue should go on waiting for it.
func (q *waitQueue) keepsTurn(request *pb.Request, result *ledger.Result, now time.Duration) bool {
	length := pb.BriefTurn
	if !q.isCopy(request) {
		q.answers++
	}
	switch {
	case q.holder.presumedGone, q.answers == maxAnswers, result.Status != pb.Reply_OK:
		return false
	case result.Statement.Kind == 0: // Nothing was decided, so the same request comes again.
		return true
	case readsForUpdate(request), mustTryAgain(request, result):
		length, q.informed, q.refused = needs(request), true, max(q.refused, result.Statement.Attempt)
	case result.Committed, q.holder.id != proof.ID{}, len(q.waiting) == 0, request.TurnMs == pb.NoTurnMs:
		return false
	}
	q.deadline = min(now+length, q.began+q.stopped+pb.MaxTurn)
	return true
}

// isCopy reports whether a request of the holder is an attempt that has been refused already.
func (q *waitQueue) isCopy(request *pb.Request) bool {
	attempt := request.GetCommit().GetAttempt()
	return attempt != 0 && attempt <= q.refused
}

// needs is how long a request's client may take to follow it with another.
func needs(request *pb.Request) time.Duration {
	if request.TurnMs != 0 {
		return time.Duration(request.TurnMs) * time.Millisecond
	}
	return defaultTurn << min(max(request.GetCommit().GetAttempt(), 1)-1, 5)
}

// sureToWin reports whether a request of the holder was made from a head and a fence that nobody can have moved since.
// The next writer then needn't wait for its result.
func (q *waitQueue) sureToWin(request *pb.Request) bool {
	return q.exclusive && q.informed && request.GetCommit().GetAttempt() > q.refused
}

// noteLapse counts a turn that its holder has left unused. A caller whose time-out is shorter than its turns leaves a writer
// in the queue each time that it gives up. If each of those cost a whole turn, the queue would grow for ever, and nobody would commit.
func (q *waitQueue) noteLapse() {
	if q.holder.id == (proof.ID{}) && !q.informed { // It had only a brief turn, and need not come back.
		return
	}
	if q.lapses == nil {
		q.lapses = map[string]int{}
	}
	q.lapsed = true
	if q.lapses[q.holder.name]++; q.lapses[q.holder.name] >= maxLapses {
		for _, w := range q.waiting {
			w.presumedGone = w.presumedGone || w.name == q.holder.name
		}
	}
	if !slices.Contains(q.lapsedNames, q.holder.name) {
		q.lapsedNames = append(q.lapsedNames, q.holder.name)
	}
	if len(q.lapsedNames) == maxLapsedNames {
		q.lapsedNames = nil
		for _, w := range q.waiting {
			w.presumedGone = true
		}
	}
}

// advance gives the turn to the first writer that waits, if there is one. A name that has had the object for as long as
// the longest turn goes behind all others first, so it can't keep them waiting by standing in the queue many times.
func (q *waitQueue) advance(now time.Duration) {
	name := q.holder.name
	if !q.lapsed && !q.holder.presumedGone {
		q.lapsedNames = nil
	}
	if q.holder = nil; len(q.waiting) == 0 {
		return
	}
	if q.used == nil {
		q.used = map[string]time.Duration{}
	}
	own := func(w *writer) bool { return w.name == name }
	more := slices.ContainsFunc(q.waiting, own)
	if !more || !q.lapsed {
		delete(q.lapses, name)
	}
	if q.used[name] += now - q.began; !more {
		delete(q.used, name)
	} else if q.used[name] >= pb.MaxTurn {
		delete(q.used, name)
		behind := slices.DeleteFunc(slices.Clone(q.waiting), func(w *writer) bool { return !own(w) })
		q.waiting = append(slices.DeleteFunc(q.waiting, own), behind...)
	}
	q.holder = q.waiting[0]
	q.waiting = slices.Delete(q.waiting, 0, 1)
	// This deadline is for reaching the log. Its first answer sets another.
	q.turn = turn{began: now, deadline: now + defaultTurn, exclusive: true}
}
