package folder

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAnchorsMemoryIsPrivateAndOnTmpfs(t *testing.T) {
	base, err := os.MkdirTemp("/dev/shm", "ledgerlock-")
	if err != nil {
		t.Skip("there is no tmpfs:", err)
	}
	defer func() { must.Do(os.RemoveAll(base)) }()
	anchor := must.Get(must.Get(pki.NewIssuer(time.Now())).Issue(pki.Identity{Role: pki.Anchor, Name: "anchor-1"}, time.Now()))
	refused := func(base, why string) {
		t.Helper()
		_, _, err := OpenMemory(base, anchor)
		must.Fail(t, err, why)
	}
	refused("/proc/self", "not on tmpfs")
	link := filepath.Join(base, "link")
	must.Do(os.Symlink(base, link))
	refused(link, "is a link")
	must.Do(os.Chmod(base, 0o777))
	refused(base, "another user may change")
	must.Do(os.Chmod(base, 0o777|os.ModeSticky))

	_, lock, err := OpenMemory(base, anchor)
	must.Do(err)
	refused(base, "another process")
	must.Fail(t, EndMemory(base, anchor.CA, "anchor-1"), "still runs")
	must.Do(lock.Close())
	must.Do(EndMemory(base, anchor.CA, "anchor-1"))
	must.Equal(t, len(must.Get(os.ReadDir(base))), 1)
}
