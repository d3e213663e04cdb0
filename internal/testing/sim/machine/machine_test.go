package machine_test

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var node = pki.Identity{Role: pki.Node, Name: "a"}

// run runs main in a process of its own until it ends.
func run(t *testing.T, w *machine.World, main func(*machine.Process)) {
	t.Helper()
	p := w.NewMachine("a").Start(node, main)
	if !w.RunUntil(time.Hour, func() bool { return !p.Alive() }) {
		t.Fatal("the process did not end")
	}
}

func TestWaitEndsWithItsTimeoutOrContext(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		if !host.Sleep(p.Context(), p, time.Minute) || w.Now() != time.Minute {
			t.Errorf("slept until %v", w.Now())
		}
		ctx, cancel := p.WithTimeout(time.Second)
		defer cancel()
		if p.NewSignal().Wait(ctx, host.Forever) || w.Now() > time.Minute+1001*time.Millisecond {
			t.Errorf("noticed the end of the context at %v", w.Now())
		}
	})
}

func TestPauseFreezesTasksButNotClocks(t *testing.T) {
	w := machine.NewWorld(t, 1)
	m := w.NewMachine("a")
	m.Rate, m.Skew = 2, time.Hour
	var woke time.Time
	p := m.Start(node, func(p *machine.Process) {
		host.Sleep(p.Context(), p, time.Second)
		woke = p.Now()
	})
	w.RunFor(time.Millisecond)
	w.After(time.Minute, p.Pause())
	w.RunFor(time.Hour)
	if want := machine.Epoch.Add(time.Hour + 2*(time.Minute+time.Millisecond)); !woke.Equal(want) {
		t.Errorf("woke at %v, want %v", woke, want)
	}
}

func TestKillUnwindsEveryTaskAndLetsNothingOut(t *testing.T) {
	before := runtime.NumGoroutine()
	t.Run("world", func(t *testing.T) {
		w := machine.NewWorld(t, 1)
		disk, unwound := w.NewDisk("data"), 0
		p := w.NewMachine("a").Start(node, func(p *machine.Process) {
			tasks := host.NewGroup(p)
			for range 50 {
				tasks.Go(func() {
					defer func() { unwound++ }()
					defer host.WriteFile(p.Dir(disk), "late", nil) //nolint:errcheck // it must not arrive
					host.Sleep(p.Context(), p, time.Hour)
				})
			}
			defer tasks.Wait()
			tasks.Wait()
		})
		w.RunFor(time.Second)
		p.Kill()
		w.RunFor(time.Second)
		if unwound != 50 || len(disk.Names()) > 0 {
			t.Errorf("unwound %d tasks, and the disk holds %v", unwound, disk.Names())
		}
	})
	if after := runtime.NumGoroutine(); after > before+1 { // the subtest's own may still be ending
		t.Errorf("%d goroutines before, %d after", before, after)
	}
}

