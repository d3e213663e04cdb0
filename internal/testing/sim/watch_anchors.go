package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// anchorWatcher works out which records are anchored, and checks that:
//   - a node uses only its own set;
//   - a promise leaves for an anchor only after the node's own fsync;
//   - an anchor acknowledges a record only once that is durable on its disk, and never goes back on it;
//   - only a warm life answers, and a record is anchored only by answers of which none outranks another;
//   - a node writes to an anchor only after a sufficient round of claims that began after that anchor did;
//   - a node's incarnations form one history: each starts from all that the earlier ones ever anchor.
type anchorWatcher struct {
	incarnations [][]*incarnation // of each node
}

// incarnation is one node's, from the time that it sends its first record.
type incarnation struct {
	number uint64
	data   *data
	first  *pb.Record
	stored []acknowledgement // of records that are not anchored yet
	// anchored is the newest that a majority has acknowledged, or nil.
	anchored *pb.Record
}

type nodeSeen struct {
	incarnation *incarnation
	sent        *pb.Record            // the newest
	onDisk      uint64                // the highest counter of this incarnation that was found durable
	claims      []claim               // that anchors have granted
	admitted    []*machine.Process    // the anchors that it has written to
	confirmed   map[int]time.Duration // for each anchor, when the latest confirmation that it accepted was sent
}

type claim struct {
	sentAt  time.Duration
	anchor  int
	confirm bool      // it is only a confirmation
	atLeast *pb.Stamp // of the record in the answer
}

type recordWrite struct {
	*incarnation
	record *pb.Record
}

func (s *sim) startAnchorWatcher() {
	s.incarnations, s.relays = make([][]*incarnation, s.nodeCount), map[relayName]sentRelay{}
}

// checkAdmitted checks a record or a confirmation on its way to an anchor.
func (s *sim) checkAdmitted(at scene) {
	node := at.actor
	if anchor := at.pipe.To; anchor.Alive() && !slices.Contains(node.admitted, anchor) {
		if node.admitted = append(node.admitted, anchor); !s.sufficient(node, at.other.since) {
			s.failf("%s wrote to %s with no sufficient round of claims since that started", node, at.other)
		}
	}
}

func (s *sim) anchorRequest(at scene, l *link, request *pb.AnchorRequest) {
	if l.listens = request.Listen; l.listens {
		return
	}
	node, record := at.actor, request.Record
	if node.set != at.other.set {
		s.failf("%s speaks to %s, which is of another set", node, at.other)
		return
	}
	if request.Confirm {
		s.checkAdmitted(at)
		s.sawRelays(at, request)
		l.claims = append(l.claims, claim{sentAt: s.Now(), confirm: true})
		return
	}
	if record == nil {
		l.claims = append(l.claims, claim{sentAt: s.Now(), anchor: at.other.index, atLeast: at.other.data.acknowledged[node.member]})
		if node.incarnation == nil || node.incarnation.anchored == nil || s.Chance(0.2) {
			s.reach(claimSent, at)
		}
		return
	}
	if node.incarnation == nil || node.incarnation.number != request.Incarnation {
		node.incarnation = &incarnation{request.Incarnation, node.data, record, nil, nil}
		s.incarnations[node.index] = append(s.incarnations[node.index], node.incarnation)
	}
	s.checkAdmitted(at)
	s.sawRelays(at, request)
	w := recordWrite{incarnation: node.incarnation, record: record}
	if !at.other.replaced() {
		at.other.unfilled = slices.DeleteFunc(at.other.unfilled, func(m *member) bool { return m == node.member })
	}
	if l.writes == nil {
		l.writes = map[uint64]recordWrite{}
	}
	l.writes[request.Tag] = w
	if record.Version.Compare(node.sent.GetVersion()) <= 0 {
		return
	}
	moment := recordSent
	if len(record.Promises) != len(node.sent.GetPromises()) && node.sent != nil {
		moment = rosterSent
	}
	for _, p := range record.Promises {
		if s.logOf(p); p.Stamp.GetIncarnation() != request.Incarnation {
			continue
		}
		if !node.damagedLive && !node.hasOnDisk(p.Stamp) {
			s.failf("%s sent an anchor the promise {%v}, which is not durable on its own disk", node, p)
		}
		s.sawCommit(s.logs[p.Shard], lastOf(p), p.Commit)
		if node.sent.GetPromises() != nil && promiseLike(node.sent, p).GetStamp().GetIncarnation() != request.Incarnation {
			moment = restamped
		}
	}
	node.sent = record
	s.reach(moment, at)
}

// sufficient reports whether a majority has granted claims that were sent since some time.
func (s *sim) sufficient(node *program, since time.Duration) bool {
	granted := map[int]bool{}
	for _, c := range node.claims {
		if c.sentAt >= since {
			granted[c.anchor] = true
		}
	}
	return len(granted) > len(node.set.anchors)/2
}

// hasOnDisk looks in the durable bytes of a node's log for a stamp, or a later one of its incarnation.
func (p *program) hasOnDisk(stamp *pb.Stamp) bool {
	if stamp.Counter <= p.onDisk {
		return true
	}
	prefix, _ := (&pb.Stamp{Incarnation: stamp.Incarnation, Counter: 1}).MarshalVT()
	prefix = prefix[:len(prefix)-1]
	for _, name := range slices.Backward(p.data.disk.Names()) {
		for rest, found := p.data.disk.Durable(name), true; found; {
			if _, rest, found = bytes.Cut(rest, prefix); found {
				counter, _ := binary.Uvarint(rest)
				p.onDisk = max(p.onDisk, counter)
			}
		}
		if stamp.Counter <= p.onDisk {
			return true
		}
	}
	return false
}

