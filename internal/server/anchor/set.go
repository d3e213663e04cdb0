package anchor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// ErrSuperseded means that another copy of this node has started.
var ErrSuperseded = errors.New("another copy of this node has claimed its anchors, so this one stops")

// SetConfig says where a node's anchors are.
type SetConfig struct {
	Runtime host.Runtime
	Network transport.Network
	Anchors []*pb.AnchorInfo
	// Addresses say where anchors have moved with their data, until the map does. To the protocol that is like a change in the DNS.
	Addresses pb.Addresses
	Budget    int           // This many anchors may be restored at once.
	Timeout   time.Duration // This limits a dial, and the wait for an answer.
	// LevelInUse, if it is set, returns the feature level of the node's map.
	LevelInUse func() uint32
	// Round, if it is set, returns the node's current round.
	Round func() time.Duration
	// Anchored is called, with the Set's lock held, when a majority has stored a record's counter.
	Anchored func(counter uint64)
	// Superseded is called if the node must stop.
	Superseded func(error)
	// Found, if it is set, is called with the Set's lock held when an anchor has met a peer at a later address than the node knows.
	Found func(*pb.NewAddress)
}

// Set is a node's side of the anchor protocol.
//
//   - A round of claims fences lower incarnations. It is sufficient when a majority has answered it.
//   - Every request names the anchor's boot, and records go only to boots that answered a sufficient
//     round. So a restored anchor, which has forgotten a claim, never lets a superseded clone back in.
//   - A starting node takes the highest record from boots that have each answered two sufficient rounds,
//     and relies on it only once a majority has stored it under the new incarnation.
//   - An answer counts only if it is from a warm life that no other answer has outranked: see ranks.go.
type Set struct {
	SetConfig
	conns   transport.Conns
	changed host.Signal // This is notified when the node has joined.

	mu                 sync.Mutex
	links              []*link
	moved              []*pb.AnchorInfo // These are the links' anchors that have ever moved.
	incarnation, nonce uint64
	// previous is the incarnation of the record that this one started from.
	previous uint64
	round    uint64        // This is the tag of the current round's claims.
	record   *pb.Record    // This is the newest record. It is nil before the first sufficient round.
	anchored uint64        // This is the highest counter that a majority has stored. It is 0 until the node has joined.
	hurried  bool          // The node has stopped waiting for the last anchors, which may know of a higher claim.
	unknown  bool          // Enough anchors have answered to show that none has a record.
	set      *pb.AnchorSet // This has the addresses that the links dial.
	spares
	confirmations
	trials
	relays
	distances
}

// Claims have tags with this bit. A write's tag is its record's counter.
const claimTag = 1 << 63

// maxUnderWay bounds the records that an anchor may owe an answer to, and the confirmations. Only a stalled one gets that far.
const maxUnderWay = 4 * host.BatchesPerTrip

// NewSet starts to claim an incarnation. Its goroutines run in the group until ctx ends.
func NewSet(ctx context.Context, goroutines *host.Group, c SetConfig) *Set {
	// Any incarnation is safe. Starting from the clock makes it unlikely that a claim left half made by
	// an earlier start is higher, and would stop this node as a clone when that anchor returns.
	s := &Set{
		SetConfig: c, moved: latest(nil, c.Anchors), changed: c.Runtime.NewSignal(), round: claimTag,
		incarnation: uint64(max(c.Runtime.Now().UnixMilli(), 1)), nonce: host.Random(),
	}
	for _, info := range c.Anchors {
		s.links = append(s.links, &link{AnchorInfo: info, problem: "not connected yet"})
	}
	s.listAnchors()
	s.spares = spares{ranked: slices.Clone(s.links), hedger: c.Runtime.NewSignal(), hedgerIdle: true}
	for _, l := range s.links {
		goroutines.Go(func() { s.keepConnected(ctx, l) })
	}
	goroutines.Go(func() { s.watch(ctx) })
	goroutines.Go(func() { s.hedge(ctx) })
	return s
}

