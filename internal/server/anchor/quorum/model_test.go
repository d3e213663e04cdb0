//go:build !race

package quorum

import (
	"cmp"
	"fmt"
	"strings"
)

// The model has one node and its anchors. Its lives and tallies are the product's, and it supplies the network, the disks and the admin.
//
// The node's first process has joined. The others are copies, which start at any time and join after a single round of claims.
// Each may make one promise. A request may arrive at any later time or never, and its answer may be lost. A late answer is
// a receiver that acts late. A reboot finds its own disk or an older one, and picks any rank. A twin is a second life in one place.
//
// It leaves out Raft, confirmations, the copy in memory, retirement, addresses and level 1.

// bounds limit a search.
type bounds struct {
	anchors, processes    int
	reboots, twins, words int
	// replacement makes each twin an empty anchor that replaces its original. That runs on, but its peers allow it no new life.
	replacement bool
	// relays has the anchors tell a leader of each promise that they store. The leader counts for itself.
	relays bool
	flaw   flaw
}

// flaw is a variant of the rules, or of the admin's word, that must lose a promise.
type flaw string

const (
	noRanks        flaw = "anchors simply copy each other"
	ranklessWrites flaw = "answers to writes have no ranks"
	ranklessFills  flaw = "answers to peers have no other ranks"
	nodesRefill    flaw = "a running node refills cold anchors"
	fewerPeers     flaw = "one peer fewer fills a life"
	halfForAll     flaw = "half of an even set fills any life"
	lateSync       flaw = "anchors answer before they sync"
	earlyWord      flaw = "a life is attested before its peers know its rank"
	falseWord      flaw = "the word is false"
	shortWord      flaw = "the word covers only what was put back since the last word"
	freshCopy      flaw = "the word does not count a fresh copy whose original runs"
	ranklessRelays flaw = "relays have no ranks"
	refusedRelays  flaw = "anchors relay for a write that they refuse"
	mixedRelays    flaw = "the leader counts the relays of two processes together"
	fewerRelays    flaw = "one relay fewer convinces the leader"
)

const maxProcesses, maxLives = 3, MaxAnchors

type record struct {
	incarnation, counter uint8 // The first incarnation is 0.
	promises             uint8 // Each process has one bit.
}

func (r record) compare(other record) int {
	return cmp.Or(cmp.Compare(r.incarnation, other.incarnation), cmp.Compare(r.counter, other.counter))
}

func newer(a, b record) record {
	if b.compare(a) > 0 {
		return b
	}
	return a
}

type anchor struct {
	Life
	claimed uint8
	record  record
	// putBack is set from a restore until the anchor is warm. With covered, an earlier word has allowed for that.
	putBack, covered bool
}

// process has the incarnation of its index.
type process struct {
	writing, joined bool   // It has taken a record, and a majority has stored one.
	record          record // This is its newest, or the highest that its claims have found.
	acknowledged    record
	tooLate         bool // It first sent its record after a later process had joined.
	tally           Tally
	// relays is the leader's count for the process's promise, and relayed is set once that has made a majority.
	relays  Tally
	relayed bool
}

type world struct {
	// anchors are by place, and the twin of place i follows at bounds.anchors+i.
	anchors        [maxLives]anchor
	processes      [maxProcesses]process
	reboots, words uint8
	// struck lists the places that have had a fault. The others are alike, so their order does not matter.
	struck    [MaxAnchors]uint8
	strikes   uint8
	usedRanks [MaxAnchors]uint8
}

// step describes a change of the world.
type step struct {
	what    string
	a, b, c int
}

type model struct {
	bounds
	emit func(*world, step)
}

func (m *model) describe(s step) string {
	name := func(i int) string { return string(rune('A'+i%m.anchors)) + strings.Repeat("'", i/m.anchors) }
	return strings.NewReplacer("$process", fmt.Sprint("process ", s.a+1), "$filler", name(s.a), "$anchor", name(s.b), "$rank", fmt.Sprint(s.c)).Replace(s.what)
}

