package machine

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Machine is a clock and a place on the network.
type Machine struct {
	Name string
	// Skew is how far its wall clock is ahead. Changing it is a jump.
	Skew time.Duration
	// Rate is how fast its clocks run; 1 is right. Set it before anything starts.
	Rate float64
	// Site is where it stands, for SetRoundTrip. It may be empty.
	Site string
	// DialTime is added to each of its dials, as by a slow name lookup.
	DialTime time.Duration
	// HandshakeQueue is how long a client that dials it has to wait. SpareHandshakes is what its listeners report, unless it is 0.
	HandshakeQueue  time.Duration
	SpareHandshakes int
	// ClientSlots bounds the clients that its listeners take, unless it is 0.
	ClientSlots int
	// TakenSlots are those of clients that are not simulated.
	TakenSlots int
	// Delay is added to all that it sends. Loss is the share of its packets, sent or received, that are lost.
	Delay time.Duration
	Loss  float64
	// Uplink, if set, lies between it and every machine that has another or none.
	Uplink *Bottleneck
	// Reached, if set, is called between TCP's handshake through the uplink and TLS's, as a real dialer tells its client. It may end the dial.
	Reached func(context.Context) bool
	// Dials counts those that its processes have begun.
	Dials int
	// NoUDP makes it a machine behind a proxy, which knows that it has no datagrams. BlocksUDP is a firewall that drops them silently.
	NoUDP, BlocksUDP bool
	// LargestDatagram, unless it is 0, is the most that passes to or from it. Longer ones vanish.
	LargestDatagram int
	// Lateness is about how long each of its tasks waits for a processor, whenever it is woken.
	Lateness time.Duration
	// Behind is how long a node's clients wait to be read, as if a crowd were ahead of them. It needs NewPoller.
	Behind time.Duration
	// ReceiveTime and AnswerTime are how long a node's loop is busy with each packet that it reads from a client, and that it sends to one.
	// No other work takes any time, so these give the node a peak that a load can exceed.
	ReceiveTime, AnswerTime time.Duration

	world  *World
	number uint32
	memory memories
}

// NewMachine adds a machine whose clock is right.
func (w *World) NewMachine(name string) *Machine {
	return &Machine{Name: name, Rate: 1, world: w, number: w.Rand.Uint32()}
}

// truly converts a time-out on this machine's clock to true time.
func (m *Machine) truly(d time.Duration) time.Duration {
	if d <= 0 || m.Rate == 1 {
		return d
	}
	return time.Duration(math.Ceil(float64(min(d, math.MaxInt64/8))/m.Rate)) + 1
}

// Process is a program on a machine. It is a host.Runtime, and a transport.Network in the name of its identity.
type Process struct {
	Machine  *Machine
	Identity pki.Identity

	world  *World
	ctx    context.Context
	cancel context.CancelFunc
	tasks  []*task // oldest first
	frozen []*task // would run, but for the pause
	paused int
	dead   bool
	disks  []*Disk
	flows  []*Flow // These are open.
}

// Start runs main as the first task of a new process, which ends when main returns.
func (m *Machine) Start(identity pki.Identity, main func(*Process)) *Process {
	p := &Process{Machine: m, Identity: identity, world: m.world}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	m.world.processes = append(m.world.processes, p)
	p.Go(func() {
		main(p)
		p.Kill()
	})
	return p
}

// Now implements host.Runtime.
func (p *Process) Now() time.Time { return Epoch.Add(p.Elapsed() + p.Machine.Skew) }

// Elapsed implements host.Runtime.
func (p *Process) Elapsed() time.Duration {
	return time.Duration(float64(p.world.taskTime()) * p.Machine.Rate)
}

// Go implements host.Runtime.
func (p *Process) Go(body func()) {
	if !p.dead {
		t := p.world.newTask(p, body)
		p.tasks = append(p.tasks, t)
		p.world.ready(t)
	}
}

// NewSignal implements host.Runtime.
func (p *Process) NewSignal() host.Signal { return &signal{machine: p.Machine} }

// Context ends when the process is asked to stop.
func (p *Process) Context() context.Context { return p.ctx }

// WithTimeout returns a context that ends after d, or with the process's.
func (p *Process) WithTimeout(d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(p.ctx)
	t := &timer{fire: func() { cancel(context.DeadlineExceeded) }}
	p.world.schedule(t, d)
	return ctx, func() {
		p.world.cancel(t)
		cancel(nil)
	}
}

// WithDeadline is WithTimeout for a context that also says when it will end, so that a call can tell its node.
func (p *Process) WithDeadline(d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := p.WithTimeout(d)
	return deadlineContext{ctx, p, p.world.Now() + d}, cancel
}

type deadlineContext struct {
	context.Context
	process *Process
	end     time.Duration
}

// Deadline follows a jump of the wall clock, as the monotonic reading of a real one does.
func (c deadlineContext) Deadline() (time.Time, bool) {
	p := c.process
	return p.Now().Add(time.Duration(float64(c.end-p.world.Now()) * p.Machine.Rate)), true
}

// Stop asks the process to stop, as SIGTERM does.
func (p *Process) Stop() { p.cancel() }

// Alive reports whether the process has neither ended nor been killed.
func (p *Process) Alive() bool { return !p.dead }

// Pause freezes every task until resume is called. Its clocks go on, and so do its connections.
func (p *Process) Pause() (resume func()) {
	p.paused++
	return func() {
		if p.paused--; p.paused == 0 && !p.dead {
			p.world.runnable, p.frozen = append(p.world.runnable, p.frozen...), nil
		}
	}
}

// Kill ends the process as SIGKILL does: its connections close, and what it wrote stays, synced or not.
// From now on nothing of it reaches a disk or the network. Each task is unwound by a panic in its wait.
func (p *Process) Kill() { p.end(true) }

// PowerOff kills the process without a word to its peers, makes its disks lose power, and clears its machine's memory.
func (p *Process) PowerOff() {
	if !p.dead {
		p.end(false)
		p.Machine.Reboot()
		for _, d := range p.disks {
			d.LosePower()
		}
	}
}

func (p *Process) end(tellPeers bool) {
	if p.dead {
		return
	}
	w := p.world
	p.dead, w.killed = true, append(w.killed, p)
	w.processes = slices.DeleteFunc(w.processes, func(other *Process) bool { return other == p })
	w.listeners = slices.DeleteFunc(w.listeners, func(l *listener) bool { return l.process == p })
	for _, f := range p.Flows() {
		_ = f.Close()
	}
	for _, pipe := range w.Pipes() {
		if pipe.From == p {
			pipe.close(tellPeers)
		}
	}
}
