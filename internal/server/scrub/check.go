package scrub

import (
	"context"
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
)

// Damage may lie unseen between two scrubs. So whoever is about to give up a copy first asks for a check: a reading of the whole store
// that begins after the request. The asker names it by a random number, and asks until the replica's status lists that.
// By then the status also shows whatever the check has found.

// maxChecks bounds those that wait, and those that a status lists.
const maxChecks = 16

// checks are in the order in which they were asked for. The scrubber's lock guards them.
type checks struct{ waiting, running, done []uint64 }

// AskForCheck does nothing if that check has been asked for already.
func (sc *Scrubber) AskForCheck(check uint64) {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if c := &sc.checks; len(c.waiting) < maxChecks && !slices.Contains(slices.Concat(c.waiting, c.running, c.done), check) {
		c.waiting = append(c.waiting, check)
	}
}

// Check reads the store once for all checks that are waiting. If that fails they are forgotten, and their askers ask again.
// One goroutine calls it, which need not be the one that mends.
func (sc *Scrubber) Check(ctx context.Context) {
	sc.mu.Lock()
	c := &sc.checks
	c.running, c.waiting = c.waiting, nil
	due := len(c.running) > 0
	sc.mu.Unlock()
	s := sc.Replica.Store()
	read := due && sc.Replica.Flush(ctx) && sc.readAll(ctx, s)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if read && s == sc.Replica.Store() {
		c.done = slices.Concat(c.done[max(len(c.done)+len(c.running)-maxChecks, 0):], c.running)
	}
	c.running = nil
}

// readAll reports whether the scrubber now knows of all damage in a store, or of some that takes a new store.
func (sc *Scrubber) readAll(ctx context.Context, s *store.Store) bool {
	reading, job := s.BeginReading(), sc.Background.NewJob()
	defer job.End()
	for failed := false; ctx.Err() == nil; {
		began := sc.Runtime.Elapsed()
		step, err := reading.Step(scrubStep)
		sc.Note(s, err, false)
		for _, chunk := range step.Damaged {
			if !sc.toMend(unmended{chunk: chunk}) {
				return false
			}
		}
		switch {
		case errors.Is(err, store.ErrCorrupt), err == nil && step.Finished:
			return !failed
		case err != nil && (failed || step.Finished):
			return false
		}
		failed = failed || err != nil // It takes a second failure in a row to tell a bad sector.
		job.Rest(ctx, background.Routine, sc.Runtime.Elapsed()-began)
	}
	return false
}