func (m *model) start() *world {
	w := new(world)
	w.processes[0] = process{writing: true, joined: true}
	for place := range m.anchors {
		w.anchors[place].Life = Life{Standing: Standing{State: Warm}, Size: m.anchors, Place: place}
	}
	for place := range m.twins {
		w.strike(place)
	}
	return w
}

func (w *world) isStruck(place int) bool {
	for _, struck := range w.struck[:w.strikes] {
		if int(struck) == place {
			return true
		}
	}
	return false
}

func (w *world) strike(place int) {
	if !w.isStruck(place) {
		w.struck[w.strikes] = uint8(place)
		w.strikes++
	}
}

// twinOf returns the other life in the same place, or -1.
func (m *model) twinOf(w *world, i int) int {
	if i >= m.anchors {
		return i - m.anchors
	} else if i < m.twins && w.anchors[i+m.anchors].State != 0 {
		return i + m.anchors
	}
	return -1
}

// changed notes that the twin of a life has fallen behind it.
func (m *model) changed(w *world, i int) {
	if twin := m.twinOf(w, i); twin >= 0 && m.words > 0 {
		w.anchors[twin].putBack, w.anchors[twin].covered = true, false
	}
}

// next emits every world that one step leads to. It may reuse the memory of one for the next.
func (m *model) next(w *world) {
	to := new(world)
	for p := range m.processes {
		for i := range m.anchors + m.twins {
			m.request(w, to, p, i)
			m.relay(w, to, p, i)
		}
		if me := &w.processes[p]; me.joined && me.record.counter == 0 {
			*to = *w
			to.send(p, record{uint8(p), 1, me.record.promises | 1<<p})
			m.emit(to, step{"$process makes a promise", p, 0, 0})
		}
	}
	for i := range m.anchors + m.twins {
		for peer := range m.anchors + m.twins {
			m.greet(w, to, i, peer)
		}
		m.boot(w, to, i)
	}
	m.giveWord(w, to)
}

func (w *world) send(p int, r record) {
	me := &w.processes[p]
	me.writing, me.record, me.tally = true, r, Tally{}
	for _, later := range w.processes[p+1:] {
		me.tooLate = me.tooLate || later.joined
	}
}

// request delivers a process's claim or write.
func (m *model) request(w, to *world, p, i int) {
	me, a := &w.processes[p], &w.anchors[i]
	refills := m.flaw == nodesRefill && me.joined && a.Filling()
	if a.State != Warm && !refills || uint8(p) < a.claimed {
		return
	}
	deliver := func(r record) {
		*to = *w
		b := &to.anchors[i]
		if b.State, b.claimed = Warm, uint8(p); me.writing {
			b.record = newer(a.record, r)
		}
		if b.claimed != a.claimed || b.record != a.record {
			m.changed(to, i)
		}
	}
	if first := (record{uint8(p), 0, me.record.promises &^ (1 << p)}); me.writing && me.record.counter > 0 && first.compare(a.record) > 0 {
		deliver(first)
		m.emit(to, step{"the first write of $process reaches $anchor late", p, i, 0})
	}
	deliver(me.record)
	m.emit(to, step{"$process asks $anchor, and the answer is lost", p, i, 0})
	if me.joined && me.acknowledged == me.record {
		return
	}
	answer, asker := to.anchors[i].Standing, &to.processes[p]
	if !me.writing {
		asker.record = newer(a.record, me.record)
	} else if m.flaw == ranklessWrites {
		answer.Ranks = Ranks{}
	}
	asker.tally.Add(a.Place, &answer)
	switch {
	case m.counted(&asker.tally) < Majority(m.anchors):
		m.emit(to, step{"$process asks $anchor", p, i, 0})
	case me.writing:
		asker.joined, asker.acknowledged, asker.tally = true, me.record, Tally{}
		m.emit(to, step{"$process writes to $anchor, which makes a majority", p, i, 0})
	default:
		to.send(p, record{uint8(p), 0, asker.record.promises})
		m.emit(to, step{"$process claims $anchor, which makes a majority", p, i, 0})
	}
}

