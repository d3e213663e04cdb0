package anchor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An anchor that can't read its witness, or one file of records, is undecided: it can't tell whether it is a copy.
// It answers claims as a copy does, but stores nothing, so that the files can still prove to be the originals.
// It may forget those claims, because a sufficient round has enough replies without those of copies.
//
// That ends when the file can be read, or when a node sends something that must be kept. The anchor then gives up
// the file, which marks it as a copy. Either way it takes a new boot, so the nodes claim again before they write.

// readTries is for how many seconds an anchor answers nobody while a file of records is unreadable.
// A running node would make it give up the file at once, which is too much for an error that passes.
const readTries = 10

// rereadEvery is the least pause between an undecided anchor's tries.
const rereadEvery = time.Second

var errUnreadableWitness = errors.New("cannot read the witness")

// openAtStart opens the disk, or leaves the anchor undecided.
func (s *server) openAtStart(ctx context.Context) error {
	err := s.open(ctx, false)
	if !errors.Is(err, syscall.EIO) || len(unreadableSlots(s.Dir)) != 1 {
		return err
	}
	s.Logger.Warn("cannot read a file of records", "error", err)
	for try := 1; host.Sleep(ctx, s.Runtime, time.Second); try++ {
		if try == readTries || len(unreadableSlots(s.Dir)) != 1 {
			return s.openPastBadSector(ctx, false)
		}
	}
	return err
}

// open opens the disk, and checks whether it is a copy. An unreadable witness leaves the anchor undecided, unless giveUp is set.
func (s *server) open(ctx context.Context, giveUp bool) error {
	d, err := openDisk(s.Dir)
	if err != nil {
		return err
	}
	stop := func() {}
	if s.Identify != nil {
		stop, err = witness{s.Dir, s.Identify, d}.start(ctx, s.Runtime, s.Logger, giveUp)
	}
	if errors.Is(err, errUnreadableWitness) {
		s.leaveUndecided(d, witnessFile)
		return nil
	} else if err != nil {
		d.close()
		return fmt.Errorf("cannot check whether %s is a copy: %w", s.Dir, err)
	}
	s.disk, s.undecided, s.closeDisk = d, false, func() { stop(); d.close() }
	return nil
}

// openPastBadSector is open, unless just one file of records can't be read. With giveUp set, it then keeps that under another name.
func (s *server) openPastBadSector(ctx context.Context, giveUp bool) error {
	switch unread := unreadableSlots(s.Dir); {
	case len(unread) != 1:
	case giveUp:
		if err := s.Dir.Rename(slotName(unread[0]), slotName(unread[0])+".unreadable"); err != nil {
			return err
		}
	default:
		d := &disk{state: new(pb.AnchorState)}
		err := d.openSlot(s.Dir, 1-unread[0])
		s.leaveUndecided(d, slotName(unread[0]))
		return err
	}
	return s.open(ctx, giveUp)
}

// leaveUndecided closes a disk, and has the anchor answer from its state, which is marked in memory only.
func (s *server) leaveUndecided(d *disk, unread string) {
	if d.close(); s.undecided {
		return
	}
	s.Logger.Warn("this anchor counts as a copy for as long as it cannot read a file", "file", unread)
	for _, node := range d.state.Nodes {
		node.Copies++
	}
	s.disk, s.undecided = d, true
}

// decide runs before an undecided anchor answers a turn's requests. If it is still undecided afterwards, none of them must be kept.
func (s *server) decide(ctx context.Context) error {
	began, giveUp := s.Runtime.Elapsed(), slices.ContainsFunc(s.requests, s.mustKeep)
	if !giveUp && began < s.rereadAt {
		return nil
	}
	if err := s.openPastBadSector(ctx, giveUp); err != nil || s.undecided {
		now := s.Runtime.Elapsed()
		s.rereadAt = now + max(rereadEvery, now-began) // A bad sector can be slow to fail, and nobody is answered meanwhile.
		return err
	}
	s.newBoot()
	s.closeCallers()
	return nil
}

// mustKeep reports whether a request is more than a claim that the anchor would answer as a copy, with no news of a move.
func (s *server) mustKeep(r request) bool {
	node := s.node(r.from.stream.Peer().Name)
	return r.Boot == s.boot.Load() && (r.Record != nil || r.Confirm || node.Record == nil || !slices.Equal(latest(node.Moved, r.Moved), node.Moved))
}

func unreadableSlots(dir host.Dir) (slots []int) {
	for i := range 2 {
		if _, err := host.ReadFile(dir, slotName(i)); errors.Is(err, syscall.EIO) {
			slots = append(slots, i)
		}
	}
	return slots
}
