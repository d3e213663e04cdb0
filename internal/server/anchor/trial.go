package anchor

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A trial shows a status that each anchor, spare or not, can still sync its disk. What a link knows otherwise may be a second old.
// It is a claim that belongs to no round. An anchor answers any claim only after a sync, so it needs no part in this.

// A trial's tag has these bits, and its number.
const trialTag = claimTag | 1<<61

// trials is a Set's state for this file. The Set's lock guards it.
type trials struct {
	lastTrial uint64
	triers    []host.Signal // These are notified when a link passes a trial, or loses its connection.
}

// linkTrials is a link's state for this file. One trial is under way at a time, and it stands for all earlier numbers.
type linkTrials struct{ trialSent, trialPassed uint64 }

func (t linkTrials) trialsOwed() int { return int(min(t.trialSent-t.trialPassed, 1)) }

// Try has every anchor sync its disk, and names those that have not done so by the time-out. It waits for none that has another problem.
func (s *Set) Try(ctx context.Context, timeout time.Duration) (unproven []string) {
	deadline, changed := s.Runtime.Elapsed()+timeout, s.Runtime.NewSignal()
	number := s.beginTrial(changed)
	for inTime := true; inTime && s.awaitsTrial(number); {
		inTime = changed.Wait(ctx, max(deadline-s.Runtime.Elapsed(), 0))
	}
	return s.endTrial(number, changed)
}

func (s *Set) beginTrial(changed host.Signal) (number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastTrial++
	s.triers = append(s.triers, changed)
	for _, l := range s.links {
		s.sendTrial(l)
	}
	return s.lastTrial
}

func (s *Set) awaitsTrial(number uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.links, func(l *link) bool { return l.trialPassed < number && s.describe(l) == "" })
}

func (s *Set) endTrial(number uint64, changed host.Signal) (unproven []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.triers = slices.DeleteFunc(s.triers, func(other host.Signal) bool { return other == changed })
	for _, l := range s.links {
		if l.trialPassed < number {
			unproven = append(unproven, l.Name)
		}
	}
	return unproven
}

func (s *Set) sendTrial(l *link) {
	if len(s.triers) > 0 && l.trialSent < s.lastTrial && l.trialsOwed() == 0 && s.describe(l) == "" {
		l.trialSent = s.lastTrial
		s.send(l, trialTag|l.trialSent, nil)
	}
}

func (s *Set) wakeTriers() {
	for _, changed := range s.triers {
		changed.Notify()
	}
}
