package frontend_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestACiphertextIsKeptOnlyIfTheNextAttemptCanStillBeRead(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		r.progress.Store(true)
		for size, kept := range map[int]bool{small.Conn / 8: true, small.Conn: false} {
			c, request := r.dial(pki.Client, "appliance"), commit(1, size)
			request.GetCommit().Attempt = 3
			c.Send(request)
			(<-r.calls).Answer(&pb.Reply{Turn: true})
			must.Equal(t, c.receive().CiphertextKept, kept)
			c.Close()
		}
	})
}