// relay delivers the write of a process's promise, and the anchor's word of that to the leader. The process itself hears nothing.
func (m *model) relay(w, to *world, p, i int) {
	me, a := &w.processes[p], &w.anchors[i]
	refused := uint8(p) < a.claimed
	if !m.relays || me.record.counter == 0 || !me.writing || me.relayed || a.State != Warm || refused && m.flaw != refusedRelays {
		return
	}
	*to = *w
	if b := &to.anchors[i]; !refused {
		if b.claimed, b.record = uint8(p), newer(a.record, me.record); *b != *a {
			m.changed(to, i)
		}
	}
	word, count := a.Standing, &to.processes[p].relays
	if m.flaw == ranklessRelays {
		word.Ranks = Ranks{}
	}
	if m.flaw == mixedRelays {
		count = &to.processes[0].relays
	}
	needed := Majority(m.anchors)
	if m.flaw == fewerRelays {
		needed--
	}
	if count.Add(a.Place, &word); m.counted(count) < needed {
		m.emit(to, step{"$anchor relays for $process", p, i, 0})
		return
	}
	to.processes[p].relayed, *count = true, Tally{}
	m.emit(to, step{"$anchor relays for $process, which convinces the leader", p, i, 0})
}

func (m *model) counted(t *Tally) (n int) {
	for place := range m.anchors {
		if t.Counts(place) {
			n++
		}
	}
	return n
}

// greet has a life that is filling tell a peer its ranks, and copy it. Any other greeting could only end lives and drop answers.
func (m *model) greet(w, to *world, i, peer int) {
	if a, b := &w.anchors[i], &w.anchors[peer]; !a.Filling() || !b.Vouches() && (b.State != Cold || !m.announces(w)) || a.Place == b.Place {
		return
	}
	*to = *w
	a, b := &to.anchors[i], &to.anchors[peer]
	if b.Hear(&a.Ranks); b.Ranks != w.anchors[peer].Ranks {
		m.changed(to, peer)
		m.emit(to, step{"$filler greets $anchor, and the answer is lost", i, peer, 0})
	}
	if b.Vouches() {
		a.claimed, a.record = max(a.claimed, b.claimed), newer(a.record, b.record)
	}
	answer := b.Standing
	if m.flaw == ranklessFills {
		answer.Ranks = Ranks{}
		answer.Ranks[a.Place] = b.Ranks[a.Place]
	}
	if a.Copied(b.Place, &answer); a.State != Warm {
		m.emit(to, step{"$filler copies $anchor", i, peer, 0})
		return
	}
	a.putBack, a.covered = false, false
	m.changed(to, i)
	m.emit(to, step{"$filler copies $anchor, and is warm", i, peer, 0})
}

// announces reports whether a cold peer's answer may still matter.
func (m *model) announces(w *world) bool { return int(w.words) < m.words && m.flaw != earlyWord }

// disk is what a new life finds.
type disk struct {
	name    string
	putBack bool
	change  func(*anchor)
}

var (
	ownDisk      = disk{"its own disk", false, func(*anchor) {}}
	oldestDisk   = disk{"the oldest disk", true, func(a *anchor) { a.claimed, a.record, a.Ranks = 0, record{}, Ranks{} }}
	oldestRecord = disk{"the oldest record, beside its own claim and ranks", true, func(a *anchor) { a.record = record{} }}
	unsyncedDisk = disk{"its own disk, which lacks the last record", false, func(a *anchor) { a.record = record{} }}
)

