package machine

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// task is a coroutine. It is used again when its body returns, which saves growing a new stack.
type task struct {
	process *Process
	body    func()
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	timer   timer
	waiting bool
	// readsEnd is when the reads that it has made are over. It does not run again before that.
	readsEnd time.Duration
	done     <-chan struct{} // This is that of its wait's context.
	ending   *ending         // This counts the task while done is set. It is kept, since the next wait usually has the same context.
}

// ending is the channel of a context. Many tasks share each, so looking at these is quicker than looking at every task.
type ending struct {
	done    <-chan struct{} // This is nil once the world has dropped it.
	waiters int
}

func isClosed(done <-chan struct{}) bool {
	select { // A context's Err would be an atomic load, which is slow under the race detector.
	case <-done:
		return true
	default:
		return false
	}
}

func (w *World) beginWait(t *task, done <-chan struct{}) {
	t.waiting, t.done = true, done
	if done == nil {
		return
	}
	if t.ending == nil || t.ending.done != done {
		t.ending = w.endingOf[done]
	}
	if t.ending == nil {
		t.ending = &ending{done: done}
		w.endingOf[done] = t.ending
		w.endings = append(w.endings, t.ending)
	}
	t.ending.waiters++
}

func (t *task) endWait() {
	if t.done != nil {
		t.ending.waiters--
	}
	t.waiting, t.done = false, nil
}

// errKilled is the panic that unwinds the tasks of a killed process.
var errKilled = errors.New("the process was killed")

func (w *World) newTask(p *Process, body func()) *task {
	var t *task
	if n := len(w.spare); n > 0 {
		t, w.spare = w.spare[n-1], w.spare[:n-1]
	} else {
		t = new(task)
		t.timer.fire = func() { w.ready(t) }
		t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
			t.yield = yield
			for more := true; more; more = yield(struct{}{}) {
				w.runBody(t)
			}
		})
	}
	t.process, t.body, t.readsEnd = p, body, 0
	return t
}

func (w *World) runBody(t *task) {
	p := t.process
	defer func() {
		// Clean-up that runs out of its usual order may panic too, and a dead process can't be wrong.
		if cause := recover(); cause != nil && !p.dead {
			w.Fail(fmt.Errorf("%s panicked: %v\n%s", p.Machine.Name, cause, debug.Stack()))
		}
		p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
		t.body, w.spare = nil, append(w.spare, t)
	}()
	if !p.dead {
		t.body()
		if t.readsEnd > w.now {
			w.wait(context.Background(), 0)
		}
	}
}

func (w *World) run(t *task) {
	if p := t.process; p.paused > 0 && !p.dead {
		p.frozen = append(p.frozen, t)
		return
	}
	w.steps++
	w.note(uint64(w.now)<<8 + uint64(t.process.Machine.number))
	w.current = t
	t.resume()
	w.current = nil
}

// wait suspends the running task until it is woken, its context ends or the time-out passes.
// Callers check afterwards what they were waiting for.
func (w *World) wait(ctx context.Context, timeout time.Duration) {
	t := w.current
	if t == nil {
		panic("only a task can wait")
	}
	if !t.process.dead {
		w.beginWait(t, ctx.Done())
		if timeout != host.Forever {
			w.schedule(&t.timer, timeout+w.taskTime()-w.now)
		}
		t.yield(struct{}{})
	}
	if t.readsEnd > w.now && !t.process.dead {
		w.schedule(&t.timer, t.readsEnd-w.now)
		t.yield(struct{}{})
	}
	if late := t.process.Machine.Lateness; late > 0 && !t.process.dead {
		w.schedule(&t.timer, w.around(late))
		t.yield(struct{}{})
	}
	if t.process.dead {
		panic(errKilled)
	}
}

// block waits as the task in a slot, where whoever ends the wait finds it.
func (w *World) block(ctx context.Context, slot **task, timeout time.Duration) {
	if *slot != nil {
		panic("two tasks wait for the same thing")
	}
	*slot = w.current
	defer func() { *slot = nil }()
	w.wait(ctx, timeout)
}

// wake ends the wait of a task, which may be nil. Only unwind runs those of a dead process, or one would run again after its end.
func (w *World) wake(t *task) {
	if t == nil || !t.waiting || t.process.dead {
		return
	}
	w.cancel(&t.timer)
	t.endWait()
	if w.Chance(w.SlowChance) {
		w.schedule(&t.timer, w.Between(time.Microsecond, w.SlowFor))
	} else {
		w.ready(t)
	}
}

func (w *World) ready(t *task) {
	t.endWait()
	w.runnable = append(w.runnable, t)
}

// anyCancelled reports whether some task waits with a context that has ended. It drops the endings that nobody waits for.
// The race detector leaves out this, wakeCancelled and the timers' order, which it would slow most. It sees the same fields elsewhere.
//
//go:norace
func (w *World) anyCancelled() bool {
	for i := len(w.endings) - 1; i >= 0; i-- {
		if e := w.endings[i]; e.waiters == 0 {
			delete(w.endingOf, e.done)
			e.done = nil
			last := len(w.endings) - 1
			w.endings[i], w.endings = w.endings[last], w.endings[:last]
		} else if isClosed(e.done) {
			return true
		}
	}
	return false
}

//go:norace
func (w *World) wakeCancelled() (found bool) {
	if !w.anyCancelled() {
		return false
	}
	for _, p := range w.processes {
		for _, t := range p.tasks {
			if t.done != nil && isClosed(t.done) {
				w.wake(t)
				found = true
			}
		}
	}
	return found
}

// unwind ends the tasks of killed processes, the newest first, so that the main task cleans up last.
func (w *World) unwind() {
	for ; len(w.killed) > 0; w.killed = w.killed[1:] {
		p := w.killed[0]
		w.runnable = slices.DeleteFunc(w.runnable, func(t *task) bool { return t.process == p })
		for len(p.tasks) > 0 {
			t := p.tasks[len(p.tasks)-1]
			w.cancel(&t.timer)
			t.endWait()
			w.run(t)
		}
		p.Stop()
	}
}

type signal struct {
	machine  *Machine
	notified bool
	waiter   *task
}

func (s *signal) Notify() {
	s.notified = true
	s.machine.world.wake(s.waiter)
}

func (s *signal) Wait(ctx context.Context, timeout time.Duration) bool {
	if !s.notified && ctx.Err() == nil {
		s.machine.world.block(ctx, &s.waiter, s.machine.truly(timeout))
	}
	notified := s.notified
	s.notified = false
	return notified
}
