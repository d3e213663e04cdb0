package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A writer works in rounds, each of which makes at most one segment:
//
//  1. It asks its node for changes of the map and the access log, which involves no group.
//  2. It reads the ranges that have news, side by side, until each has a cut or the segment is full.
//     A call that is slow holds up no other: its page goes into a later segment. A range that is behind is read ahead (ahead.go).
//     Whenever a range has enough pages, they are uploaded as an annex (piles.go, annex.go).
//  3. If there is anything to write, it has the control group confirm its map, and a node seal the header.
//
// A range that has a cut then waits for news at its leader. That is only a hint, so the lag goes by the checks in quiet.go.
// A restore goes by the times in the archive's pages. So each segment also takes one from the few that have been quiet the longest, and all give one each minute.

const (
	// interval is the least time from one round to the next, unless the segment was full. A bucket charges for each object.
	interval = time.Second
	// A round has up to readsAtOnce calls under way. With the slow ones of earlier rounds there are at most maxReads, of up to 3 MiB each.
	readsAtOnce, maxReads = 16, 48
	refreshEvery          = time.Minute
)

// stint is a writer's work from one tip on, until it fails or another follower gets in first. One goroutine owns it.
type stint struct {
	*writer
	ctx context.Context
	// state follows the piles' pages, which are yet to be written.
	state *state
	piles piles
	uploads
	// worthWriting is false while the pages only say again that nothing has happened.
	worthWriting bool
	// closingSince is when the first round began after the writer was told to close the base, or 0.
	closingSince time.Duration

	// writes has at most one goroutine, which writes the segment before this one, and sets writeErr.
	writes   *host.Group
	writeErr error

	tracks map[uint64]*track // These are keyed by their first hash.
	due    []*track
	// reads says since when each range has awaited a page, until the result is taken.
	reads map[*track]time.Duration
	// checks says the same of the checks of quiet ranges.
	checks map[*track]time.Duration
	// slowness is four times as long as the last page took.
	slowness time.Duration
	calls    *host.Group
	results  *host.Mailbox[result]
	unread   []result // These have left the mailbox.
}

// track is the work on one range.
type track struct {
	first uint64
	// reading is set while it is due, or a page of it is on its way.
	reading bool
	// current is when the state last had all of the range, by the monotonic clock.
	// It is when the call for a cut or a check was sent, which the shard's quorum has since confirmed.
	current time.Duration
	// cutAt is when the call for its last cut was sent.
	cutAt time.Duration
	// waiting is set while a call waits for news.
	waiting bool
	// failed is set from a call that has failed until one succeeds. FailedReads counts the calls for pages since the last that came.
	failed      bool
	failedReads int
	readAhead
}

// result ends a call: for a page, for a check, or else for news.
type result struct {
	track *track
	sent  time.Duration // This is when the stint began to wait for it.
	call  *pageCall     // This is nil unless the call was for a page.
	check bool
	end   *pb.RecordsPosition // A check has found the shard's records to end here.
	news  bool
	err   error
}

func (s *stint) rangeOf(t *track) *pb.ArchiveState_Range {
	return s.state.Ranges[rangeAt(s.state.ArchiveState, t.first)]
}

// trackRanges makes the tracks that some ranges lack, and has them read.
func (s *stint) trackRanges(ranges []*pb.ArchiveState_Range, current time.Duration) {
	for _, r := range ranges {
		if first := r.Position.First; s.tracks[first] == nil {
			s.tracks[first] = &track{first: first, current: current}
			s.makeDue(s.tracks[first])
		}
	}
}

func (s *stint) makeDue(t *track) {
	if !t.reading {
		t.reading, s.due = true, append(s.due, t)
	}
}

func (s *stint) full() bool { return len(s.annexes) >= maxAnnexes }

// round reports whether the next should follow at once.
func (s *stint) round(hurried bool) (hurry bool, _ error) {
	began := s.Runtime.Elapsed()
	if s.closing() && s.closingSince == 0 {
		s.closingSince = began
	}
	if !hurried || s.state.Confirmation == nil { // Otherwise the last round has only just asked.
		if err := s.readControl(s.state.Confirmation == nil); err != nil {
			return false, err
		}
	}
	// A base's first confirmation names the root key that it is under, so it must come before any wrapped key.
	if s.state.Confirmation != nil {
		if err := s.readRanges(began, hurried); err != nil {
			return false, err
		}
	}
	s.uploadDownTo(1)
	if s.writes.Wait(); s.writeErr != nil {
		return false, s.writeErr
	}
	hurry = len(s.annexes) > 0 && len(s.due)+len(s.reads) > 0 || s.full()
	return hurry, s.endRound(s.nextStage(), s.current(began), hurry)
}

