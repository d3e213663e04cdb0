package turns

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func callOf(attempt uint32) *call.Call {
	return &call.Call{Request: &pb.Request{Call: &pb.Request_Commit{Commit: &pb.Transaction{Attempt: attempt}}}}
}

// admitted returns a line whose turn has begun at 0, and its holder's first attempt, which is in the log.
func admitted() (*waitQueue, *call.Call) {
	l, c := &waitQueue{holder: new(writer), waiting: []*writer{{id: proof.ID{1}}}}, callOf(1)
	l.advance(0)
	l.stopClock(c, 0)
	return l, c
}

func TestTimeInTheLogIsNotTakenFromATurn(t *testing.T) {
	for _, answered := range []time.Duration{2 * defaultTurn, 2 * pb.MaxTurn} {
		l, c := admitted()
		must.Equal(t, l.ranOut(answered), false)
		l.restartClock(c, answered)
		must.Equal(t, refuse(l, 1, 0, answered), true)
		must.Equal(t, l.ranOut(answered+defaultTurn-1), false)
		must.Equal(t, l.ranOut(answered+defaultTurn), true)
	}
}

func TestTurnGoesOnWhenTheLogHandsItsCallBack(t *testing.T) {
	l, c := admitted()
	l.restartClock(c, time.Second)
	must.Equal(t, l.ranOut(time.Second+defaultTurn-1), false)
	must.Equal(t, l.ranOut(time.Second+defaultTurn), true)
}

func TestCopiesOfARefusedAttemptDoNotStopTheClock(t *testing.T) {
	l, c := admitted()
	l.restartClock(c, 0)
	must.Equal(t, refuse(l, 1, 0, 0), true)
	l.stopClock(callOf(1), 0)
	must.Equal(t, l.ranOut(defaultTurn), true)
}

func TestWaitForTheLogIsBounded(t *testing.T) {
	l, _ := admitted()
	must.Equal(t, l.ranOut(maxLogWait), true)
}

func TestCallerWithoutTimeForTwoTripsThroughTheLogKeepsNoTurn(t *testing.T) {
	for logTime, gone := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		c := callOf(1)
		c.Request.PatienceMs = 3000
		w := &writer{calls: []*call.Call{c}}
		must.Equal(t, len(w.takeLiveCalls(time.Second, logTime)), 1)
		must.Equal(t, w.presumedGone, gone)
	}
}

type stoppedClock struct {
	host.Runtime
	now time.Duration
}

func (c stoppedClock) Elapsed() time.Duration { return c.now }

// The stall takes half of a caller's time, so by that measure nobody has time for two trips through the log.
func TestCallersGetTurnsAgainAfterOneStallOfTheLog(t *testing.T) {
	const stall = 1500 * time.Millisecond
	for after, gone := range map[time.Duration]bool{0: true, pb.MaxTurn: false} {
		l, stalled := admitted()
		l.restartClock(stalled, stall)
		table, fresh := &Table{Env: &nodeenv.Env{Runtime: stoppedClock{now: stall + after}}, weights: map[string]int{}}, callOf(1)
		fresh.Arrived, fresh.Request.PatienceMs = stall+after, 3000
		table.hold(l, fresh)
		must.Equal(t, len(table.passOn(l)), 1)
		must.Equal(t, l.holder.presumedGone, gone)
	}
}
