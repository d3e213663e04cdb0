package e2e

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

type distantConn struct{ net.Conn }

func (c distantConn) Write(p []byte) (int, error) {
	time.Sleep(40 * time.Millisecond)
	return c.Conn.Write(p)
}

// Without turns, the distant writer loses every attempt. With them it needs two or three, and more only if its turns lapse.
func TestDistantWriterOfABusyObjectCommits(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	ctx, stop := context.WithCancel(patient(t))
	var near sync.WaitGroup
	defer near.Wait()
	defer stop()
	for range 2 {
		client := c.client()
		check(t, must(client.Put(ctx, "busy", []byte("near"))).Err())
		near.Go(func() {
			for ctx.Err() == nil {
				_, _ = client.Put(ctx, "busy", []byte("near"))
			}
		})
	}
	distant := c.client(ledgerlock.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return distantConn{conn}, err
	}))
	attempts, next := ledgerlock.WithAttempts(12), func(ledgerlock.Value) ([]byte, error) { return []byte("far"), nil }
	for range 3 {
		check(t, must(distant.Put(ctx, "busy", []byte("far"), attempts)).Err())
		check(t, must(distant.Update(ctx, "busy", []byte("change"), next, attempts)).Err())
	}
}
