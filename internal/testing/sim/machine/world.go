// Package machine simulates what the protocol runs on: tasks, clocks, the network and disks.
// One task runs at a time, in an order drawn from the seed, and time passes only when all of them wait.
// So a seed gives the same run every time.
//
//	w := machine.NewWorld(t, seed)
//	disk := w.NewDisk("anchor-1/data")
//	w.NewMachine("anchor-1").Start(identity, func(p *machine.Process) {
//		serve(p.Context(), p, p.Listen("anchor-1"), p.Dir(disk))
//	})
//	w.RunFor(time.Second)
package machine

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Epoch is the true time at which every world begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

const (
	// noticeCancel is the longest that a wait takes to notice the end of its context.
	// A context tells of its end only through a goroutine, so the world looks instead.
	noticeCancel = 500 * time.Microsecond
	// maxSteps is how many tasks may run in a row while time stands still.
	maxSteps = 1_000_000
)

// World is a set of machines, the network between them, and the true time.
type World struct {
	// Rand is the source of every choice.
	Rand *rand.Rand
	// Latency is the usual time that bytes take from one machine to another.
	Latency    time.Duration
	roundTrips map[[2]string]time.Duration
	// A task that is woken is slow with probability SlowChance: it runs up to SlowFor later.
	SlowChance float64
	SlowFor    time.Duration
	// OnConnect, if set, is told of each new connection, by the pipe from its dialer.
	OnConnect func(*Pipe)
	// Weather is what happens to any datagram. OnDatagram, if set, sees each as it leaves, and may keep it.
	Weather    Weather
	OnDatagram func(*Datagram)
	// OnArrival, if set, sees each datagram that a node's port takes in.
	OnArrival func(*Datagram)
	// OnExport, if set, is told of each secret that a listener's end of a connection derives, and of who has dialed it.
	OnExport func(dialer pki.Identity, secret []byte)

	now       time.Duration
	timers    timers
	scheduled uint64 // orders timers that end together
	runnable  []*task
	current   *task
	spare     []*task // coroutines with nothing to do
	processes []*Process
	killed    []*Process // their tasks are still to be unwound
	looked    time.Duration
	endings   []*ending
	endingOf  map[<-chan struct{}]*ending
	listeners []*listener
	pipes     []*Pipe
	// These count all that there have been.
	connections, flows int
	lockFiles          uint64
	mappings           map[netip.AddrPort]*Flow // by the address from which their datagrams come
	cuts               map[[2]*Machine]int
	filters            []*filter
	trace              uint64
	steps              int
	err                error
}

// NewWorld returns an empty world, and makes crypto/rand follow the seed, so the test can't be parallel.
// When the test ends, every process is killed, and the test fails if Err is set.
func NewWorld(t *testing.T, seed uint64) *World {
	collectEarlierWorlds()
	cryptotest.SetGlobalRandom(t, seed)
	w := &World{Rand: rand.New(rand.NewPCG(seed, 1)), Latency: 200 * time.Microsecond, cuts: map[[2]*Machine]int{}, roundTrips: map[[2]string]time.Duration{}}
	w.mappings, w.endingOf = map[netip.AddrPort]*Flow{}, map[<-chan struct{}]*ending{}
	t.Cleanup(func() {
		for _, p := range slices.Clone(w.processes) {
			p.Kill()
		}
		w.unwind()
		for _, idle := range w.spare {
			idle.stop()
		}
		if w.err != nil {
			t.Error(w.err)
		}
	})
	return w
}

// collectEarlierWorlds takes two collections, since whatever a sync.Pool refers to survives one.
// Left to itself, the collector would count the ended worlds as live each time, and so let the heap grow with every seed.
func collectEarlierWorlds() {
	runtime.GC()
	runtime.GC()
}

// Now is the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Fail stops the world. The first cause is kept.
func (w *World) Fail(err error) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %w", w.now, err)
	}
}

// Err is why the world stopped: a call of Fail, a task's panic, or tasks that never let time pass.
func (w *World) Err() error { return w.err }

// Steps counts the times that a task has run.
func (w *World) Steps() int { return w.steps }

// Trace is a hash of the run so far: which task ran when, and every byte sent or written.
func (w *World) Trace() uint64 { return w.trace }

func (w *World) note(n uint64)      { w.trace = (w.trace ^ n) * 1099511628211 }
func (w *World) noteBytes(b []byte) { w.note(uint64(crc32.ChecksumIEEE(b))) }

// Chance is true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// Between draws a duration from low to high, with each order of magnitude equally likely.
func (w *World) Between(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), w.Rand.Float64()))
}

// around draws a delay that is mostly near d, and now and then several times as long.
func (w *World) around(d time.Duration) time.Duration {
	return time.Duration(float64(d) * (1 + w.Rand.ExpFloat64()) / 2)
}

// After calls f, outside any task, once d has passed.
func (w *World) After(d time.Duration, f func()) { w.schedule(&timer{fire: f}, d) }

// RunFor lets d pass.
func (w *World) RunFor(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil runs the world until done is true at a moment when every task waits, and reports whether it was.
// It gives up once limit has passed, or Err is set.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end, still := w.now+limit, w.steps
	for w.unwind(); w.err == nil; w.unwind() {
		if n := len(w.runnable); n > 0 {
			i := w.Rand.IntN(n)
			t := w.runnable[i]
			w.runnable[i], w.runnable = w.runnable[n-1], w.runnable[:n-1]
			if w.steps-still > maxSteps {
				w.Fail(fmt.Errorf("%s never lets time pass", t.process.Machine.Name))
			}
			w.run(t)
			continue
		}
		if done() {
			return true
		}
		next, due := end, len(w.timers) > 0 && w.timers[0].at <= end
		if due {
			next = w.timers[0].at
		}
		if next > w.looked+noticeCancel {
			if w.wakeCancelled() {
				continue
			}
			w.looked = next
		}
		if next > w.now {
			w.now, still = next, w.steps
		}
		if !due {
			break
		}
		heap.Pop(&w.timers).(*timer).fire()
	}
	return false
}

type timer struct {
	at    time.Duration
	order uint64
	place int // in the heap, from 1; 0 if it is not there
	fire  func()
}

func (w *World) schedule(t *timer, d time.Duration) {
	w.scheduled++
	t.at, t.order = w.now+min(max(d, 0), math.MaxInt64/4), w.scheduled
	heap.Push(&w.timers, t)
}

func (w *World) cancel(t *timer) {
	if t.place > 0 {
		heap.Remove(&w.timers, t.place-1)
	}
}

type timers []*timer

func (h timers) Len() int { return len(h) }

//go:norace
func (h timers) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].order < h[j].order
}

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timers) Push(t any) {
	*h = append(*h, t.(*timer))
	t.(*timer).place = len(*h)
}

func (h *timers) Pop() any {
	t := (*h)[len(*h)-1]
	*h, t.place = (*h)[:len(*h)-1], 0
	return t
}