// Join waits until the node has its incarnation, and returns its record under that.
func (s *Set) Join(ctx context.Context) (*pb.Record, error) {
	if !s.changed.Wait(ctx, host.Forever) {
		return nil, ctx.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record, nil
}

// Incarnations returns the node's last incarnation before this one, and this one. Both are 0 until it has a record.
func (s *Set) Incarnations() (previous, current uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.record == nil {
		return 0, 0
	}
	return s.previous, s.incarnation
}

// Store sends the node's promises, which must already be on its disk and never change afterwards,
// and returns the counter by which Anchored will know them. Roster is a record of the map that they go with.
// The relays are messages that wait only until this record is anchored.
func (s *Set) Store(roster *pb.Record, promises []*pb.Promise, relays ...*pb.Relay) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	version := &pb.Stamp{Incarnation: s.incarnation, Counter: s.record.Version.Counter + 1}
	s.queueRelays(&s.recordRelays, version.Counter, relays)
	if roster.MapVersion != s.record.MapVersion { // This record may lack the promises behind them.
		s.recordRelays = nil
	}
	s.record = roster.With(version, promises)
	s.chooseMajority()
	s.writeWhereDue()
	return s.record.Version.Counter
}

func (s *Set) majority() int { return quorum.Majority(len(s.links)) }

// connected runs when a link has heard its anchor's boot.
func (s *Set) connected(l *link) {
	if slices.ContainsFunc(s.links, func(l *link) bool { return l.conn != nil && !l.listed() }) {
		s.startRound()
	}
	s.write(l)
}

func (s *Set) startRound() {
	s.round++
	for _, l := range s.links {
		if l.claim = nil; l.conn != nil {
			s.send(l, s.round, nil)
		}
	}
}

func (s *Set) send(l *link, tag uint64, record *pb.Record, relays ...*pb.Relay) {
	now := s.Runtime.Elapsed()
	if l.owed++; l.owed == 1 {
		l.heard = now
	}
	l.trip.sent(l.owed, now)
	request := &pb.AnchorRequest{Tag: tag, Boot: l.boot, Incarnation: s.incarnation, Nonce: s.nonce, Record: record, Relays: relays}
	if request.Confirm = tag&confirmTag == confirmTag; record == nil {
		request.Moved = s.moved
	}
	if record == nil && !request.Confirm {
		if request.Set = s.set; s.LevelInUse != nil {
			request.LevelInUse = s.LevelInUse()
		}
	}
	l.conn.Send(request)
}

func (s *Set) writeWhereDue() {
	for _, l := range s.links {
		s.write(l)
	}
}

// lacksRecord reports whether an anchor may be sent the newest record, and has not been.
func (s *Set) lacksRecord(l *link) bool {
	return l.conn != nil && l.listed() && l.sent < s.record.Version.Counter
}

// write sends the newest record, confirmation and trial, if they are due. A slow anchor skips those that come while it has no room.
func (s *Set) write(l *link) {
	if s.lacksRecord(l) && l.writesOwed() < maxUnderWay && s.due(l) {
		relays := s.recordRelays.after(l.sent)
		l.sent, l.sentAt = s.record.Version.Counter, s.Runtime.Elapsed()
		l.delay.sent(l.sent, l.sentAt)
		s.send(l, l.sent, s.record, relays...)
	}
	s.sendConfirmation(l)
	s.sendTrial(l)
}

func (s *Set) received(l *link, reply *pb.AnchorReply) {
	s.noteAnswer(l, reply)
	if reply.Life != nil {
		s.noteLife(l, reply.Life)
	}
	switch {
	case reply.Status == pb.AnchorReply_OTHER_BOOT:
		l.conn.Close()
	case s.move(reply.Moved):
	case reply.Status == pb.AnchorReply_NOT_WARM || reply.Status == pb.AnchorReply_RETIRED:
		l.refusal = reply.Status
		s.closeRound()
	case reply.Status == pb.AnchorReply_SUPERSEDED && s.anchored > 0:
		s.Superseded(ErrSuperseded)
	case reply.Status == pb.AnchorReply_SUPERSEDED:
		s.raiseIncarnation(reply.Claimed + 1)
	case reply.Tag&confirmTag == confirmTag:
		s.countConfirmation(l, reply)
	case reply.Tag&trialTag == trialTag:
		l.trialPassed = reply.Tag &^ trialTag
		s.wakeTriers()
	case reply.Tag == s.round:
		l.claim = reply
		s.closeRound()
	case reply.Tag&claimTag == 0:
		l.stored, l.written = max(l.stored, reply.Tag), true
		if l.delay.answered(reply.Tag, l.heard); l.delay.usual < s.Timeout/4 {
			l.timeouts = 0
		}
		s.count()
	}
	s.write(l)
}

