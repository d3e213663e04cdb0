package faults

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// appliance is an application that makes changes to its own object, each at most once, whatever
// happens to its process and its disk. It relies on the promises for that, and the checker sees if it fails.
type appliance struct {
	fleet   *fleet
	number  uint32
	object  string
	dir     string
	profile *profile.Profile
	process atomic.Pointer[process]

	busy   sync.Mutex // held by whoever works on what follows
	random *rand.Rand
	memory
	session *check.Session
	saved   *snapshot

	lastRead ledgerlock.Value
}

// process is one run of an appliance's program.
type process struct {
	*check.Client
	library *ledgerlock.Client
	fenceOf setup.FenceOf
	link    *link
	ctx     context.Context
	kill    context.CancelFunc
	spareID atomic.Pointer[ledgerlock.ID] // This was minted just before a cut, for the change that the cut leaves in doubt.

	caughtUp progress // This belongs to whoever makes the appliance return.

	watching sync.WaitGroup
	watched  atomic.Uint64         // This is the last version that its watch has shown.
	trouble  atomic.Pointer[error] // This is what its watch has last reported.
}

// memory is what the application keeps on its disk, beside the library's state directory.
type memory struct {
	known   ledgerlock.Version // the highest that it has seen of its object
	pending *change
	done    [4]check.Change // some that committed
	commits int
}

// change is under way. Its ID is zero if that was lost or closed.
type change struct {
	check.Change
	since ledgerlock.Version // it is in no version up to this one
	// resend sends it again as it was first sent. It is nil where that would be unsafe: in a copy
	// of the memory, since the original may have moved the change to a new ID.
	resend func(context.Context) (ledgerlock.Verdict, error)
}

const contentsSize = 1024

func applianceObject(prefix string, number uint32) string {
	return fmt.Sprintf("%sappliance/%d/config", prefix, number)
}

func newAppliance(f *fleet, number uint32) *appliance {
	return &appliance{
		fleet: f, number: number, object: applianceObject(f.Prefix, number),
		dir: filepath.Join(f.stateDir(), fmt.Sprint(number)), random: rand.New(rand.NewPCG(f.Seed, uint64(number))),
	}
}

// install enrolls the appliance, and starts it with a session.
func (a *appliance) install(ctx context.Context) (err error) {
	name := fmt.Sprint("appliance-", a.number)
	if a.profile, err = enrolment.Enroll(a.fleet.admin, name, nil, []string{a.object, a.fleet.sharedPrefix()}); err != nil {
		return err
	}
	if err = a.boot(); err == nil {
		err = a.open(ctx)
	}
	if err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	return nil
}

func (a *appliance) boot() (err error) {
	p := &process{link: new(link)}
	fences := func(c *setup.Client) { c.OnFences = func(ask setup.FenceOf) { p.fenceOf = ask } }
	if p.library, err = ledgerlock.New(a.profile, ledgerlock.WithStateDir(a.dir), ledgerlock.WithCompression(), a.fleet.dialer(p.link, a.lacksUDP()), isolated, fences); err != nil {
		return err
	}
	p.Client = a.fleet.witness.Client(a.number, p.library)
	p.IsNamed(a.profile.Credentials.Identity.Name)
	p.ctx, p.kill = context.WithCancel(a.fleet.ctx)
	a.session = nil
	a.process.Store(p)
	if known := a.known; a.fleet.Watching {
		p.watching.Go(func() { a.watch(p, known) })
	}
	return nil
}

// lacksUDP picks the appliances that keep to TLS. A mixed load has some, so that both ways meet every fault.
func (a *appliance) lacksUDP() bool { return a.fleet.TLSOnly || a.fleet.Mixed && a.number%4 == 3 }

// isolated keeps an appliance from sharing a cache, or a limit on dials, with the others in its process.
func isolated(c *setup.Client) { c.Isolated = true }

// dialer has a client reach the cluster over a link.
func (f *fleet) dialer(l *link, tlsOnly bool) ledgerlock.Option {
	aliased := func(dial transport.DialFunc) transport.DialFunc {
		return func(ctx context.Context, address string) (net.Conn, error) {
			return dial(ctx, cmp.Or(f.Aliases[address], address))
		}
	}
	return func(c *setup.Client) {
		c.Dial, c.DialUDP, c.OnAnswer = aliased(l.dial), aliased(l.dialUDP), countAnswer
		c.OnLease = l.noteLeased
		if tlsOnly {
			c.DialUDP = nil
		}
	}
}

// halt ends the process, and returns with the appliance busy.
func (a *appliance) halt() {
	p := a.process.Load()
	if p == nil {
		return
	}
	p.kill()
	a.busy.Lock()
	p.watching.Wait()
	_ = p.library.Close() // a crash reports nothing
}

func (a *appliance) client() *check.Client { return a.process.Load().Client }

// call gives one call its time-out.
func (a *appliance) call(do func(context.Context)) {
	ctx, cancel := context.WithTimeout(a.process.Load().ctx, a.fleet.Timeout)
	defer cancel()
	do(ctx)
}

// work makes one call, or one change from start to end.
func (a *appliance) work() {
	switch {
	case a.pending != nil:
	case a.fleet.Mixed:
		a.call(a.anyCall)
	case a.fleet.Replays && a.random.IntN(replayEvery) == 0:
		a.replay()
	default:
		a.call(a.commitInSession)
	}
	a.settle(a.fleet.working)
}

