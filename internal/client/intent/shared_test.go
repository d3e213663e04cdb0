package intent

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func openPath(path string) *Directory {
	return New(host.Real, cluster, func() (host.Dir, error) { return host.OpenDir(path) })
}

func TestADirectoryThatIsRemovedIsMadeAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	d := openPath(path)
	check(t, d.Save(ctx, object, id(0), request(0, 1)))
	check(t, os.Rename(path, path+".removed"))
	for n := 1; n <= 20; n++ { // The writer may keep its lock, and the removed log, until that is due to be rewritten.
		check(t, d.Save(ctx, object, id(n), request(n, 200<<10)))
		d.Settle(object, id(n))
	}
	check(t, d.Save(ctx, object, id(21), request(21, 1)))
	other := openPath(path)
	expectUnsettled(t, other, "[0 21]")
	expectAbandoned(t, other)
	check(t, d.Close())
	check(t, other.Close())
}

func TestRootLeavesItsFilesToTheDirectorysOwner(t *testing.T) {
	const user = 4711
	path := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(path, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	d := openPath(path)
	check(t, d.Save(ctx, object, id(1), request(1, 1)))
	check(t, d.Close())
	entries, err := os.ReadDir(path)
	check(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err != nil || host.OwnerOf(info) != user {
			t.Errorf("%s is not the user's (%v)", entry.Name(), err)
		}
	}
}

// A search of the lists for each would take a large pipeline seconds.
func TestASaveThatGivesUpSearchesNoList(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		lock, err := p.Dir(disk).Lock()
		check(t, err)
		d, savings := open(p, disk), make([]*Saving, 100)
		for n := range savings {
			savings[n], err = d.StartSave(object, id(n), request(n, 1), p.NewSignal(), nil)
			check(t, err)
		}
		ended, cancel := context.WithCancel(ctx)
		cancel()
		for _, s := range savings {
			if _, err := s.Poll(ended); err == nil {
				t.Fatal("it was saved without the lock")
			}
		}
		if len(d.savers) != len(savings) || len(d.queue) != len(savings) {
			t.Errorf("the savers have been through the lists themselves, and left %d and %d entries", len(d.savers), len(d.queue))
		}
		check(t, lock.Close())
		check(t, d.Close())
		expectUnsettled(t, open(p, disk), "[]")
	})
}

// The log keeps its edition, and grows past the point up to which the running process has read.
func TestALogThatIsPutBackUnderARunningProcessIsReadAgain(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		running := open(p, disk)
		check(t, running.Save(ctx, object, id(1), request(1, 100)))
		snapshot := disk.Copy()
		check(t, running.Save(ctx, object, id(2), request(2, 100)))
		host.Sleep(ctx, p, time.Second)

		snapshot.CopyFile(fileName, disk)
		other := open(p, disk)
		check(t, other.Save(ctx, object, id(3), request(3, 200)))
		check(t, other.Close())
		check(t, running.Save(ctx, object, id(4), request(4, 100)))
		expectUnsettled(t, open(p, disk), "[1 3 4]")
	})
}
