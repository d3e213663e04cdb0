package intent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const object = "site/7"

var (
	cluster     = pki.ClusterID{1}
	certificate = []byte("certificate")
	ctx         = context.Background()
)

func id(n int) proof.ID { return proof.ID{byte(n >> 16), byte(n >> 8), byte(n)} }

func request(n, size int) []byte { return bytes.Repeat([]byte{byte(n)}, size) }

func head(n int) proof.Head { return proof.Head{Version: proof.Version(n), Hash: proof.Hash{byte(n)}} }

func prove(d *Directory, n int) {
	d.Heads(object).Prove(&proof.Statement{Head: head(n)}, proof.Head{}, 0, &pb.Proof{Statement: fmt.Append(nil, n), Signer: proof.SignerID(certificate)}, certificate)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(p *machine.Process, disk *machine.Disk) *Directory {
	return New(p, cluster, func() (host.Dir, error) { return p.Dir(disk), nil })
}

// run runs a process to its end.
func run(t *testing.T, w *machine.World, main func(*machine.Process)) {
	t.Helper()
	p := w.NewMachine("client").Start(pki.Identity{}, main)
	if !w.RunUntil(time.Hour, func() bool { return !p.Alive() }) {
		t.Fatalf("the process did not end: %v", w.Err())
	}
}

func unsettled(t *testing.T, d *Directory) string {
	t.Helper()
	ids, err := d.Unsettled(ctx, object)
	check(t, err)
	var numbers []int
	for _, id := range ids {
		numbers = append(numbers, int(id[2]))
	}
	return fmt.Sprint(numbers)
}

func expectUnsettled(t *testing.T, d *Directory, want string) {
	t.Helper()
	if got := unsettled(t, d); got != want {
		t.Fatalf("the unsettled intents are %s, want %s", got, want)
	}
}

// Two clients share a directory through rewrites, failed writes, kills and power cuts.
func TestSavedIntentsSurviveCrashes(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := machine.NewWorld(t, seed)
			disk, owed, next := w.NewDisk("state"), map[int]int{}, 0
			write := func(p *machine.Process, d *Directory) {
				for {
					next++
					n, size := next, 1+w.Rand.IntN(100<<10)
					if w.Chance(0.01) {
						disk.FailNext = machine.Lost + machine.Failure(w.Rand.IntN(2))
					}
					if d.Save(ctx, object, id(n), request(n, size)) != nil {
						continue
					}
					owed[n] = size
					host.Sleep(ctx, p, w.Between(100*time.Microsecond, 100*time.Millisecond))
					if prove(d, n); w.Chance(0.95) {
						delete(owed, n)
						d.Settle(object, id(n))
					}
				}
			}
			for range 6 {
				p := w.NewMachine("client").Start(pki.Identity{}, func(p *machine.Process) {
					first := open(p, disk)
					p.Go(func() { write(p, first) })
					p.Go(func() { write(p, open(p, disk)) })
					write(p, first)
				})
				if w.RunFor(w.Between(time.Millisecond, time.Second)); w.Chance(0.3) {
					p.Kill()
					continue
				}
				p.PowerOff()
				disk.FailNext = 0
				run(t, w, func(p *machine.Process) {
					d := open(p, disk)
					for n, size := range owed {
						if got, err := d.Load(ctx, object, id(n)); err != nil || !bytes.Equal(got, request(n, size)) {
							t.Fatalf("intent %d came back with %d of %d bytes, and %v", n, len(got), size, err)
						}
					}
					if proven, _ := d.Heads(object).Get(); proven.Version > 0 && string(d.Heads(object).Evidence().GetStatement()) != fmt.Sprint(proven.Version) {
						t.Fatalf("version %d has the proof %v", proven.Version, d.Heads(object).Evidence())
					}
				})
			}
		})
	}
}

func TestASaveThatGivesUpLeavesAnotherCallsIntent(t *testing.T) {
	w := machine.NewWorld(t, 1)
	disk := w.NewDisk("state")
	w.After(time.Second, disk.Stall())
	run(t, w, func(p *machine.Process) {
		d := open(p, disk)
		hasty, cancel := p.WithTimeout(time.Millisecond)
		defer cancel()
		p.Go(func() {
			if d.Save(hasty, "o", id(1), request(1, 10)) == nil {
				t.Error("saved on a stalled disk")
			}
		})
		host.Sleep(p.Context(), p, time.Microsecond)
		check(t, d.Save(p.Context(), "o", id(1), request(1, 10)))
		if saved, err := d.Load(p.Context(), "o", id(1)); err != nil || saved == nil {
			t.Errorf("the intent is gone, and its request is about to be sent (%v)", err)
		}
	})
}

type starter func() bool

func (s starter) Start() bool { return s() }
func (starter) IsDear() bool  { return true }

