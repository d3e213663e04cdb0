package turns

import (
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// refuse tells the holder of a line that an attempt has lost, and reports whether it keeps its turn.
func refuse(l *waitQueue, attempt, asksFor uint32, now time.Duration) bool {
	digest := proof.Hash{1}
	request := &pb.Request{TurnMs: asksFor, Call: &pb.Request_Commit{Commit: &pb.Transaction{Attempt: attempt, Digest: digest[:]}}}
	return l.keepsTurn(request, &ledger.Result{Statement: proof.Statement{Kind: proof.Refusal, Attempt: attempt, Digest: digest}}, now)
}

func TestTurnIsAsLongAsItsClientNeedsWithinABound(t *testing.T) {
	for _, test := range []struct {
		attempt, asksFor uint32
		want             time.Duration
	}{
		{1, 0, 250 * time.Millisecond}, {3, 0, time.Second}, {math.MaxUint32, 0, pb.MaxTurn},
		{3, 70, 70 * time.Millisecond}, {1, math.MaxUint32, pb.MaxTurn},
	} {
		l := &waitQueue{holder: &writer{id: proof.ID{1}}}
		must.Equal(t, refuse(l, test.attempt, test.asksFor, 0), true)
		must.Equal(t, l.deadline, test.want)
	}
}

func TestHolderCannotProlongItsTurnByLosingAgain(t *testing.T) {
	l := &waitQueue{holder: &writer{id: proof.ID{1}}}
	for attempt := uint32(1); attempt < maxAnswers; attempt++ {
		for range 3 { // Copies of a request don't count.
			must.Equal(t, refuse(l, attempt, 5000, time.Duration(attempt)*time.Second), true)
		}
		must.Equal(t, l.deadline, pb.MaxTurn)
	}
	must.Equal(t, refuse(l, maxAnswers, 5000, 0), false)
}

func TestLineDoesNotWaitForAWriterThatIsPresumedGone(t *testing.T) {
	l := &waitQueue{holder: &writer{name: "impatient", id: proof.ID{1}}}
	for id := range byte(maxLapses) {
		l.waiting = append(l.waiting, &writer{name: "impatient", id: proof.ID{2 + id}})
	}
	for range maxLapses {
		must.Equal(t, refuse(l, 1, 0, 0), true)
		l.noteLapse()
		l.advance(0)
	}
	must.Equal(t, refuse(l, 1, 0, 0), false)
}

// Its client may not say that it persists, as those of earlier releases don't.
func TestClosedCommitKeepsABriefTurnWhileOthersWait(t *testing.T) {
	l := &waitQueue{holder: &writer{name: "commits"}, waiting: []*writer{{name: "other", id: proof.ID{1}}}}
	request := &pb.Request{Call: &pb.Request_Commit{Commit: new(pb.Transaction)}}
	closed := &ledger.Result{Statement: proof.Statement{Kind: proof.Closure}}
	must.Equal(t, l.keepsTurn(request, closed, 0), true)
	must.Equal(t, l.deadline, pb.BriefTurn)
	l.waiting = nil
	must.Equal(t, l.keepsTurn(request, closed, 0), false)
}
