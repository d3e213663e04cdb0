//go:build unix

package gateway

import (
	"context"
	"net"
	"net/http"
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARequestWhoseCallerLeftBeforeItWasReadDoesNotFollowAnOpen(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "")) // A socket's path must be short.
	t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
	for network, address := range map[string]string{"unix": dir + "/s", "tcp": "127.0.0.1:0"} {
		g, _ := startGateway(t)
		listener := callerListener{must.Get(net.Listen(network, address))}
		caller := must.Get(net.Dial(network, listener.Addr().String()))
		conn := must.Get(listener.Accept())
		put := func() int {
			return g.answer(g.newPut("", []byte("x")).WithContext(context.WithValue(t.Context(), http.LocalAddrContextKey, conn.LocalAddr()))).Code
		}
		must.Do(caller.Close())
		_, _ = conn.Read(make([]byte, 1)) // This returns once the end has arrived.
		must.Equal(t, put(), http.StatusOK)
		must.Get(g.client.Open(t.Context(), "a"))
		must.Equal(t, put(), http.StatusServiceUnavailable)
		must.Equal(t, must.Get(g.client.Head(t.Context(), "a")).Version, 1)
		must.Do(conn.Close())

		caller = must.Get(net.Dial(network, listener.Addr().String()))
		conn = must.Get(listener.Accept())
		must.Equal(t, put(), http.StatusOK)
		must.Do(caller.Close())
		must.Do(conn.Close())
		must.Do(listener.Close())
	}
}