func TestTheNextStepIsTakenOnlyForASaveThatSucceeds(t *testing.T) {
	const stall, long = time.Second, time.Minute
	for name, c := range map[string]struct {
		patience, limit time.Duration
		failure         machine.Failure
		saved, started  bool
	}{
		"the caller sleeps":    {patience: long, limit: long, saved: true, started: true},
		"the caller has woken": {patience: stall / 2, limit: long, saved: true},
		"the caller gives up":  {patience: long, limit: stall / 2},
		"the write fails":      {patience: long, limit: long, failure: machine.Lost},
	} {
		t.Run(name, func(t *testing.T) {
			w := machine.NewWorld(t, 1)
			disk := w.NewDisk("state")
			disk.FailNext = c.failure
			w.After(stall, disk.Stall())
			run(t, w, func(p *machine.Process) {
				started, signal := false, p.NewSignal()
				limited, _ := p.WithTimeout(c.limit)
				s, err := open(p, disk).StartSave(object, id(1), request(1, 10), signal, starter(func() bool {
					if started = true; !bytes.Contains(disk.Durable(fileName), request(1, 10)) {
						t.Error("the step came before the sync")
					}
					signal.Notify()
					return true
				}))
				check(t, err)
				for ended, wait := false, c.patience; !ended; wait = host.Forever {
					signal.Wait(limited, wait)
					ended, err = s.Poll(limited)
				}
				if host.Sleep(ctx, p, long); (err == nil) != c.saved || started != c.started {
					t.Errorf("got %v, and the step was taken: %v", err, started)
				}
			})
		})
	}
}

func TestDamageLosesOnlyTheRecordsThatItTouches(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		d := open(p, disk)
		for n := 1; n <= 3; n++ {
			check(t, d.Save(ctx, object, id(n), request(n, 5)))
		}
		check(t, d.Close())
		expectAfter := func(damage func([]byte) []byte, want string) {
			damaged := disk.Copy()
			damaged.Damage(fileName, damage)
			check(t, open(p, damaged).Save(ctx, object, id(4), request(4, 5)))
			expectUnsettled(t, open(p, damaged), want)
		}
		// An ID stays unsettled while either of its two records is intact.
		first := recordOverhead + len(object) + idSize + senderSize
		record := first + recordOverhead + len(object) + idSize + 5
		for at := range headerSize + 3*record {
			cut, flipped := "[4]", "[1 2 3 4]"
			if at >= headerSize {
				cut = []string{"[4]", "[1 4]", "[1 2 4]", "[1 2 3 4]"}[(at-headerSize+record-first)/record]
			}
			expectAfter(func(b []byte) []byte { return b[:at] }, cut)
			for bit := range 8 {
				expectAfter(func(b []byte) []byte { b[at] ^= 1 << bit; return b }, flipped)
			}
		}
		expectAfter(func(b []byte) []byte { clear(b[headerSize+20 : headerSize+record+first+20]); return b }, "[3 4]")
	})
}

// Other clients choose objects' names, and an audit stores those here.
func TestARecordInsideANameIsNotRead(t *testing.T) {
	inner := appendRecord(nil, kindSettled, object, make([]byte, idSize))
	log := appendRecord(nil, kindHeads, "site/"+string(inner), make([]byte, headsSize))
	for cut := range len(log) {
		scan(log[:cut], func(kind, string, []byte) { t.Errorf("a log that was torn at %d has a record", cut) })
	}
}

func TestLogOfAnotherFormatOrClusterIsRefused(t *testing.T) {
	for want, header := range map[string][]byte{
		"format 2":           appendHeader(nil, Format+1, cluster, 1),
		"belongs to cluster": appendHeader(nil, Format, pki.ClusterID{2}, 1),
	} {
		dir, err := host.OpenDir(t.TempDir())
		check(t, err)
		check(t, host.WriteFile(dir, fileName, header))
		d := New(host.Real, cluster, func() (host.Dir, error) { return dir, nil })
		for _, err := range []error{d.Ready(ctx), d.Save(ctx, object, id(1), request(1, 1))} {
			if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), dir.String()) {
				t.Errorf("got %v, want an error about %q", err, want)
			}
		}
		_ = d.Close()
		if after, _ := host.ReadFile(dir, fileName); !bytes.Equal(after, header) {
			t.Error("the log was changed")
		}
	}
}

func TestClientsTakeTurns(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		a, b := open(p, disk), open(p, disk)
		check(t, a.Save(ctx, object, id(1), request(1, 1)))
		check(t, b.Save(ctx, object, id(2), request(2, 1)))
		expectUnsettled(t, a, "[1 2]")
		a.Settle(object, id(2))
		host.Sleep(ctx, p, time.Second)
		expectUnsettled(t, b, "[1]")

		lock, err := p.Dir(disk).Lock()
		check(t, err)
		brief, _ := p.WithTimeout(time.Second)
		if err := a.Save(brief, object, id(3), request(3, 1)); !errors.Is(err, host.ErrLocked) {
			t.Fatalf("got %v while another held the lock", err)
		}
		reader := open(p, disk)
		check(t, reader.Ready(ctx))
		prove(reader, 1)
		check(t, reader.Close())
		check(t, lock.Close())
		check(t, a.Save(ctx, object, id(4), request(4, 1)))
		expectUnsettled(t, b, "[1 4]")
	})
}