// endRound writes the segment, if there is need of one. In a hurry it is written while the next round reads.
func (s *stint) endRound(stage pb.SegmentHeader_Stage, current time.Duration, hurry bool) error {
	sameStage := stage == s.tip.Load().Stage
	if sameStage && !s.worthWriting && len(s.annexes) == 0 {
		s.report(s.tip.Load(), current)
		return nil
	}
	if err := s.confirm(); err != nil {
		return err
	}
	s.uploadDownTo(1)
	body, _ := s.piles.take(nil, math.MaxInt)
	d := draft{after: s.state, body: body, annexes: s.annexes, writerID: s.writerID, stage: stage, current: current}
	s.state, s.annexes, s.worthWriting = d.after.next(), nil, false
	s.writes.Go(func() { s.writeErr = s.write(s.ctx, d) })
	if sameStage && hurry {
		return nil
	}
	s.writes.Wait()
	return s.writeErr
}

// current returns when the state last had all that the cluster had decided.
func (s *stint) current(began time.Duration) time.Duration {
	current := began
	for _, t := range s.tracks {
		current = min(current, t.current)
	}
	return current
}

func (s *stint) add(p page) error {
	if err := s.state.add(p); err != nil {
		return err
	}
	if grown := s.piles.add(p); grown.size >= s.annexSize() {
		s.upload(grown)
	}
	s.uploadDownTo(heldAnnexes)
	return nil
}

// readControl takes pages until the state has the node's map, or the segment is full and may end.
func (s *stint) readControl(confirm bool) error {
	for {
		p, err := s.askControl(s.ctx, s.state.controlCall(confirm))
		if err != nil {
			return err
		}
		news := len(p.control.AccessChanges) > 0 || p.control.Map != nil
		if err = s.state.checkEpoch(p.control.Epoch); err == nil && (news || p.control.Confirmation != nil) {
			err = s.add(p)
		}
		if s.worthWriting = s.worthWriting || news; err != nil || !news || p.control.Map != nil || s.full() && s.state.mayEnd() {
			return err
		}
	}
}

// confirm gives the state the map that its records go with.
func (s *stint) confirm() error {
	for end := s.Runtime.Elapsed() + callLimit; s.Runtime.Elapsed() < end; host.Sleep(s.ctx, s.Runtime, interval/20) {
		if err := s.readControl(true); err != nil || s.state.mayEnd() {
			return err
		}
	}
	return errors.New("the node in use lacks the newest map")
}

// readRanges is a round's second step.
func (s *stint) readRanges(began time.Duration, hurried bool) error {
	if _, err := s.takeResults(began); err != nil {
		return err
	}
	s.chooseRanges(began)
	unchecked := slices.DeleteFunc(s.stalestFirst(), func(t *track) bool { return t.reading })
	end, since := s.Runtime.Elapsed()+interval, began
	if hurried { // The last round has run out of time, so its last calls are not slow ones.
		since -= interval
	}
	for own := s.readsSince(since); !s.full(); {
		for ; len(s.due) > 0 && own < readsAtOnce && len(s.reads) < maxReads; own++ {
			s.read(s.due[0])
			s.due = s.due[1:]
		}
		unchecked = s.checkQuiet(unchecked)
		left := end - s.Runtime.Elapsed()
		if own == 0 && !s.checksSince(began) || left <= 0 || !s.results.Wait(s.ctx, left) {
			break
		}
		taken, err := s.takeResults(since)
		if own -= taken; err != nil {
			return err
		}
	}
	return context.Cause(s.ctx)
}

// readsSince counts those under way that began at a time or later.
func (s *stint) readsSince(since time.Duration) (count int) {
	for _, began := range s.reads {
		if began >= since {
			count++
		}
	}
	return count
}

