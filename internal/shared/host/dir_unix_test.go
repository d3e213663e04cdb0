//go:build unix

package host

import (
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A child that another goroutine has forked has a copy of every descriptor, until it has run its program.
func TestALockEndsThoughAChildHasItsDescriptor(t *testing.T) {
	dir := must.Get(OpenDir(t.TempDir()))
	lock := must.Get(dir.Lock())
	inherited := must.Get(syscall.Dup(int(lock.(interface{ Fd() uintptr }).Fd())))
	defer syscall.Close(inherited) //nolint:errcheck // Nothing was written.
	must.Do(lock.Close())
	must.Do(must.Get(dir.Lock()).Close())
}
