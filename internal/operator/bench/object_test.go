package bench

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A watchedConn tells the size of each write before it makes it.
type watchedConn struct {
	net.Conn
	before func(size int)
}

func (c watchedConn) Write(p []byte) (int, error) {
	c.before(len(p))
	return c.Conn.Write(p)
}

func TestARotationDoesNotEndTheSetUpOfARun(t *testing.T) {
	profile := local.StartTest(t, local.Options{}).AdminProfile()
	operator := must.Get(ledgerlock.New(profile, ledgerlock.WithStateDir(t.TempDir())))
	defer operator.Close()
	var opened, rotated atomic.Bool
	rotate := sync.OnceFunc(func() { must.Get(operator.Admin().RotateKeys(t.Context(), true)) })
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return watchedConn{conn, func(size int) {
			if opened.Load() && size > 1000 { // Only the commit is so large.
				rotate()
				rotated.Store(true)
			}
		}}, err
	}
	client := must.Get(ledgerlock.New(profile, ledgerlock.WithStateDir(t.TempDir()), ledgerlock.WithDialer(dial), ledgerlock.WithoutCompression()))
	defer client.Close()

	o := &object{name: "bench/0", client: client}
	must.Do(o.open(t.Context()))
	opened.Store(true)
	must.Do(o.fill(t.Context(), make([]byte, 4000)))
	must.Equal(t, rotated.Load(), true)
	must.Equal(t, o.head.Version, 1)
}
