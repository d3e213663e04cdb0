package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// guest is one enrolment of a client that is revoked during the storm.
type guest struct {
	pki.Identity
	revoking, revoked bool // an admin has asked for that, and has been told that it is done
}

// startOfficer, in one run of three, revokes and enrolls clients and changes the root key through the storm.
func (s *sim) startOfficer() {
	if !s.purges && !s.Chance(0.33) {
		return
	}
	s.roots = append(s.roots, seal.NewRootKey(), seal.NewRootKey())
	if s.Chance(0.5) {
		s.After(s.elections(3, 15), s.spoilAccessLogs)
	}
	s.officer = s.startAsAdmin("officer", func(c *caller) {
		var last *guest
		for host.Sleep(c.process.Context(), c.process, s.elections(0.5, 4)) && !s.calm {
			c.within(s.elections(2, 15), func(ctx context.Context) {
				switch {
				case s.Chance(0.3):
					s.note("root changes asked for", "error", c.library.Admin().UseRootKey(ctx, pick(s, s.roots...).ID()))
				case s.Chance(0.2):
					s.revokeList(ctx, c)
				case last == nil || last.revoked:
					if numbers, err := c.library.Admin().Revocations(ctx); err == nil {
						last = s.startGuest(numbers["guest"])
					}
				default:
					last.revoking = true
					if last.revoked = c.library.Admin().Revoke(ctx, "guest") == nil; last.revoked {
						s.note("revocations in force")
					}
				}
			})
		}
	})
}

// startGuest starts a client or a named admin that keeps reading. No call that starts after its revocation may be served,
// and none may be denied before.
func (s *sim) startGuest(enrolled uint64) *guest {
	g := &guest{Identity: pki.Identity{Role: pki.Client, Name: "guest", Read: []string{objectPrefix}, Enrolled: enrolled}}
	if g.Named = s.Chance(0.4); g.Named {
		g.Role, g.Read = pki.Admin, nil
	}
	s.guests = append(s.guests, g)
	s.NewMachine(fmt.Sprint("guest-", enrolled)).Start(g.Identity, func(p *machine.Process) {
		credentials, kept := s.issue(g.Identity), s.NewDisk("guest")
		for !s.recovered { // Each client finds a node of its own, or has the ticket of an earlier one.
			c := s.newCaller(p, credentials, pick(s, kept, s.NewDisk("guest")))
			for i := 0; i < 4 && host.Sleep(p.Context(), p, s.elections(0.1, 1.5)); i++ {
				c.within(s.elections(1, 4), func(ctx context.Context) {
					revoked := g.revoked
					switch err := g.read(ctx, c, pick(s, s.names...), i); {
					case revoked && err == nil:
						s.failf("%s was served after its revocation", p.Machine.Name)
					case errors.Is(err, ledgerlock.ErrDenied) && !g.revoking:
						s.failf("%s was denied, and nobody has revoked it: %w", p.Machine.Name, err)
					case s.acknowledge(c, err):
					case revoked:
						s.note("calls of revoked clients", "error", err)
					}
				})
			}
			_ = c.library.Close() // it fails only to write hints
		}
	})
	return g
}

// read asks for a head. An admin takes turns with the map, which no shard's fence protects.
func (g *guest) read(ctx context.Context, c *caller, object string, turn int) (err error) {
	if g.Named && turn%2 == 0 {
		_, err = c.library.Admin().Revocations(ctx)
	} else {
		_, err = c.library.Head(ctx, object)
	}
	return err
}

// giveUpRoots, in some of the officer's runs, ends on one root key. The nodes must then restart, and read
// every version, without the others.
func (s *sim) giveUpRoots(c *caller) bool {
	if len(s.roots) == 1 || !s.changesRoot && !s.purges && !s.Chance(0.25) {
		return true
	}
	for s.officer.Alive() { // its last call may rightly come after this one, but what it leaves in the network may not
		host.Sleep(c.process.Context(), c.process, s.Latency)
	}
	root := pick(s, s.roots...)
	var err error
	c.within(3*progressBound, func(ctx context.Context) {
		// A request that it left can overtake this call, which then says so. That ends all the others.
		if err = c.library.Admin().UseRootKey(ctx, root.ID()); err != nil && strings.Contains(err.Error(), "another call has changed") {
			err = c.library.Admin().UseRootKey(ctx, root.ID())
		}
	})
	if err == nil {
		s.note("root keys given up")
		s.checkPurge(c, root)
		s.restartWithRoots(seal.RootKeys{root})
	}
	for _, object := range s.names {
		c.within(2*progressBound, func(ctx context.Context) {
			head := s.heads[object]
			if s.losing && err == nil { // that one may have gone with the loss
				head, err = c.library.Head(ctx, object)
			}
			for v := ledgerlock.Version(1); err == nil && v <= head.Version; v++ {
				if _, err = c.library.GetVersion(ctx, object, v); errors.Is(err, ledgerlock.ErrDeleted) ||
					errors.Is(err, ledgerlock.ErrDropped) && (s.retention != 0 || s.keepHistory != 0) {
					err = nil
				}
			}
		})
	}
	if err != nil {
		s.failf("giving up the old root keys: %w", err)
	}
	return err == nil
}