// holdsDurably looks in the durable bytes of an anchor's files for a node's record, or a later one.
func (p *program) holdsDurably(node string, version *pb.Stamp) bool {
	return slices.ContainsFunc(newestState(p.data).Nodes, func(n *pb.AnchorState_Node) bool {
		return n.Name == node && n.Record.GetVersion().Compare(version) >= 0
	})
}

func (s *sim) anchorReply(at scene, l *link, reply *pb.AnchorReply) {
	if l.life = cmp.Or(reply.Life, l.life); l.listens {
		s.relaysPassed(at, l.life, reply.Relayed)
		return
	}
	anchor, node := at.actor, at.other
	w, isWrite := l.writes[reply.Tag]
	delete(l.writes, reply.Tag)
	var c claim
	if !isWrite {
		c, l.claims = l.claims[0], l.claims[1:]
	}
	if reply.Status != pb.AnchorReply_OK {
		s.counts["anchor answers "+reply.Status.String()]++
		return
	}
	if l.life.GetState() != pb.AnchorLifeState_LIFE_WARM {
		s.failf("%s answered %s in the life {%v}", anchor, node, l.life)
	}
	if c.confirm {
		if at.pipe.To == node.process {
			node.noteConfirmed(anchor, c.sentAt)
		}
		return
	}
	if !isWrite {
		if reply.Record.GetVersion().Compare(c.atLeast) < 0 {
			s.failf("%s acknowledged record {%v} of %s, and now has {%v}", anchor, c.atLeast, node, reply.Record.GetVersion())
		}
		if at.pipe.To == node.process {
			node.claims = append(node.claims, c)
		}
		if node.incarnation == nil {
			s.reach(claimAnswered, at)
		}
		return
	}
	s.sawStored(at, l.life, w)
}

func (p *program) noteConfirmed(by *program, sentAt time.Duration) {
	if p.confirmed == nil {
		p.confirmed = map[int]time.Duration{}
	}
	p.confirmed[by.index] = max(p.confirmed[by.index], sentAt)
}

// sawStored follows an anchor's word, in a life, that it has stored a record of the scene's other program.
func (s *sim) sawStored(at scene, life *pb.AnchorLife, w recordWrite) {
	anchor, node := at.actor, at.other
	if !anchor.holdsDurably(node.Name, w.record.Version) {
		s.failf("%s acknowledged record {%v} of %s without an fsync", anchor, w.record.Version, node)
	}
	if anchor.data.acknowledged == nil {
		anchor.data.acknowledged = map[*member]*pb.Stamp{}
	}
	if w.record.Version.Compare(anchor.data.acknowledged[node.member]) > 0 {
		anchor.data.acknowledged[node.member] = w.record.Version
	}
	w.stored = append(w.stored, acknowledgement{node.set.place(anchor.member), w.record, life})
	w.stored = slices.DeleteFunc(w.stored, func(a acknowledgement) bool { return a.record.Version.Compare(w.anchored.GetVersion()) <= 0 })
	majority := newestAnchored(w.stored, len(node.set.anchors))
	if majority == nil {
		s.reach(recordStored, at)
		return
	}
	before := w.anchored
	w.anchored = majority
	s.checkHistory(node.member, w.incarnation)
	node.newestIncarnation = max(node.newestIncarnation, w.number)
	s.checkRoster(node.member, cmp.Or(before, w.first), majority)
	for _, p := range majority.Promises {
		if old := promiseLike(before, p); old == nil || p.Stamp.Compare(old.Stamp) != 0 {
			s.promised(old, p)
		}
	}
	if before == nil {
		s.reach(joined, at)
	}
	s.reach(recordStored, at)
}

// checkHistory compares an incarnation that has just anchored a record with the node's others.
func (s *sim) checkHistory(node *member, this *incarnation) {
	for _, other := range s.incarnations[node.index] {
		if other == this || other.anchored == nil {
			continue
		}
		older, newer := this, other
		if older.number > newer.number {
			older, newer = newer, older
		}
		if older.number == newer.number || older.anchored.MapVersion > newer.first.MapVersion {
			s.failf("%s has anchored both {%v} and {%v}", node.Name, older.anchored, newer.first)
			return
		}
		for _, p := range older.anchored.Promises {
			start := promiseLike(newer.first, p)
			if start == nil && older.anchored.MapVersion == newer.first.MapVersion || start != nil && start.Stamp.Compare(p.Stamp) < 0 {
				s.failf("%s anchored the promise {%v}, and its incarnation %d starts from {%v}", node.Name, p, newer.number, start)
			}
		}
	}
}

// anchoredPromise is what the program's running process has anchored for a shard, or nil.
func (p *program) anchoredPromise(shard uint32) *pb.Promise {
	if p.incarnation == nil {
		return nil
	}
	for _, promise := range p.incarnation.anchored.GetPromises() {
		if promise.Shard == shard {
			return promise
		}
	}
	return nil
}

// goodDisk returns the data directory on which a node made a promise.
func (s *sim) goodDisk(node *member, promise *pb.Promise) *data {
	for _, i := range s.incarnations[node.index] {
		if i.number == promise.Stamp.GetIncarnation() && i.anchored != nil {
			return i.data
		}
	}
	return nil
}
