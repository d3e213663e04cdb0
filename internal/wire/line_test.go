package wire

import (
	"log/slog"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/must"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

func TestNodesAndAdminsAreServedWhileClientsStandInLine(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	l := must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	defer l.Close()
	l.line.ready = batch
	go func() { _ = l.Serve(func(s Stream) { NewConn(host.Real, s, new(pb.Hello)) }) }()
	greeted := make(chan pki.Role)
	visit := func(role pki.Role) {
		s := must.Get(holder(issuer, role).Dial(t.Context(), l.Addr().String(), pki.Node, time.Minute))
		defer s.Close()
		must.Get(s.Read(make([]byte, 1)))
		greeted <- role
	}
	go visit(pki.Client)
	await(l.line.long.Load)
	for _, role := range []pki.Role{pki.Node, pki.Admin} {
		go visit(role)
		must.Equal(t, <-greeted, role)
	}
	for range batch {
		l.line.leave()
	}
	must.Equal(t, <-greeted, pki.Client)
}

func TestCrowdEntersTheRunQueueABatchAtATime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		l := &line{ready: 1} // one is ahead of them
		var mu sync.Mutex
		passed, most, stuck := 0, uint64(0), make(chan struct{})
		for range 10 * batch {
			go func() {
				l.yield()
				sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
				metrics.Read(sample)
				mu.Lock()
				passed, most = passed+1, max(most, sample[0].Value.Uint64())
				mu.Unlock()
				<-stuck // on a peer that doesn't read
			}()
		}
		synctest.Wait()
		must.Equal(t, l.long.Load(), true)
		l.leave()
		synctest.Wait()
		if close(stuck); passed != 10*batch || most > 4*batch || l.long.Load() {
			t.Errorf("%d passed, with up to %d ready at once", passed, most)
		}
	})
}
