package link

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAttemptThatIsSealedAfreshDoesNotWaitForItself(t *testing.T) {
	attempt := func(id, ciphertext string) *Call {
		commit := must.Get((&pb.Transaction{Id: []byte(id), Ciphertext: []byte(ciphertext)}).MarshalVT())
		return &Call{request: &pb.Request{Tag: 1, TurnMs: 5000}, commit: commit}
	}
	c := new(conn)
	c.noteKept(attempt("a", "first"), 0)
	c.dropSuperseded(attempt("b", "other"))
	c.dropSuperseded(attempt("a", "first"))
	must.Equal(t, c.awaitsRetry(time.Second), true)
	c.dropSuperseded(attempt("a", "fresh"))
	must.Equal(t, c.awaitsRetry(time.Second), false)
}
