package intent

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// crowd is a client with so many intents that it rewrites its log in the background.
type crowd struct {
	owed      map[int]bool // These have been reported durable, and have not been settled.
	versions  map[string]int
	next      int
	overtaken int // This counts the saves that ended while a rewrite was under way.
	stop      bool
}

const crowdRequest = 4 << 10

func (c *crowd) work(w *machine.World, p *machine.Process, d *Directory) {
	tasks := host.NewGroup(p)
	for range 2 * host.Crowd {
		tasks.Go(func() {
			for !c.stop {
				c.next++
				n := c.next
				if d.Save(ctx, object, id(n), request(n, crowdRequest)) != nil {
					continue
				}
				if c.owed[n] = true; d.log.rewrite != nil {
					c.overtaken++
				}
				host.Sleep(ctx, p, w.Between(time.Millisecond, 5*time.Millisecond))
				name := fmt.Sprint("site/", w.Rand.IntN(5*headsPerWrite))
				c.versions[name]++
				d.Heads(name).Printed(Mark{}, head(c.versions[name]))
				delete(c.owed, n)
				d.Settle(object, id(n))
			}
		})
	}
	tasks.Wait()
}

func newCrowd() *crowd { return &crowd{owed: map[int]bool{}, versions: map[string]int{}} }

func TestABusyClientsRewriteLosesNoIntent(t *testing.T) {
	for seed := range uint64(24) {
		w, c := machine.NewWorld(t, seed), newCrowd()
		disk := w.NewDisk("state")
		var d *Directory
		p := w.NewMachine("client").Start(pki.Identity{}, func(p *machine.Process) {
			d = open(p, disk)
			c.work(w, p, d)
		})
		if !w.RunUntil(time.Minute, func() bool { return d != nil && d.log.rewrite != nil && d.log.rewrite.resume != nil }) {
			t.Fatal("the log was never rewritten in the background")
		}
		if seed%2 == 0 {
			w.After(w.Between(time.Microsecond, 5*time.Millisecond), func() { disk.FailNext = machine.Lost + machine.Failure(seed/2%2) })
		}
		w.RunFor(w.Between(time.Microsecond, 15*time.Millisecond))
		p.PowerOff()
		w.RunFor(10 * time.Millisecond)
		disk.FailNext = 0
		run(t, w, func(p *machine.Process) {
			d := open(p, disk)
			for n := range c.owed {
				if got, err := d.Load(ctx, object, id(n)); err != nil || !bytes.Equal(got, request(n, crowdRequest)) {
					t.Fatalf("seed %d: intent %d came back with %d bytes, and %v", seed, n, len(got), err)
				}
			}
		})
	}
}

func TestSavesGoOnDuringARewriteAndNoHeadIsLeftBehind(t *testing.T) {
	w, c := machine.NewWorld(t, 1), newCrowd()
	disk := w.NewDisk("state")
	run(t, w, func(p *machine.Process) {
		d := open(p, disk)
		p.Go(func() {
			for c.overtaken < 8*host.Crowd && c.next < 20_000 {
				host.Sleep(ctx, p, 100*time.Microsecond)
			}
			c.stop = true
		})
		c.work(w, p, d)
		if host.Sleep(ctx, p, time.Second); c.overtaken < 8*host.Crowd {
			t.Errorf("only %d of %d saves ended during a rewrite", c.overtaken, c.next)
		}
		again := open(p, disk)
		expectUnsettled(t, again, "[]")
		for name, version := range c.versions {
			if _, cursor := again.Heads(name).Get(); int(cursor.Version) != version {
				t.Fatalf("%s is stored at version %d, and has reached %d", name, cursor.Version, version)
			}
		}
	})
}

func TestAQuietClientWithManyHeadsSavesDuringARewrite(t *testing.T) {
	w := machine.NewWorld(t, 1)
	disk := w.NewDisk("state")
	run(t, w, func(p *machine.Process) {
		d := open(p, disk)
		for i := range 2 * manyHeads {
			d.Heads(fmt.Sprint("site/", i)).Printed(Mark{}, head(1))
		}
		for n := 1; d.log.rewrite == nil; n++ {
			if err := d.Save(ctx, object, id(n), request(n, crowdRequest)); err != nil || n == 2000 {
				t.Fatalf("none of %d saves ended during a rewrite: %v", n, err)
			}
			d.Settle(object, id(n))
		}
		host.Sleep(ctx, p, time.Second)
		expectUnsettled(t, open(p, disk), "[]")
	})
}

// contestedDir loses one race to create a file.
type contestedDir struct {
	host.Dir
	lost  bool
	locks int
}

func (d *contestedDir) Create(name string) (host.File, error) {
	if !d.lost {
		d.lost = true
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrExist}
	}
	return d.Dir.Create(name)
}

func (d *contestedDir) Lock() (io.Closer, error) {
	d.locks++
	return d.Dir.Lock()
}

// The directory was removed just after this process had locked it, and another process has locked the new one.
func TestASaveTakesTheLockAgainIfAnotherProcessIsMakingALog(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		dir := &contestedDir{Dir: p.Dir(disk)}
		d := New(p, cluster, func() (host.Dir, error) { return dir, nil })
		check(t, d.Save(ctx, object, id(1), request(1, 10)))
		if dir.locks != 2 {
			t.Errorf("it took the lock %d times, want 2", dir.locks)
		}
		expectUnsettled(t, open(p, disk), "[1]")
		check(t, d.Close())
	})
}
