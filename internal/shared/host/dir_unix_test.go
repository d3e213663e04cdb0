//go:build unix

package host

import (
	"context"
	"io"
	"sync"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A child that another goroutine has forked has a copy of every descriptor, until it has run its program.
func TestALockEndsThoughAChildHasItsDescriptor(t *testing.T) {
	dir := must.Get(OpenDir(t.TempDir()))
	lockNumber := func() (io.Closer, error) { return dir.LockNumber("file", 40) }
	for _, take := range []func() (io.Closer, error){dir.Lock, lockNumber} {
		lock := must.Get(take())
		inherited := must.Get(syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd())))
		defer syscall.Close(inherited) //nolint:errcheck // Nothing was written.
		must.Do(lock.Close())
		must.Do(must.Get(take()).Close())
	}
}

func TestAskingAboutANumberKeepsNobodyFromLockingIt(t *testing.T) {
	dir := must.Get(OpenDir(t.TempDir()))
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	asking.Go(func() {
		for ctx.Err() == nil {
			must.Get(dir.IsAnyNumberLocked("file", 0, 80))
		}
	})
	for range 2000 {
		lock, err := dir.LockNumber("file", 40)
		must.Equal(t, err, nil)
		must.Do(lock.Close())
	}
}
