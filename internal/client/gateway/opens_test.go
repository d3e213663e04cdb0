package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rawCaller keeps one connection, and may send a request before it has read the last answer.
type rawCaller struct {
	net.Conn
	answers *bufio.Reader
}

func dialRaw(t *testing.T, l *Listener) rawCaller {
	conn := must.Get(net.Dial("unix", l.Socket))
	t.Cleanup(func() { _ = conn.Close() })
	return rawCaller{conn, bufio.NewReader(conn)}
}

func (c rawCaller) put(object string, id any) rawCaller {
	must.Get(fmt.Fprintf(c, "PUT /v1/objects/%s HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: %s\r\nContent-Length: 1\r\n\r\nx", object, id))
	return c
}

func (c rawCaller) answer() (status int, body string) {
	answer := must.Get(http.ReadResponse(c.answers, nil))
	defer answer.Body.Close()
	return answer.StatusCode, string(must.Get(io.ReadAll(answer.Body)))
}

func (c rawCaller) status() int {
	status, _ := c.answer()
	return status
}

func TestAWriteThatWaitedInItsSocketDoesNotFollowAnOpen(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", "")) // A socket's path must be short.
	t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
	g, _ := startGateway(t)
	newID := func() any { return must.Get(g.client.NewID(t.Context())) }
	must.Get(g.client.Open(t.Context(), "earlier"))
	l := must.Get(Listen(Config{Address: dir + "/s", Timeout: time.Minute, State: g.state}))

	id := newID()
	stale, other := dialRaw(t, l).put("a", id), dialRaw(t, l).put("earlier", newID())
	must.Get(g.client.Open(t.Context(), "a"))
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- l.Serve(ctx, g.client, g.state) }()
	defer func() {
		stop()
		must.Do(<-served)
	}()
	must.Equal(t, stale.status(), http.StatusServiceUnavailable)
	must.Equal(t, other.status(), http.StatusOK)
	must.Equal(t, must.Get(g.client.Head(t.Context(), "a")).Version, 0)

	g.state.AwaitWatchers(t.Context())
	must.Equal(t, dialRaw(t, l).put("a", id).status(), http.StatusOK)

	must.Get(fmt.Fprint(other, "POST /v1/ids HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	_, minted := other.answer()
	must.Equal(t, other.put("a", strings.Split(minted, `"`)[3]).status(), http.StatusOK)
	must.Equal(t, other.put("a", newID()).status(), http.StatusServiceUnavailable)
	_, err := other.answers.ReadByte()
	must.Equal(t, err != nil, true)
}

func TestAWriteThatWaitedInItsSocketDoesNotFollowAnErasedOpen(t *testing.T) {
	dir := must.Get(os.MkdirTemp("", ""))
	t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
	profile, state := local.StartTest(t, local.Options{Nodes: 1, Shards: 1}).AdminProfile(), dir+"/state"
	var g *intent.Directory
	client := must.Get(ledgerlock.New(profile, ledgerlock.WithStateDir(state), func(s *setup.Client) { s.OnState = func(d *intent.Directory) { g = d } }))
	defer client.Close()
	l := must.Get(Listen(Config{Address: dir + "/s", Timeout: time.Minute, State: g}))

	reconciler := must.Get(ledgerlock.New(profile, ledgerlock.WithStateDir(state)))
	id := must.Get(reconciler.NewID(t.Context()))
	stale, again := dialRaw(t, l).put("a", id), dialRaw(t, l)
	must.Get(reconciler.Open(t.Context(), "a"))
	must.Do(errors.Join(reconciler.Close(), os.Remove(state+"/intents.log")))
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- l.Serve(ctx, client, g) }()
	defer func() { stop(); must.Do(<-served) }()
	must.Equal(t, stale.status(), http.StatusServiceUnavailable)
	must.Equal(t, again.put("a", id).status(), http.StatusServiceUnavailable) // This finds the first one's intent.
	must.Equal(t, must.Get(client.Head(t.Context(), "a")).Version, 0)
	must.Equal(t, dialRaw(t, l).put("a", id).status(), http.StatusOK)
}

func TestAConnectionFollowsAnOpenThoughOthersHaveAlwaysBeenWaiting(t *testing.T) {
	state := intent.New(host.Real, pki.ClusterID{}, nil)
	l := must.Get(listenAfterOpens(state, func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") }))
	defer l.Close()
	dial := func() {
		conn := must.Get(net.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
	}
	accept := func() intent.OpenCount {
		conn := must.Get(l.Accept())
		defer conn.Close()
		return conn.(opensConn).before
	}
	dial()
	dial()
	must.Get(state.Heads("a").BeginOpen(t.Context())).End()
	accept()
	dial()
	accept()
	dial()
	must.Equal(t, accept(), 1)
}
