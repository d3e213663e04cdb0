package link

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func attemptOf(id, ciphertext string) *Call {
	commit := must.Get((&pb.Transaction{Id: []byte(id), Ciphertext: []byte(ciphertext)}).MarshalVT())
	return &Call{request: &pb.Request{Tag: 1, TurnMs: 5000}, commit: commit}
}

func TestAnAttemptThatIsSealedAfreshDoesNotWaitForItself(t *testing.T) {
	c := new(conn)
	c.noteKept(attemptOf("a", "first"), 0)
	c.dropSuperseded(attemptOf("b", "other"))
	c.dropSuperseded(attemptOf("a", "first"))
	must.Equal(t, c.awaitsRetry(time.Second), true)
	c.dropSuperseded(attemptOf("a", "fresh"))
	must.Equal(t, c.awaitsRetry(time.Second), false)
}

func TestACiphertextThatWasNeverUsedProlongsNoLaterWait(t *testing.T) {
	c, abandoned, used := new(conn), attemptOf("a", "abandoned"), attemptOf("b", "used")
	c.noteKept(abandoned, 0)
	c.noteKept(used, time.Minute)
	must.Equal(t, c.awaitsRetry(time.Minute), true)
	c.shorten(used) // Its call is not pending, so it counts as answered.
	must.Equal(t, c.awaitsRetry(time.Minute), false)
}
