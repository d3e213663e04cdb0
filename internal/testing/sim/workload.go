package sim

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const objectPrefix = "site/"

// workload is what the applications know between them. It survives their crashes, as a caller's own
// records would, so any appliance may repeat, resolve or reuse any other's change, at any later time.
type workload struct {
	calls   []call
	names   []string
	changes []*change
	outbox  []prepared
	writes  map[ledgerlock.ID]int      // calls so far
	heads   map[string]ledgerlock.Head // the last that anyone heard of
	applied map[application]ledgerlock.Head
	callers uint32
	// template is what contents are edited from. It is nil if they are random.
	template []byte
	// values are the last that anyone got. They serve as bases for differences.
	values map[string]ledgerlock.Value
	deletions
}

type call func(*sim, context.Context, *caller)

type prepared struct {
	*check.Request
	id ledgerlock.ID
}

type change struct {
	check.Change
	update bool // Contents describe it
	moved  bool // it was closed, and has been made again under a new ID
}

func (s *sim) drawWorkload() {
	s.heads, s.writes = map[string]ledgerlock.Head{}, map[ledgerlock.ID]int{}
	s.applied = map[application]ledgerlock.Head{}
	s.deletionIDs, s.isDeletion = map[string][]ledgerlock.ID{}, map[ledgerlock.Head]bool{}
	s.values = map[string]ledgerlock.Value{}
	s.drawTemplate()
	for i := range s.objects {
		s.names = append(s.names, fmt.Sprint(objectPrefix, i))
	}
	s.calls = append(swarm(s, 0.6, []call{
		(*sim).write, (*sim).write, (*sim).retry, (*sim).retry, (*sim).reuse, (*sim).ask, (*sim).open, (*sim).prepare, (*sim).submit,
		(*sim).read, (*sim).read, (*sim).list,
	}), (*sim).write, (*sim).write, (*sim).read)
	if s.Chance(0.6) {
		s.startAdmin()
	}
}

// newChange returns nil if no ID could be had.
func (s *sim) newChange(ctx context.Context, c *caller, object string) *change {
	id, err := c.library.NewID(ctx)
	if err != nil {
		return nil
	}
	made := &change{Change: check.Change{Object: object, ID: id, Contents: s.contents(), Once: uint64(len(s.changes) + 1)}}
	s.changes = append(s.changes, made)
	return made
}

func (s *sim) write(ctx context.Context, c *caller) {
	if made := s.newChange(ctx, c, pick(s, s.names...)); made != nil {
		made.update = s.Chance(0.25)
		s.mayDelete(made)
		s.send(ctx, c, made)
	}
}

// retry sends an earlier change again, which may be in flight, in doubt or long settled.
func (s *sim) retry(ctx context.Context, c *caller) {
	if len(s.changes) > 0 {
		s.send(ctx, c, recent(s, s.changes))
	}
}

func (s *sim) reuse(ctx context.Context, c *caller) {
	if len(s.changes) > 0 {
		other := *recent(s, s.changes)
		other.Contents, other.Once, other.update = pick(s, other.Contents, s.contents()), 0, s.Chance(0.3)
		s.mayDelete(&other)
		s.send(ctx, c, &other)
	}
}

var errGivenUp = errors.New("the application has given the change up")

// send makes a change by any of the calls that can. After proof that it is closed, it may make it again under a new ID.
func (s *sim) send(ctx context.Context, c *caller, made *change) {
	var v ledgerlock.Verdict
	var err error
	s.writes[made.ID]++
	s.noteDeletion(made)
	switch session := c.sessions[made.Object]; {
	case made.update:
		v, err = c.Update(ctx, made.Change, func(ledgerlock.Value) ([]byte, error) {
			if s.Chance(0.1) {
				return nil, errGivenUp
			}
			return s.contents(), nil
		})
	case session != nil && s.Chance(0.8):
		if v, err = session.Commit(ctx, s.expect(session.Head()), made.Change); errors.Is(err, ledgerlock.ErrFenced) {
			delete(c.sessions, made.Object)
		}
	case s.Chance(0.3):
		v, err = c.Commit(ctx, s.expect(s.heads[made.Object]), made.Change)
	default:
		v, err = c.Put(ctx, made.Change)
	}
	s.judge(c, errors.Join(err, v.Cause))
	if v.Outcome == ledgerlock.Committed {
		s.heads[made.Object], s.isDeletion[v.Receipt.Head()] = v.Receipt.Head(), v.Receipt.Deleted
	}
	if v.Outcome == ledgerlock.Closed && made.Once != 0 && !made.moved {
		made.moved = true
		if again := s.newChange(ctx, c, made.Object); again != nil {
			again.Contents, again.Once, again.update = made.Contents, made.Once, made.update
			s.send(ctx, c, again)
		}
	}
}

// expect is mostly the head. It may also be the version alone, or the next one, which makes a request early.
func (s *sim) expect(head ledgerlock.Head) ledgerlock.Head {
	return pick(s, head, head, head, ledgerlock.Head{Version: head.Version}, ledgerlock.Head{Version: head.Version + 1})
}

// judge fails the run on an error that no fault of the model explains.
func (s *sim) judge(c *caller, err error) {
	s.acknowledge(c, err)
	s.countHeldWrite(err)
	if errors.Is(err, ledgerlock.ErrBadProof) || errors.Is(err, ledgerlock.ErrRolledBack) || errors.Is(err, ledgerlock.ErrDenied) ||
		errors.Is(err, ledgerlock.ErrDropped) && s.retention == 0 && s.keepHistory == 0 {
		s.failf("%s: %w", c.process.Machine.Name, err)
	}
}

