package ledgerlock

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestMissedSinceGoesByWhatTheApplicationHasApplied(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		one, two := s.put(c, "1").Receipt.Head(), s.put(c, "2").Receipt.Head()
		s.doubt(c, "3", true)
		session := must.Get(c.Open(s.ctx, object))
		for applied, want := range map[Head]string{{}: "[1 2 3]", one: "[2 3]", {Version: 2}: "[3]", session.Head(): "[]"} {
			for range 2 {
				s.equal("missed", must.Get(versions(session.MissedSince(s.ctx, applied))), want)
			}
		}
		for _, lost := range []Head{{Version: 4}, {Version: 3, Hash: two.Hash}, {Version: 1, Hash: two.Hash}} {
			got, err := versions(session.MissedSince(s.ctx, lost))
			s.is(err, ErrNotFound)
			s.equal("versions after a head that is not in the chain", got, "[]")
		}
	})
}

func TestMissedSinceShowsAReceiptThatAProgramFailedToApplyBeforeItClosed(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		applied := s.put(c, "1").Receipt.Head()
		s.put(c, "never applied")
		s.is(c.Close(), nil)
		session := must.Get(s.clientOn(disk).Open(s.ctx, object))
		s.equal("missed", must.Get(versions(session.MissedSince(s.ctx, applied))), "[2]")
	})
}

// commandOn returns a client as the ledgerlock command sets it up.
func (s *stage) commandOn(disk *machine.Disk) *Client {
	return s.clientWith(nil, func(c *setup.Client) { c.Dir, c.OnState = s.app.Dir(disk), (*intent.Directory).UseForCommand })
}

func TestAReleasedIntentIsDroppedThoughAnotherProcessKeepsTheLock(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.commandOn(disk)
		c.state.Hold()
		s.put(c, "a")
		s.sleep(time.Second)
		inDoubt := func(contents string) int {
			return len(must.Get(s.commandOn(disk.Copy()).InDoubt(s.ctx, object, []byte(contents))))
		}
		s.equal("in doubt while held", []int{inDoubt("a"), inDoubt("b")}, "[1 0]")

		lock := must.Get(s.app.Dir(disk).Lock())
		s.app.Go(func() {
			s.sleep(5 * time.Second)
			s.is(lock.Close(), nil)
		})
		c.state.Release()
		s.is(c.Close(), nil)
		s.equal("in doubt after its release", inDoubt("a"), 0)
	})
}
