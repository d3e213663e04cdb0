package anchor

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A record needs only a majority, so a busy node sends it to its quickest majority, and to one more anchor, so that one which
// stalls costs nothing. A node that has no processor time to spare does without that one. The other anchors are spares.
// This file only decides when an anchor is sent the newest record. What counts as anchored does not depend on it.
//
// A spare gets every claim, and it gets the record:
//   - after each sufficient round, and on each new connection, so that it does not stay suspect;
//   - when it has been sent none for spareEvery, so a quiet node writes to all, and each anchor's delay stays known;
//   - for a moment after it has been slow, until it is clear whether the status should name it;
//   - when the majority is late. That is a hedge.
//
// A node whose majority is distant has no spares, since the anchors that are quickest for it need not be the quickest to relay.

const (
	spareEvery = 100 * time.Millisecond
	// A majority is late after twice its usual delay, within these bounds.
	minHedgeWait, maxHedgeWait = 2 * time.Millisecond, 10 * time.Millisecond
)

// spares is a Set's state for this file. The Set's lock guards it.
type spares struct {
	ranked       []*link       // These are the links, quickest first, as of the newest record.
	waitingSince time.Duration // This is when the wait for a majority began, or last made progress.
	hedgeWait    time.Duration
	dueAtAll     uint64 // Every anchor is to be sent this counter, or a later one.
	hedger       host.Signal
	hedgerIdle   bool // The next record must wake it.
}

// delay estimates how long an anchor takes to store a record. It times one write at a time.
type delay struct {
	usual   time.Duration
	timed   uint64 // This is the counter of the write that is being timed, or 0.
	timedAt time.Duration
}

func (d *delay) sent(counter uint64, now time.Duration) {
	if d.timed == 0 {
		d.timed, d.timedAt = counter, now
	}
}

func (d *delay) answered(counter uint64, now time.Duration) {
	if d.timed == counter {
		took := now - d.timedAt
		d.usual, d.timed = (3*cmp.Or(d.usual, took)+took)/4, 0
	}
}

// expected also counts the write that is under way, so an anchor that hangs loses its place before it answers.
func (d *delay) expected(now time.Duration) time.Duration {
	if d.timed != 0 {
		return max(d.usual, now-d.timedAt)
	}
	return d.usual
}

// chooseMajority runs for each new record, before it is sent.
func (s *Set) chooseMajority() {
	now := s.Runtime.Elapsed()
	cost := func(l *link) time.Duration {
		switch {
		case !l.written || !l.current:
			return math.MaxInt64
		case l.spare: // It must be clearly quicker, since nodes that stay with the same anchors share their fsyncs.
			return l.delay.expected(now) * 3 / 2
		}
		return l.delay.expected(now)
	}
	slices.SortStableFunc(s.ranked, func(a, b *link) int { return cmp.Compare(cost(a), cost(b)) })
	for i, l := range s.ranked {
		l.spare = i >= s.writtenTo() && s.Distance() == 0
	}
	s.hedgeWait = min(max(2*s.ranked[s.majority()-1].delay.usual, minHedgeWait), maxHedgeWait)
	if s.anchored+1 == s.record.Version.Counter {
		s.waitingSince = now
	}
	if s.hedgerIdle {
		s.hedgerIdle = false
		s.hedger.Notify()
	}
}

// writtenTo is how many anchors get every record.
func (s *Set) writtenTo() int {
	if s.Round != nil && s.Round() < host.MaxRound {
		return s.majority() + 1
	}
	return s.majority()
}

// due reports whether an anchor that lacks the newest record should be sent it now.
func (s *Set) due(l *link) bool {
	if l.spare && l.history.InDoubt(s.Runtime.Elapsed()) {
		return true
	}
	return !l.spare || !l.written || l.sent < s.dueAtAll || s.Runtime.Elapsed()-l.sentAt >= spareEvery
}

// writeToAll sends the newest record to the spares too.
func (s *Set) writeToAll() {
	s.dueAtAll = s.record.Version.Counter
	s.writeWhereDue()
}

// hedge sends the spares what falls due between records. On a busy node it wakes once in each hedgeWait, not for each record.
func (s *Set) hedge(ctx context.Context) {
	var seen *pb.Record
	for pause := host.Forever; ctx.Err() == nil; {
		s.hedger.Wait(ctx, pause)
		s.mu.Lock()
		switch {
		case s.anchored == 0: // Until the node has joined, it writes to all.
			pause, s.hedgerIdle = host.Forever, true
		case s.record != seen || s.mayHedge():
			pause, s.hedgerIdle = s.hedgeIfLate(), false
		default:
			pause, s.hedgerIdle = s.refreshSpares(), true
		}
		seen = s.record
		s.mu.Unlock()
	}
}

func (s *Set) mayHedge() bool { return max(s.anchored, s.dueAtAll) < s.record.Version.Counter }

// hedgeIfLate returns the time until it should run again.
func (s *Set) hedgeIfLate() time.Duration {
	if s.mayHedge() {
		if left := s.waitingSince + s.hedgeWait - s.Runtime.Elapsed(); left > 0 {
			return left
		}
		s.writeToAll()
	}
	return s.hedgeWait
}

// refreshSpares gives them the last record of a node that has gone quiet. It returns the time until it should run again.
func (s *Set) refreshSpares() time.Duration {
	s.writeWhereDue()
	if slices.ContainsFunc(s.links, s.lacksRecord) {
		return spareEvery
	}
	return host.Forever
}