func TestIntentsShareSyncsAndTheLogStaysSmall(t *testing.T) {
	w := machine.NewWorld(t, 1)
	w.SlowChance = 0
	run(t, w, func(p *machine.Process) {
		const writers, each = 100, 100
		disk, syncs := w.NewDisk("state"), 0
		disk.OnSync = func(_ *machine.Process, durable bool) {
			if durable {
				syncs++
			}
		}
		d, group := open(p, disk), host.NewGroup(p)
		for i := range writers {
			group.Go(func() {
				for n := i * each; n < (i+1)*each; n++ {
					check(t, d.Save(ctx, object, id(n), request(n, 1024)))
					d.Settle(object, id(n))
					prove(d, n)
				}
			})
		}
		group.Wait()
		d.Heads(object).Printed(Mark{}, head(2))
		d.Heads(object).Printed(Mark{losses: 1}, head(4))
		check(t, d.Close())
		log, err := host.ReadFile(p.Dir(disk), fileName)
		if check(t, err); syncs > writers*each/10 || len(log) > 2<<20 {
			t.Errorf("%d intents took %d syncs, and left %d bytes", writers*each, syncs, len(log))
		}
		d = open(p, disk)
		expectUnsettled(t, d, "[]")
		if proven, cursor := d.Heads(object).Get(); proven != head(writers*each-1) || cursor != head(2) || !bytes.Equal(d.Heads(object).Evidence().Certificate, certificate) {
			t.Errorf("the heads came back as %v and %v", proven, cursor)
		}
	})
}

func TestRealDirectoryUnderConcurrentUse(t *testing.T) {
	path := t.TempDir()
	openReal := func() *Directory {
		return New(host.Real, cluster, func() (host.Dir, error) { return host.OpenDir(path) })
	}
	dirs := []*Directory{openReal(), openReal()}
	var group sync.WaitGroup
	for i := range 8 {
		group.Go(func() {
			d := dirs[i%2]
			for n := 10 * i; n < 10*i+10; n++ {
				if err := d.Save(ctx, object, id(n), request(n, 64<<10)); err != nil {
					t.Error(err)
				}
				if prove(d, n); n%10 != 0 {
					d.Settle(object, id(n))
				}
			}
		})
	}
	group.Wait()
	check(t, errors.Join(dirs[0].Close(), dirs[1].Close()))
	expectUnsettled(t, openReal(), "[0 10 20 30 40 50 60 70]")
}

// memoryLog is a directory, and the one file that a rewrite makes in it.
type memoryLog struct {
	host.Dir
	host.File
	data []byte
}

func (m *memoryLog) Create(string) (host.File, error) { return m, nil }
func (m *memoryLog) Rename(_, _ string) error         { return nil }
func (m *memoryLog) SyncDir() error                   { return nil }
func (m *memoryLog) Sync() error                      { return nil }
func (m *memoryLog) Close() error                     { return nil }

func (m *memoryLog) WriteAt(b []byte, at int64) (int, error) {
	m.data = append(m.data[:at], b...)
	return len(b), nil
}

// rewritten returns the records of a directory's rewritten log.
func rewritten(t *testing.T, d *Directory) []byte {
	log := new(memoryLog)
	d.log.dir = log
	check(t, d.replaceLog(new(rewrite)))
	return log.data[headerSize:]
}

// FuzzLog checks that any log can be read, and that rewriting it keeps what was read.
func FuzzLog(f *testing.F) {
	one := id(1)
	f.Add(appendRecord(appendRecord(nil, kindIntent, object, one[:], []byte("request")), kindSettled, object, one[:]), byte(kindHeads), make([]byte, 90))
	f.Fuzz(func(t *testing.T, raw []byte, k byte, fields []byte) {
		first, second := New(host.Real, cluster, nil), New(host.Real, cluster, nil)
		scan(raw, first.apply)
		scan(appendRecord(nil, kind(k), object, fields), first.apply) // a checksum that the fuzzer won't find
		whole := rewritten(t, first)
		if scan(whole, second.apply) != len(whole) || !bytes.Equal(rewritten(t, second), whole) {
			t.Fatal("the rewritten log reads differently")
		}
	})
}

// BenchmarkSave saves and settles intents of 1 KiB, from many tasks at once.
func BenchmarkSave(b *testing.B) {
	for _, writers := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(writers), func(b *testing.B) {
			path := b.TempDir()
			d := New(host.Real, cluster, func() (host.Dir, error) { return host.OpenDir(path) })
			var group sync.WaitGroup
			for i := range writers {
				group.Go(func() {
					data := request(i, 1300)
					for n := i; n < b.N; n += writers {
						if err := d.Save(ctx, object, id(n), data); err != nil {
							b.Error(err)
						}
						d.Settle(object, id(n))
					}
				})
			}
			group.Wait()
			check(b, d.Close())
		})
	}
}