// settle pursues the pending change until it has committed, the process dies or ctx ends.
func (a *appliance) settle(ctx context.Context) {
	for life := a.process.Load().ctx; a.pending != nil && ctx.Err() == nil && life.Err() == nil; {
		began := time.Now()
		if a.call(a.pursue); a.pending != nil {
			sleep(life, 10*time.Millisecond-time.Since(began))
		}
	}
}

// commitOnce shows that the appliance still works.
func (a *appliance) commitOnce(ctx context.Context) error {
	a.busy.Lock()
	defer a.busy.Unlock()
	a.settle(ctx)
	if a.pending == nil {
		a.begin()
		a.settle(ctx)
	}
	if a.pending != nil {
		return fmt.Errorf("appliance %d could not commit after the faults had stopped", a.number)
	}
	return nil
}

// begin makes up the next change. Its contents start with its name.
func (a *appliance) begin() {
	once := a.random.Uint64() | 1
	size := contentsSize
	if a.fleet.Mixed {
		size = min(8+int(contentsSize/4/(a.random.Float64()+1e-9)), 1<<20) // a heavy tail
	}
	contents := binary.BigEndian.AppendUint64(make([]byte, 0, size+8), once)
	for len(contents) < size {
		contents = binary.BigEndian.AppendUint64(contents, a.random.Uint64())
	}
	if a.fleet.Mixed && once%8 > 2 { // Most are text, which is compressed, and differs little from the version before.
		for at := 64; at < size; {
			at += copy(contents[at:], fmt.Sprintf("route %d via port %d\n", at*at%9973, at%48))
		}
	}
	a.pending = &change{Change: check.Change{Object: a.object, Contents: contents[:size], Once: once}, since: a.known}
}

func (p *process) newID(ctx context.Context) (ledgerlock.ID, error) {
	if id := p.spareID.Swap(nil); id != nil {
		return *id, nil
	}
	return p.library.NewID(ctx)
}

// send gives the pending change an ID, and sends it.
func (a *appliance) send(ctx context.Context, how func(context.Context, check.Change) (ledgerlock.Verdict, error)) {
	id, err := a.process.Load().newID(ctx)
	if err != nil {
		return
	}
	a.pending.ID = id
	c := a.pending.Change
	a.pending.resend = func(ctx context.Context) (ledgerlock.Verdict, error) { return how(ctx, c) }
	a.conclude(how(ctx, c))
}

// conclude acts on the answer about the pending change's ID.
func (a *appliance) conclude(v ledgerlock.Verdict, err error) {
	a.acknowledge(errors.Join(err, v.Cause))
	switch {
	case errors.Is(errors.Join(err, v.Cause), ledgerlock.ErrTooOld):
		a.pending.ID, a.session = ledgerlock.ID{}, nil // it can never commit now, and the history tells whether it has
	case err != nil:
		a.pending.resend = nil // its session may have ended
	case v.Outcome == ledgerlock.Committed:
		a.known = max(a.known, v.Receipt.Version)
		if a.fleet.Mixed {
			a.done[a.random.IntN(len(a.done))] = a.pending.Change
		} else if a.fleet.Replays {
			a.remember(a.pending.Change)
		}
		a.pending = nil
	case v.Outcome == ledgerlock.Closed:
		if a.pending.ID = (ledgerlock.ID{}); v.Closure.Reason != ledgerlock.KeyRetired {
			a.session = nil
		}
	}
}

// pursue takes the next step with the pending change.
func (a *appliance) pursue(ctx context.Context) {
	switch c := a.pending; {
	case c.ID == ledgerlock.ID{}:
		a.redo(ctx)
	case c.resend != nil && (!a.fleet.Mixed || a.random.IntN(3) > 0):
		a.conclude(c.resend(ctx))
	default:
		a.conclude(a.client().Resolve(ctx, a.object, c.ID))
	}
}

func (a *appliance) open(ctx context.Context) (err error) {
	if a.session == nil {
		a.session, err = a.client().Open(ctx, a.object)
		a.acknowledge(err)
	}
	return err
}

func (a *appliance) commitInSession(ctx context.Context) {
	a.begin()
	a.redo(ctx)
}

// redo commits the pending change in a session, under a new ID, unless the history has it already.
func (a *appliance) redo(ctx context.Context) {
	if a.open(ctx) != nil {
		return
	}
	session, c := a.session, a.pending
	head := session.Head()
	if c.since < head.Version {
		err := a.client().History(ctx, a.object, c.since+1, func(v ledgerlock.Verdict) {
			if c.since, a.known = v.Receipt.Version, max(a.known, v.Receipt.Version); v.Matches(c.Contents) {
				a.pending = nil
			}
		})
		if a.acknowledge(err); errors.Is(err, ledgerlock.ErrDropped) {
			a.pending, a.known = nil, max(a.known, head.Version) // nobody can tell any more, so it must not be made again
		}
		if err != nil || a.pending == nil {
			return
		}
	}
	a.send(ctx, func(ctx context.Context, c check.Change) (ledgerlock.Verdict, error) {
		return session.Commit(ctx, head, c)
	})
}