// chooseRanges makes due those that wait for no news, and those of the others that should sign a later time.
func (s *stint) chooseRanges(began time.Duration) {
	var quiet []*pb.ArchiveState_Range
	for _, r := range s.state.Ranges {
		switch t := s.tracks[r.Position.First]; {
		case t.reading:
		case t.failed:
			s.hold(t)
		case !t.waiting || s.handover.lacks(r) || t.cutAt < s.closingSince:
			s.makeDue(t)
		default:
			quiet = append(quiet, r)
		}
	}
	slices.SortStableFunc(quiet, func(a, b *pb.ArchiveState_Range) int { return cmp.Compare(a.Cut.GetAskedMs(), b.Cut.GetAskedMs()) })
	switch {
	case began >= s.refreshed+refreshEvery:
		s.refreshed = began
	case len(s.due) > 0 || s.worthWriting:
		quiet = quiet[:min(len(quiet), readsAtOnce)]
	default:
		return
	}
	for _, r := range quiet {
		s.makeDue(s.tracks[r.Position.First])
	}
}

func (s *stint) limitFor(t *track) time.Duration {
	return max(leastLimit<<min(t.failedReads, 5), s.slowness)
}

func (s *stint) read(t *track) {
	r := result{track: t, sent: s.Runtime.Elapsed(), call: s.nextCall(t)}
	s.reads[t] = r.sent
	s.calls.Go(func() {
		r.call.done.Wait(context.Background(), host.Forever) // The call ends with the stint.
		s.results.Put(r)
	})
}

// hold has a range wait for news, unless it does already. A call that waits at an earlier position only returns sooner.
func (s *stint) hold(t *track) {
	if t.waiting {
		return
	}
	r, from := result{track: t, sent: s.Runtime.Elapsed()}, s.rangeOf(t).Position
	await, limit := s.awaitRecords, s.limitFor(t)
	if t.waiting = true; t.failed {
		await = s.awaitShard
	}
	s.calls.Go(func() {
		r.news, r.err = await(s.ctx, from, limit)
		s.results.Put(r)
	})
}

// takeResults takes those that have come, as far as the segment has room. It counts the reads among them that were sent since a time.
func (s *stint) takeResults(since time.Duration) (count int, _ error) {
	for s.unread = append(s.unread, s.results.Take()...); len(s.unread) > 0 && !s.full(); s.unread = slices.Delete(s.unread, 0, 1) {
		r, t := s.unread[0], s.unread[0].track
		if r.check {
			s.takeCheck(r)
		} else if r.call == nil {
			s.takeNews(r)
		} else if r.err = s.takePage(t, r.call); r.sent >= since {
			count++
		}
		if errors.Is(r.err, errLaterEpoch) || isFatal(r.err) {
			return count, r.err
		} else if r.err != nil {
			t.failed = true
			s.complain(s.ctx, fmt.Errorf("%s: %w", describeRange(s.rangeOf(t).Position), r.err))
		}
	}
	return count, nil
}

func describeRange(p *pb.RecordsPosition) string {
	if p.Shard == 0 {
		return fmt.Sprintf("the shard with the hash %016x", p.First)
	}
	return fmt.Sprintf("shard %d, from the hash %016x on", p.Shard, p.First)
}

// takeNews leaves a range that has any to the next round, and otherwise has it wait again.
func (s *stint) takeNews(r result) {
	t, now := r.track, s.rangeOf(r.track)
	if t.waiting, t.failed = false, false; r.err == nil && !r.news && !t.reading && t.failedReads == 0 && now.Position.Next == cutEnd(now) {
		s.hold(t)
	}
}

func (s *stint) takePage(t *track, c *pageCall) error {
	old, p, err := s.rangeOf(t), c.page.records, c.err
	delete(s.reads, t)
	if t.reading = false; c.ahead && (err != nil || !follows(old, p)) {
		t.missed(err)
		s.makeDue(t)
		return nil
	}
	if err == nil {
		err = s.add(c.page)
	}
	if err != nil {
		t.missed(err)
		t.failedReads++
		return err
	}
	t.took(p, c.page.size, s.PageBytes)
	s.slowness, t.failed, t.failedReads = 4*c.took, false, 0
	s.countMissed(p, old.Cut != nil)
	s.trackRanges(rangesIn(s.state.ArchiveState, old.Position), t.current)
	news := len(p.Records)+len(p.Gaps)+len(p.Archive.Values) > 0 || !p.CaughtUp
	switch {
	case p.Archive.Cut:
		news = news || old.Position.Next != cutEnd(old) || p.Archive.AskedMs-old.Cut.GetAskedMs() >= refreshEvery.Milliseconds()/2
		t.current, t.cutAt = c.sent, c.sent
		s.hold(t)
	case news:
		s.makeDue(t)
	}
	s.worthWriting = s.worthWriting || news
	return nil
}
