package host_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestSignalKeepsOneNotification(t *testing.T) {
	s := host.Real.NewSignal()
	s.Notify()
	s.Notify()
	if !s.Wait(t.Context(), 0) || s.Wait(t.Context(), time.Millisecond) {
		t.Error("two notifications with no waiter must count as exactly one")
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if s.Wait(ended, host.Forever) || host.Sleep(ended, host.Real, time.Hour) {
		t.Error("a wait that its context ended reports success")
	}
}

func TestMailboxLosesNothingAndKeepsEachSendersOrder(t *testing.T) {
	const senders, each = 4, 1000
	box, group := host.NewMailbox[[2]int](host.Real), host.NewGroup(host.Real)
	for sender := range senders {
		group.Go(func() {
			for n := range each {
				box.Put([2]int{sender, n})
			}
		})
	}
	var next [senders]int
	for got := 0; got < senders*each; {
		if !box.Wait(t.Context(), time.Minute) {
			t.Fatalf("no notification after %d values", got)
		}
		for _, v := range box.Take() {
			must.Equal(t, v[1], next[v[0]])
			next[v[0]]++
			got++
		}
	}
	group.Wait()
}

func TestDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a", "b")
	dir := must.Get(host.OpenDir(path))
	if _, err := host.ReadFile(dir, "x"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a missing file: %v", err)
	}
	must.Do(host.WriteFile(dir, "x", []byte("a longer first text")))
	must.Do(host.WriteFile(dir, "x", []byte("second")))
	must.Equal(t, string(must.Get(host.ReadFile(dir, "x"))), "second")
	if names := must.Get(dir.List()); !slices.Equal(names, []string{"x"}) {
		t.Errorf("the directory holds %q", names)
	}
	_, err := host.OpenDir(filepath.Join(path, "x"))
	must.Fail(t, err, "not a directory")
}

func TestDirectFileHoldsZerosAndWholeBlocks(t *testing.T) {
	dir := must.Get(host.OpenDir(t.TempDir()))
	f := must.Get(dir.CreateDirect("log", 3*host.BlockSize))
	defer f.Close()
	block := host.Blocks(host.BlockSize)
	copy(block, "entry")
	must.Get(f.WriteAt(block, host.BlockSize))
	must.Do(f.Sync())
	zeros := make([]byte, host.BlockSize)
	if !bytes.Equal(must.Get(host.ReadFile(dir, "log")), slices.Concat(zeros, block, zeros)) {
		t.Error("the file is not its one block between zeros")
	}
}

func TestLockOutlastsTheDirectorysFiles(t *testing.T) {
	path := t.TempDir()
	dir := must.Get(host.OpenDir(path))
	must.Do(host.WriteFile(dir, "x", nil))
	lock := must.Get(dir.Lock())
	must.Do(os.Remove(filepath.Join(path, "x")))
	if _, err := dir.Lock(); !errors.Is(err, host.ErrLocked) {
		t.Errorf("a second lock: %v", err)
	}
	must.Do(lock.Close())
	must.Do(must.Get(dir.Lock()).Close())
}
