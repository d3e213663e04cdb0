package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// guest is one enrolment of a client, with its key and profile in files. It keeps calling, on a lasting connection and
// on new ones to each node in turn. No call that begins after its revocation may be served, and none may be denied before.
type guest struct {
	*run
	number               uint32
	dir, profile, object string
	mayBeDenied, revoked atomic.Bool
	// answers counts its commits on new connections, or once it is revoked, its denials there.
	answers atomic.Int64
	stop    func()

	held     *check.Request // it is sealed at the start, and sent only after the revocation
	doubts   []doubtfulID
	receipts []ledgerlock.Verdict
}

type doubtfulID struct {
	check.Pending
	late bool // it was first sent after the revocation
}

// enroll makes a key and a profile with the commands for that, and returns once the guest has committed.
func (o *operator) enroll(name string, index int, flags ...string) *guest {
	g := &guest{run: o.run, number: auditorNumber - 1 - uint32(index), object: fmt.Sprint(name, "/", index), stop: func() {}}
	g.dir = filepath.Join(o.Dir, fmt.Sprint("guest-", index))
	g.profile = filepath.Join(g.dir, "profile.toml")
	request := filepath.Join(g.dir, "request.csr")
	o.must(os.Mkdir(g.dir, 0o700))
	o.must(os.WriteFile(request, o.do("request", name, "--key-file", filepath.Join(g.dir, "key.pem")), 0o600))
	o.ask(append([]string{"enroll", name, "--request", request, "--write", "{name}/", "--out", g.profile}, flags...)...)
	lasting, library, err := g.connect("lasting", 0)
	if !o.must(err) {
		return g
	}
	ctx, cancel := context.WithCancel(o.ctx)
	var calling sync.WaitGroup
	g.stop = func() {
		cancel()
		calling.Wait()
		_ = library.Close() // it fails only to write hints
	}
	o.until(func() error { return g.hold(lasting) })
	calling.Go(func() {
		for turn := 0; sleep(ctx, 50*time.Millisecond); turn++ {
			g.call(ctx, lasting)
			if fresh, library, err := g.connect("fresh", turn); g.must(err) {
				if g.call(ctx, fresh) {
					g.answers.Add(1)
				}
				_ = library.Close()
			}
		}
	})
	o.until(g.progress())
	return g
}

// connect returns a client with no memory, which starts from one node.
func (g *guest) connect(state string, turn int) (*check.Client, *ledgerlock.Client, error) {
	state = filepath.Join(g.dir, state)
	p, err := ledgerlock.LoadProfile(g.profile)
	if err = errors.Join(err, os.RemoveAll(state)); err != nil {
		return nil, nil, err
	}
	p.Addresses = p.Addresses[turn%len(p.Addresses):][:1]
	library, err := ledgerlock.New(p, ledgerlock.WithStateDir(state))
	return newWitness(g.admin.record, p).Client(g.number, library), library, err
}

func (g *guest) heldObject() string { return g.object + "/held" }

func (g *guest) hold(c *check.Client) error {
	ctx, cancel := context.WithTimeout(g.ctx, usualTimeout)
	defer cancel()
	id, err := g.admin.library.NewID(ctx)
	if err != nil {
		return err
	}
	session, err := c.Open(ctx, g.heldObject())
	if err != nil {
		return err
	}
	if g.held, err = session.Prepare(ctx, session.Head(), check.Change{Object: g.heldObject(), ID: id}); err == nil {
		g.doubts = append(g.doubts, doubtfulID{check.Pending{Object: g.heldObject(), ID: id}, true})
	}
	return err
}

// call writes and reads, and reports whether it committed, or was rightly denied.
func (g *guest) call(ctx context.Context, c *check.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	id, err := g.admin.library.NewID(ctx)
	if err != nil {
		return false
	}
	excused, revoked := g.mayBeDenied.Load(), g.revoked.Load()
	v, err := c.Put(ctx, check.Change{Object: g.object, ID: id, Contents: id[:]})
	switch v.Outcome {
	case ledgerlock.Unknown:
		g.doubts = append(g.doubts, doubtfulID{check.Pending{Object: g.object, ID: id}, revoked})
	case ledgerlock.Committed:
		g.receipts = append(g.receipts, v)
	}
	head, reading := c.Head(ctx, g.object)
	var held ledgerlock.Verdict
	if revoked {
		held, _ = c.Submit(ctx, g.held)
	}
	err = errors.Join(err, v.Cause, reading)
	denied := errors.Is(err, ledgerlock.ErrDenied)
	switch {
	case revoked && (v.Outcome != ledgerlock.Unknown || reading == nil || held.Outcome != ledgerlock.Unknown):
		g.fail(fmt.Errorf("the client of %q was served after its revocation: a write got %v, a read %v, and an old request %v", g.object, v, head, held))
	case denied && !excused && !g.mayBeDenied.Load():
		g.fail(fmt.Errorf("the client of %q was denied, and nobody has revoked it: %w", g.object, err))
	}
	return revoked && denied || v.Outcome == ledgerlock.Committed
}

// progress returns a test of whether the guest has had an answer to a call that began after now.
func (g *guest) progress() func() error {
	from := g.answers.Load()
	return func() error {
		if g.answers.Load() < from+2 {
			return fmt.Errorf("the client of %q gets no answer", g.object)
		}
		return nil
	}
}

// leave stops the guest, settles its doubts as an admin, and verifies its proofs offline.
func (g *guest) leave() error {
	g.stop()
	ca, err := os.ReadFile(g.cluster.Path("ca.pem"))
	if err != nil {
		return err
	}
	for _, v := range g.receipts {
		saved, err := json.Marshal(v)
		if err == nil {
			_, err = ledgerlock.Verify(saved, ca)
		}
		if err != nil {
			return fmt.Errorf("an old proof no longer verifies: %w", err)
		}
	}
	if err := inParallel(g.ctx, patience, mostAtOnce, g.doubts, func(d doubtfulID, ctx context.Context) error {
		v, err := g.admin.Resolve(ctx, d.Object, d.ID)
		if d.late && v.Outcome == ledgerlock.Committed {
			return fmt.Errorf("a request that was sent after its client's revocation has committed: %v", v)
		}
		return err
	}); err != nil {
		return err
	}
	return inParallel(g.ctx, patience, mostAtOnce, []string{g.object, g.heldObject()}, func(object string, ctx context.Context) error {
		return g.admin.Audit(ctx, object, ledgerlock.Version(len(g.receipts)+len(g.doubts)))
	})
}
