package host_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRootLeavesTheDirectoriesThatItMakesToTheUserAbove(t *testing.T) {
	const user = 4711
	home := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	must.Do(os.Mkdir(filepath.Join(home, "roots"), 0o700))
	must.Get(host.OpenUsersDir(filepath.Join(home, "state", "app")))
	must.Get(host.OpenUsersDir(filepath.Join(home, "roots", "app")))
	must.Get(host.OpenDir(filepath.Join(home, "node")))
	for path, want := range map[string]int{"state": user, "state/app": user, "roots": 0, "roots/app": 0, "node": 0} {
		if got := host.OwnerOf(must.Get(os.Stat(filepath.Join(home, path)))); got != want {
			t.Errorf("%s belongs to %d, want %d", path, got, want)
		}
	}
}

func TestRootsProcessesThatRaceLeaveEveryDirectoryToTheUser(t *testing.T) {
	const user = 4711
	home := t.TempDir()
	if runtime.GOOS != "linux" || os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away, and only Linux is asked to rename without replacing")
	}
	for n := range 50 {
		var racers sync.WaitGroup
		for range 8 {
			racers.Go(func() { must.Get(host.OpenUsersDir(filepath.Join(home, strconv.Itoa(n), "a", "b", "c"))) })
		}
		racers.Wait()
	}
	found := 0
	must.Do(filepath.Walk(home, func(path string, info os.FileInfo, err error) error {
		if found++; err == nil && host.OwnerOf(info) != user {
			t.Errorf("%s is not the user's", path)
		}
		return err
	}))
	must.Equal(t, found, 1+50*4)
}