func (s *sim) ask(ctx context.Context, c *caller) {
	if len(s.changes) > 0 {
		made := recent(s, s.changes)
		v, err := pick(s, c.Resolve, c.Lookup)(ctx, made.Object, made.ID)
		s.judge(c, errors.Join(err, v.Cause))
	}
}

func (s *sim) open(ctx context.Context, c *caller) {
	object := pick(s, s.names...)
	if s.Chance(0.3) {
		s.openElsewhere(ctx, c, object)
		return
	}
	who := opener{c.credentials.Identity.Name, object}
	s.openedBy[who] = append(s.openedBy[who], begunOpen{c, s.Now()})
	session, err := c.Open(ctx, object)
	if err == nil {
		if c.sessions[object] = session; s.Chance(0.3) {
			err = s.catchUp(ctx, c, session, object)
		}
	}
	s.judge(c, err)
}

// prepare seals a request for the outbox, where it may wait through fences and rotations.
func (s *sim) prepare(ctx context.Context, c *caller) {
	object := pick(s, s.names...)
	session := c.sessions[object]
	if session == nil {
		s.open(ctx, c)
	} else if made := s.newChange(ctx, c, object); made != nil {
		request, err := session.Prepare(ctx, s.expect(session.Head()), made.Change)
		if s.judge(c, err); err == nil {
			s.outbox = append(s.outbox, prepared{request, made.ID})
		}
	}
}

func (s *sim) submit(ctx context.Context, c *caller) {
	if len(s.outbox) == 0 {
		s.prepare(ctx, c)
		return
	}
	request := recent(s, s.outbox)
	s.writes[request.id]++
	v, err := c.Submit(ctx, request.Request)
	s.judge(c, errors.Join(err, v.Cause))
}

func (s *sim) read(ctx context.Context, c *caller) {
	var err error
	switch object := pick(s, s.names...); s.Rand.IntN(6) {
	case 0:
		_, err = c.GetVersion(ctx, object, 1+ledgerlock.Version(s.Rand.IntN(int(s.heads[object].Version)+1)))
	case 1:
		s.values[object], err = c.Get(ctx, object)
	case 2:
		head, contents := s.baseFor(object)
		s.values[object], err = c.GetSince(ctx, object, head, contents)
	case 3:
		if err = c.History(ctx, object, max(s.heads[object].Version, 3)-2, nil); errors.Is(err, ledgerlock.ErrDropped) {
			return // The checker judges the horizon.
		}
	default:
		_, err = c.Head(ctx, object)
	}
	s.judge(c, err)
}

// mustCommit is for a cluster that has no excuse.
func (s *sim) mustCommit(ctx context.Context, c *caller, object string) {
	var v ledgerlock.Verdict
	id, err := c.library.NewID(ctx) // which no appliance knows, and so none resolves
	if err == nil {
		v, err = c.Put(ctx, check.Change{Object: object, ID: id, Contents: s.contents()})
	}
	if s.mayBeOvertaken(c, v) { // The closure has told the state directory of the Open, so this happens once.
		if id, err = c.library.NewID(ctx); err == nil {
			v, err = c.Put(ctx, check.Change{Object: object, ID: id, Contents: s.contents()})
		}
	}
	if errors.Is(v.Cause, ledgerlock.ErrOverQuota) && host.Sleep(ctx, c.process, s.election) {
		s.mustCommit(ctx, c, object) // The rationer is about to lift the quota.
	} else if (errors.Is(v.Cause, ledgerlock.ErrTooOld) || s.acknowledge(c, errors.Join(err, v.Cause))) && ctx.Err() == nil {
		s.mustCommit(ctx, c, object) // a retention here can be shorter than a reconnect; the checker sees that one has passed
	} else if v.Outcome != ledgerlock.Committed && c.process.Context().Err() == nil {
		s.failf("%s can't commit: %v, %v", c.process.Machine.Name, v, err)
	}
}

// startAdmin rotates keys, asks which are retired and finishes the upgrade, through the storm.
func (s *sim) startAdmin() {
	s.startAsAdmin("admin", func(c *caller) {
		for host.Sleep(c.process.Context(), c.process, s.elections(2, 12)) && !s.calm {
			c.within(s.elections(1, 10), func(ctx context.Context) {
				if s.Chance(0.4) {
					_, _ = c.Status(ctx)
				} else if s.Chance(0.15) && !s.neverFinished {
					_, err := c.library.Admin().FinishUpgrade(ctx)
					s.note("upgrades finished", "error", err)
				} else if s.Chance(0.6) {
					_, err := c.RotateKeys(ctx, true)
					s.note("rotations asked for: emergency", "error", err)
				} else {
					_, err := c.RotateKeys(ctx, false)
					s.note("rotations asked for: plain", "error", err)
				}
			})
		}
	})
}

// startUpgrader finishes the upgrade of a cluster that serves no client until then.
func (s *sim) startUpgrader() {
	if s.cluster.ServesClients() {
		return
	}
	s.startAsAdmin("upgrader", func(c *caller) {
		for host.Sleep(c.process.Context(), c.process, s.elections(0.5, 4)) && !s.current.ServesClients() {
			c.within(s.elections(10, 20), func(ctx context.Context) {
				_, err := c.library.Admin().FinishUpgrade(ctx)
				s.note("old clusters upgraded", "error", err)
			})
		}
	})
}

// startAsAdmin runs a client on a machine that no fault strikes.
func (s *sim) startAsAdmin(name string, main func(*caller)) *machine.Process {
	id := pki.Identity{Role: pki.Admin, Name: name}
	return s.NewMachine(name).Start(id, func(p *machine.Process) { main(s.newCaller(p, s.issue(id), s.NewDisk(name))) })
}