// noteAnswer times the answer to a link's oldest request.
func (s *Set) noteAnswer(l *link, reply *pb.AnchorReply) {
	l.owed, l.heard = l.owed-1, s.Runtime.Elapsed()
	if l.trip.answered(reply, l.heard) {
		s.measureDistances()
	}
	l.round = time.Duration(reply.RoundUs) * time.Microsecond
	l.noteReply(reply)
}

// raiseIncarnation starts afresh, on new connections, so that no answer to the old incarnation counts.
func (s *Set) raiseIncarnation(above uint64) {
	s.incarnation, s.record = max(s.incarnation+1, above), nil
	s.round++
	for _, l := range s.links {
		l.roster, l.fenced = 0, 0
		l.disconnect("claiming a higher incarnation")
	}
}

// closeRound admits the boots that have answered, if they are enough.
func (s *Set) closeRound() {
	replies, highest := s.tally()
	if s.record == nil && !s.hurried && slices.ContainsFunc(s.links, func(l *link) bool { return l.claim == nil && l.refusal == 0 }) {
		return
	}
	// No record never means a new node.
	sufficient := replies >= s.majority()
	if s.unknown = s.record == nil && highest == nil && sufficient; s.unknown || !sufficient {
		return
	}
	if s.record == nil {
		if !s.heldTogether() {
			return
		}
		s.previous = highest.Version.GetIncarnation()
		s.record = highest.With(&pb.Stamp{Incarnation: s.incarnation, Counter: 1}, highest.Promises)
	}
	for _, l := range s.links {
		if s.answered(l) {
			l.roster = l.boot
		}
	}
	s.writeToAll()
}

// tally counts the current round's replies, and returns the highest record among them.
func (s *Set) tally() (replies int, highest *pb.Record) {
	for _, l := range s.links {
		if !s.answered(l) {
			continue
		}
		replies++
		if l.claim.Record.GetVersion().Compare(highest.GetVersion()) > 0 {
			highest = l.claim.Record
		}
	}
	return replies, highest
}

// answered reports whether a link has an answer to the current round that counts.
func (s *Set) answered(l *link) bool { return l.claim != nil && l.current }

// reached returns the highest number that a majority of the anchors has acknowledged.
func (s *Set) reached(acknowledged func(*link) uint64) uint64 {
	var all [quorum.MaxAnchors]uint64
	numbers := all[:len(s.links)]
	for i, l := range s.links {
		if l.current {
			numbers[i] = acknowledged(l)
		}
	}
	slices.Sort(numbers)
	return numbers[len(numbers)-s.majority()]
}

// count reports the highest counter that a majority has stored.
func (s *Set) count() {
	counter := s.reached(func(l *link) uint64 { return l.stored })
	if counter <= s.anchored {
		return
	}
	if s.anchored == 0 {
		s.changed.Notify()
	}
	s.anchored, s.waitingSince = counter, s.Runtime.Elapsed()
	s.recordRelays.dropUpTo(counter)
	s.Anchored(counter)
}

// heldTogether reports whether enough boots have answered both this round and an earlier sufficient one. A boot forgets nothing,
// so they all held the claim when this round began. If not, it asks again. Each such round adds a boot, so there are only a few.
func (s *Set) heldTogether() bool {
	again, news := 0, false
	for _, l := range s.links {
		if s.answered(l) && l.fenced == l.boot {
			again++
		} else if s.answered(l) {
			news = true
		}
	}
	if !news || again >= s.majority() {
		return true
	}
	for _, l := range s.links {
		if s.answered(l) {
			l.fenced = l.boot
		}
	}
	s.startRound()
	return false
}
