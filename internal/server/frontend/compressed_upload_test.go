package frontend_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Their frames take all of the name's credit, so none is left for what they unpack to.
func TestCompressedUploadsDoNotWaitForEachOthersCredit(t *testing.T) {
	const size = 200 << 10
	uploads := frontend.DefaultLimits.Name / size
	eachDriver(t, frontend.DefaultLimits, func(t *testing.T, r *rig) {
		r.echo()
		request := commit(1, size)
		request.GetCommit().PlainSize = 1 << 20
		frame := transport.AppendFrame(nil, request, 0)
		var clients []client
		for range uploads {
			c := r.dial(pki.Client, "a")
			must.Do(c.Drain(t.Context(), 0))
			clients = append(clients, c)
		}
		for _, c := range clients {
			must.Get(c.stream.Write(frame[:100]))
		}
		r.await("each frame has its memory", func() bool { return r.Held() >= uploads*size })
		for _, c := range clients {
			must.Get(c.stream.Write(frame[100:]))
		}
		for _, c := range clients {
			must.Equal(t, len(c.receive().Detail), size)
		}
	})
}
