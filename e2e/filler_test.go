package e2e

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// fillGradually is fill at the pace of a real disk, so that a running node sees its space go.
func (d smallDisk) fillGradually() {
	filler := must(os.Create(d.path("filler")))
	defer filler.Close()
	for piece := make([]byte, 64<<10); ; {
		if _, err := filler.Write(piece); errors.Is(err, syscall.ENOSPC) {
			return
		} else if err != nil {
			d.t.Fatal(err)
		}
		if d.free() < 8<<20 {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestAProgramThatFillsTheDiskOfARunningNodeDoesNotGetItsReserve(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	disks, sh := c.moveNodesToSmallDisks("64m"), c.admin()
	id := sh.newID()
	sh.with("one").run(ok, "commit", "a", "-", "--id", id)
	for _, d := range disks {
		d.fillGradually()
	}
	for _, d := range disks {
		d.restart()
	}
	c.servesAllButCommits(id)
}

// The node may run on or exit, since a write that finds no space at all ends it.
func TestANodeWhoseLastByteIsTakenUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	disk, writer := c.moveToSmallDisk("node-1", "128m"), c.client()
	load := c.startLoad()
	check(t, c.WaitHealthy(patient(t)))
	filler, megabyte := must(os.Create(disk.path("filler"))), make([]byte, 1<<20)
	for range 48 { // more than the space that its log has set aside
		var err error
		for err == nil {
			_, err = filler.Write(megabyte)
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		must(writer.Put(patient(t), "large", megabyte))
	}
	load.progress()
	check(t, errors.Join(filler.Close(), os.Remove(filler.Name())))
	if err := c.Crashed(); err != nil && !strings.Contains(err.Error(), "no space left on device") {
		t.Errorf("the node's last words: %v", err)
	}
	disk.restart()
	check(t, c.WaitHealthy(patient(t)))
	check(t, c.Kill("node-2")) // so that every commit needs it
	load.progress()
	load.finish(0)
}