func TestDelayedBytesOutliveTheirSender(t *testing.T) {
	for name, delay := range map[string]func(*machine.World, *machine.Pipe) func(){
		"held": func(_ *machine.World, p *machine.Pipe) func() { return p.Hold() },
		"cut":  func(w *machine.World, p *machine.Pipe) func() { return w.Cut(p.From.Machine, p.To.Machine) },
	} {
		t.Run(name, func(t *testing.T) {
			w := machine.NewWorld(t, 1)
			var got []byte
			var release func()
			w.OnConnect = func(p *machine.Pipe) { release = delay(w, p) }
			w.NewMachine("server").Start(node, func(p *machine.Process) {
				_ = p.Listen("server").Serve(func(s transport.Stream) { got, _ = io.ReadAll(s) })
			})
			run(t, w, func(p *machine.Process) {
				if _, err := p.Dial(p.Context(), "server", pki.Anchor, time.Second); !errors.Is(err, transport.ErrCertificate) {
					t.Errorf("a node passed for an anchor: %v", err)
				}
				s, err := p.Dial(p.Context(), "server", pki.Node, time.Second)
				if err != nil {
					t.Fatal(err)
				}
				for _, b := range []byte("in order") {
					_, _ = s.Write([]byte{b})
				}
			})
			if w.RunFor(time.Minute); got != nil {
				t.Fatalf("%q arrived early", got)
			}
			release()
			if w.RunFor(time.Second); string(got) != "in order" {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestPowerLossKeepsWhatWasSyncedAndMayTearTheRest(t *testing.T) {
	w := machine.NewWorld(t, 1)
	unsynced := bytes.Repeat([]byte("x"), 4000)
	var lost, torn, kept int
	for range 100 {
		disk := w.NewDisk("data")
		run(t, w, func(p *machine.Process) {
			if err := host.WriteFile(p.Dir(disk), "f", []byte("synced")); err != nil {
				t.Fatal(err)
			}
			f, _ := p.Dir(disk).Open("f")
			_, _ = f.WriteAt(unsynced, 6)
			p.PowerOff()
		})
		rest, ok := bytes.CutPrefix(disk.Durable("f"), []byte("synced"))
		switch {
		case !ok:
			t.Fatal("lost synced bytes")
		case len(rest) == 0:
			lost++
		case bytes.Equal(rest, unsynced):
			kept++
		default:
			torn++
		}
	}
	if lost == 0 || torn == 0 || kept == 0 {
		t.Errorf("lost %d, torn %d, kept %d", lost, torn, kept)
	}
}

func TestFailingWrites(t *testing.T) {
	w := machine.NewWorld(t, 1)
	for failure, want := range map[machine.Failure]string{machine.Lost: "old", machine.StoredAnyway: "new"} {
		disk := w.NewDisk("data")
		run(t, w, func(p *machine.Process) {
			dir := p.Dir(disk)
			_ = host.WriteFile(dir, "f", []byte("old"))
			f, _ := dir.Open("f")
			disk.FailNext = failure
			_, err := f.WriteAt([]byte("new"), 0)
			if err = errors.Join(err, f.Sync()); !errors.Is(err, syscall.EIO) {
				t.Errorf("got %v, want an I/O error", err)
			}
			if got, _ := host.ReadFile(dir, "f"); string(got) != want {
				t.Errorf("the file holds %q, want %q", got, want)
			}
			disk.Full = true
			if err := host.WriteFile(dir, "g", []byte("more")); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("got %v, want a full disk", err)
			}
		})
	}
}

// The newer task is unwound first, and its clean-up wakes the older one. That one must not be run again once it has ended.
func TestATaskThatIsWokenAsItsProcessDiesIsReusedOnlyOnce(t *testing.T) {
	w := machine.NewWorld(t, 1)
	p := w.NewMachine("a").Start(node, func(p *machine.Process) {
		woken := p.NewSignal()
		p.Go(func() {
			defer woken.Notify()
			host.Sleep(p.Context(), p, time.Hour)
		})
		woken.Wait(p.Context(), host.Forever)
	})
	w.RunFor(time.Second)
	p.Kill()
	w.RunFor(time.Second)
	var ran [4]bool
	w.NewMachine("b").Start(node, func(p *machine.Process) {
		for i := range ran {
			p.Go(func() { ran[i] = true })
		}
		host.Sleep(p.Context(), p, time.Hour)
	})
	if w.RunFor(time.Second); ran != [4]bool{true, true, true, true} {
		t.Errorf("these tasks ran: %v", ran)
	}
}

func TestANewWorldFreesTheLastThoughAPoolRefersToIt(t *testing.T) {
	var pool sync.Pool
	var last weak.Pointer[machine.World]
	t.Run("last", func(t *testing.T) {
		w := machine.NewWorld(t, 1)
		last = weak.Make(w)
		pool.Put(w)
	})
	machine.NewWorld(t, 2)
	if last.Value() != nil {
		t.Error("the last world is still in memory")
	}
}