// boot begins a life: after a reboot, or as a twin.
func (m *model) boot(w, to *world, i int) {
	place, from, isTwin := i%m.anchors, &w.anchors[i], w.anchors[i].State == 0
	if isTwin {
		from = &w.anchors[place]
	} else if int(w.reboots) == m.reboots || m.replacement && i < m.anchors && m.twinOf(w, i) >= 0 {
		return
	}
	replaces := isTwin && m.replacement
	disks := []disk{oldestDisk} // Unless a life can be attested, a better disk only makes it refuse more.
	if m.flaw == lateSync {
		disks = []disk{unsyncedDisk}
	} else if m.words > 0 && !replaces {
		disks = []disk{ownDisk, oldestDisk, oldestRecord}
	}
	for _, d := range disks {
		for rank := Rank(1); int(rank) <= m.reboots+min(m.twins, 1); rank++ {
			found := *from
			if d.change(&found); w.usedRanks[place]>>rank&1 != 0 || found.Ranks[place] > rank {
				continue
			}
			*to = *w
			a := &to.anchors[i]
			*a = found
			if a.Life = Begin(m.anchors, place, rank, found.Ranks); m.flaw == noRanks {
				a.Life = Begin(m.anchors, place, 0, Ranks{})
			} else if m.flaw == fewerPeers {
				a.Size -= 2
			} else if m.flaw == halfForAll {
				a.Size--
			}
			if d.putBack && m.words > 0 {
				a.putBack, a.covered = true, false
			}
			to.usedRanks[place] |= 1 << rank
			if to.strike(place); isTwin {
				m.emit(to, step{"$anchor starts beside its original on " + d.name + ", with rank $rank", 0, i, int(rank)})
			} else {
				to.reboots++
				m.emit(to, step{"$anchor reboots on " + d.name + ", with rank $rank", 0, i, int(rank)})
			}
		}
	}
}

// giveWord attests every life that takes the word, with a budget of 1, if the admin can truthfully say:
// since they were last warm, at most one anchor was put back, or copied from one that may still run.
func (m *model) giveWord(w, to *world) {
	if int(w.words) == m.words {
		return
	}
	*to = *w
	var doubtful [MaxAnchors]bool
	news, count := false, 0
	for i := range m.anchors + m.twins {
		a := &to.anchors[i]
		if a.State == 0 || a.State == Warm {
			continue
		}
		if copied := a.Filling() && m.twinOf(w, i) >= 0 && m.flaw != freshCopy; (copied || a.putBack && !a.covered) && !doubtful[a.Place] {
			doubtful[a.Place] = true
			count++
		}
		a.covered = a.putBack && m.flaw == shortWord
		if m.flaw == earlyWord || a.Announced(1) {
			news = news || a.State == Cold
			a.Attest(1)
		}
		for place, v := range a.copied.votes {
			if v.state == Cold && int(w.words)+1 == m.words { // Nothing reads it after the last word.
				a.copied.votes[place] = vote{}
			}
		}
		if a.State == Warm {
			a.putBack, a.covered = false, false
			m.changed(to, i)
		}
	}
	if to.words++; news && (count <= 1 || m.flaw == falseWord) {
		m.emit(to, step{"the admin gives the word", 0, 0, 0})
	}
}

// check returns what is wrong with a world, if anything.
func (m *model) check(w *world) string {
	var promised uint8
	for _, p := range w.processes {
		switch {
		case !p.joined:
		case promised&^p.acknowledged.promises != 0:
			return "a process has joined without an acknowledged promise"
		case p.tooLate && (p.acknowledged == p.record || p.relayed):
			return "a superseded process has had a record acknowledged"
		case p.relayed:
			promised |= p.record.promises
		default:
			promised |= p.acknowledged.promises
		}
	}
	for i := range m.anchors + m.twins {
		if a := &w.anchors[i]; a.State == Warm && promised&^a.record.promises != 0 && m.majorityUpTo(w, a.record, 0, Tally{}, i) {
			return "a new process could join without an acknowledged promise"
		}
	}
	return ""
}

// majorityUpTo reports whether the answers in a tally, that of one life, and those of lives from an index on, can make a majority with no newer record.
func (m *model) majorityUpTo(w *world, limit record, from int, t Tally, life int) bool {
	before := m.counted(&t)
	if t.Add(w.anchors[life].Place, &w.anchors[life].Standing); m.counted(&t) <= before {
		return false
	} else if before+1 >= Majority(m.anchors) {
		return true
	}
	for i := from; i < m.anchors+m.twins; i++ {
		if a := &w.anchors[i]; a.State == Warm && a.record.compare(limit) <= 0 && m.majorityUpTo(w, limit, i+1, t, i) {
			return true
		}
	}
	return false
}
