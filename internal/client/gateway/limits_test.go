package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// startGateway returns a gateway's handler, and a rival client of the same cluster.
func startGateway(t *testing.T) (*gateway, *ledgerlock.Client) {
	cluster := local.StartTest(t, local.Options{Nodes: 1, Shards: 1})
	return newGateway(t.Context(), t, cluster.AdminProfile()), newGateway(t.Context(), t, cluster.AdminProfile()).client
}

func newGateway(ctx context.Context, t *testing.T, p *ledgerlock.Profile, opts ...ledgerlock.Option) *gateway {
	var state *intent.Directory
	c := must.Get(ledgerlock.New(p, append(opts, ledgerlock.WithStateDir(t.TempDir()), func(s *setup.Client) {
		s.OnState = func(d *intent.Directory) { state = d }
	})...))
	t.Cleanup(func() { _ = c.Close() })
	return newHandler(ctx, c, state, time.Minute).(*gateway)
}

func (g *gateway) newPut(url string, body []byte) *http.Request {
	r := must.Get(http.NewRequest(http.MethodPut, url+"/v1/objects/a", bytes.NewReader(body)))
	r.Header.Set("Idempotency-Key", must.Get(g.client.NewID(g.ctx)).String())
	return r
}

func (g *gateway) answer(r *http.Request) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	g.ServeHTTP(w, r)
	return w
}

func TestARaceLostToAnotherClientIs412(t *testing.T) {
	g, rival := startGateway(t)
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		tag := g.answer(g.newPut("", []byte("first"))).Header().Get("ETag")
		must.Do(must.Get(rival.Put(t.Context(), "a", []byte("the rival's"))).Err())
		late := g.newPut("", []byte("late"))
		late.Method = method
		late.Header.Set("If-Match", tag)
		must.Equal(t, g.answer(late).Code, http.StatusPreconditionFailed)
	}
}

func TestAWriteThatWaitsForRoomKeepsItsTimeToSend(t *testing.T) {
	g, _ := startGateway(t)
	const timeToSend = time.Second
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		must.Do(g.held.Acquire(t.Context(), maxHeldBytes))
		time.AfterFunc(2*timeToSend, func() { g.held.Release(maxHeldBytes) })
		g.ServeHTTP(w, r)
	}))
	server.Config.ReadHeaderTimeout, server.Config.ReadTimeout = time.Minute, timeToSend
	server.Start()
	defer server.Close()
	answer := must.Get(server.Client().Do(g.newPut(server.URL, make([]byte, 16<<10))))
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		t.Fatalf("status %d: %s", answer.StatusCode, must.Get(io.ReadAll(answer.Body)))
	}
}

// onWrite runs a function while an answer is on its way.
type onWrite struct {
	*httptest.ResponseRecorder
	run func()
}

func (w onWrite) Write(p []byte) (int, error) {
	w.run()
	return w.ResponseRecorder.Write(p)
}

func TestAReadHoldsRoomUntilItsAnswerHasLeft(t *testing.T) {
	g, rival := startGateway(t)
	const size = 1000
	must.Do(must.Get(rival.Put(t.Context(), "a", make([]byte, size))).Err())
	free := func(bytes int64) bool {
		ok := g.held.TryAcquire(bytes)
		if ok {
			g.held.Release(bytes)
		}
		return ok
	}
	w := onWrite{httptest.NewRecorder(), func() {
		must.Equal(t, free(maxHeldBytes-size), true)
		must.Equal(t, free(maxHeldBytes-size+1), false)
	}}
	g.ServeHTTP(w, httptest.NewRequestWithContext(context.Background(), http.MethodGet, "/v1/objects/a", nil))
	must.Equal(t, w.Body.Len(), size)
	must.Equal(t, g.answer(httptest.NewRequest(http.MethodGet, "/v1/objects/missing", nil)).Code, http.StatusNotFound)
	must.Equal(t, free(maxHeldBytes), true)
}

func TestAWriteOfUnknownLengthHoldsOnlyWhatItHasRead(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	dialing := make(chan struct{})
	dialed := sync.OnceFunc(func() { close(dialing) })
	g := newGateway(ctx, t, local.StartTest(t, local.Options{Nodes: 1, Shards: 1}).AdminProfile(),
		ledgerlock.WithDialer(func(context.Context, string) (net.Conn, error) {
			dialed()
			return nil, errors.New("the cluster is down")
		}))

	put := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/objects/a", bytes.NewReader([]byte("hello")))
	put.Header.Set("Idempotency-Key", "01a2ef85-8856-7004-886a-0aa6f5ca29d2")
	put.ContentLength = -1
	answered := make(chan struct{})
	go func() { g.answer(put); close(answered) }()
	<-dialing
	must.Equal(t, g.held.TryAcquire(maxHeldBytes-5), true)
	must.Equal(t, g.held.TryAcquire(1), false)
	giveUp()
	<-answered
	must.Equal(t, g.held.TryAcquire(5), true)
}
