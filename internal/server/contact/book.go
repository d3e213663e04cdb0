// Package contact knows when the cluster last heard from each agent.
//
// An agent names the marker of its report in each watch, so its node records which connection is whose (book.go). The time of a
// connection's last request is one that package session keeps anyway, so neither a commit nor a heartbeat does any work here.
// An agent that waits for its turn to connect has a lease, and names its marker in each datagram for that, which is called a poll here.
// Only a clean stop writes the record to a disk (handover.go). A node that is asked puts the question to every node (inquiry.go), and says that an
// agent is off only if all of them answer, and none can have forgotten it (judge.go).
//
// A node has one Book and one Service, which any goroutine may use.
package contact

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	// maxAgentsOfConn bounds what one connection can make a node record. An agent needs one.
	maxAgentsOfConn = 64
	// A node remembers the departures of at least maxDepartures agents, and at most twice as many.
	maxDepartures = 1 << 19
	// maxSightings is how many connections a node describes for one agent or name, and for how many further names it describes one.
	maxSightings = 3
	// maxOverlaps is how many of its clones are remembered for one connection. The oldest go first.
	maxOverlaps = 8
	// longestSilence is the time within which every release of the library pings, whatever its heartbeat is.
	longestSilence = 10 * time.Minute
	// moveTime is how long an agent whose connection has ended may take to show up at another node.
	moveTime = 3 * time.Second
)

// agentKey stands for the name of an agent's marker.
type agentKey [16]byte

func keyOf(marker string) agentKey {
	sum := sha256.Sum256([]byte(marker))
	return agentKey(sum[:len(agentKey{})])
}

// Book is one node's record of its agents.
type Book struct {
	*nodeenv.Env
	named         func(name string) []*session.Session
	maxDepartures int
	life          uint64 // This tells the record from those of the node's other processes.
	startedAt     time.Duration

	mu     sync.Mutex
	conns  map[*session.Session]agentConn
	agents map[agentKey][]*session.Session // Invariant: this is the inverse of conns, and has no empty list.
	// An agent's last poll, or connection to have ended, is in departed, or else in departedEarlier, which is dropped when departed is full.
	departed, departedEarlier map[agentKey]*visit
	departedSince             time.Duration // Departed was empty at this time.
	completeSince             time.Duration // No agent that was here after this time has been forgotten.
	stamp                     uint32        // This changes whenever an agent may have been forgotten, and is never 0.
}

// agentConn is what an open connection's watches have said.
type agentConn struct {
	agents        []agentKey
	heartbeat     time.Duration // This is 0 if the client has not said, as earlier releases don't.
	watchedReport uint64        // This is as in a pb.Sighting.
	owesReport    bool          // So is this.
}

// visit is one connection, which may have ended.
type visit struct {
	session.Arrival
	name           string
	heard, noticed time.Duration
	stamp          uint32 // This is set only for a visit that an earlier process has handed over.
	heartbeat      time.Duration
	ended          time.Duration // This is 0 while it is open.
	dismissed      bool          // The node has ended it, which says nothing about the agent. So it is judged as if it were open.
	lease          uint64        // This is 0 unless it stands for the polls of that lease.
	rivals         []visit       // These are the last polls of the agent's other leases, which may be its clones'.
	overlaps       []uint64
	watchedReport  uint64
	owesReport     bool
}

// NewBook returns an empty record. Named is session.Set.Named.
func NewBook(env *nodeenv.Env, named func(name string) []*session.Session) *Book {
	return &Book{
		Env: env, named: named, maxDepartures: maxDepartures, startedAt: env.Runtime.Elapsed(), life: host.Random(), stamp: 1,
		conns: map[*session.Session]agentConn{}, agents: map[agentKey][]*session.Session{}, departed: map[agentKey]*visit{},
	}
}

// Begin says that the record is complete only from now on. The node calls it when it starts to accept connections.
func (b *Book) Begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgetUntil(b.Runtime.Elapsed())
}

func (b *Book) forgetUntil(when time.Duration) {
	if when >= b.completeSince {
		b.completeSince, b.stamp = when, stampOf(b.life+uint64(when))
	}
}

func stampOf(n uint64) uint32 { return uint32(n%math.MaxUint32) + 1 }

// FollowMap begins again when the cluster's nodes change. One that leaves takes its record with it,
// and one that is new may have agents before every other node knows to ask it.
func (b *Book) FollowMap(old, latest *pb.ClusterMap) {
	if !slices.Equal(nodeIDs(old), nodeIDs(latest)) {
		b.Begin()
	}
}

// NoteWatch records that a connection is an agent's, if it names or watches a marker that it may write. The call has been admitted.
// The agents of earlier releases only watch theirs, and may get a version before they do.
func (b *Book) NoteWatch(c *session.Session, request *pb.Request) {
	marker := cmp.Or(request.GetWatch().GetAgent(), request.Object)
	if !proof.IsReportMarker(marker) || !c.Who.CanWrite(marker) {
		return
	}
	key := keyOf(marker)
	b.mu.Lock()
	defer b.mu.Unlock()
	if agents := b.conns[c].agents; len(agents) < maxAgentsOfConn && !slices.Contains(agents, key) {
		b.conns[c] = agentConn{agents: append(agents, key), heartbeat: time.Duration(request.GetWatch().GetHeartbeatMs()) * time.Millisecond}
		b.agents[key] = append(b.agents[key], c)
	}
	conn := b.conns[c]
	conn.owesReport = request.GetWatch().GetOwesReport()
	conn.watchedReport = cmp.Or(watchedReport(marker, request.Object, request.GetWatch()), conn.watchedReport)
	b.conns[c] = conn
}

// watchedReport is as in a pb.Sighting, if a watch of an object is that of a marker's report. Otherwise it is 0.
func watchedReport(marker, object string, watch *pb.Watch) uint64 {
	if report, _, _ := strings.Cut(marker, proof.ReportMark); object != report || len(watch.GetHash()) != sha256.Size {
		return 0
	}
	return binary.BigEndian.Uint64(watch.Hash)
}

// NotePoll records an agent whose datagram stands in for a watch, as it does until its turn to connect has come.
// The call has been admitted. The poll counts as a connection that the node has ended, which says nothing about the agent.
// Polls came with Level4, and leases with Level5.
func (b *Book) NotePoll(who *pki.Identity, request *pb.Request) {
	watch := request.StandIn()
	if !proof.IsReportMarker(watch.Agent) || !who.CanWrite(watch.Agent) {
		return
	}
	key, now := keyOf(watch.Agent), b.Runtime.Elapsed()
	v := &visit{
		Arrival: session.Arrival{Machine: watch.Place.GetMachine(), Process: watch.Place.GetProcess(), Opened: now, Level: pb.Level4},
		name:    strings.Clone(who.Name),
		heard:   now, ended: now, dismissed: true, heartbeat: time.Duration(watch.HeartbeatMs) * time.Millisecond, owesReport: watch.OwesReport,
		lease: watch.Lease, watchedReport: watchedReport(watch.Agent, request.Object, watch),
	}
	if v.lease != 0 {
		v.Level = pb.Level5
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, other := range b.departure(key).withRivals() {
		switch {
		case other.lease == 0 || v.lease == 0:
		case other.lease == v.lease:
			v.Opened, v.watchedReport = other.Opened, cmp.Or(v.watchedReport, other.watchedReport)
		case now-other.heard <= overdueAfter(other.heartbeat):
			v.rivals = append(v.rivals, other)
		}
	}
	// The oldest are kept, since a clone shows only once two have been heard again.
	slices.SortStableFunc(v.rivals, func(x, y visit) int { return cmp.Compare(x.Opened, y.Opened) })
	v.rivals = v.rivals[:min(len(v.rivals), maxSightings-1)]
	b.noteDeparture(key, v)
}

// withRivals returns a visit, which may be nil, and its rivals. None of those has rivals of its own.
func (v *visit) withRivals() []visit {
	if v == nil {
		return nil
	}
	alone := *v
	alone.rivals = nil
	return append([]visit{alone}, v.rivals...)
}

// NoteClosed records the departure of a connection's agents.
func (b *Book) NoteClosed(c *session.Session) {
	b.mu.Lock()
	defer b.mu.Unlock()
	agents := b.conns[c].agents
	if len(agents) == 0 {
		return
	}
	v := b.visitOf(c)
	v.name, v.ended = strings.Clone(v.name), b.Runtime.Elapsed() // The name must not keep the certificate in memory.
	delete(b.conns, c)
	for _, key := range agents {
		if b.agents[key] = slices.DeleteFunc(b.agents[key], func(other *session.Session) bool { return other == c }); len(b.agents[key]) == 0 {
			delete(b.agents, key)
		}
		b.noteDeparture(key, &v)
	}
}

func (b *Book) noteDeparture(key agentKey, v *visit) {
	if len(b.departed) >= b.maxDepartures {
		b.forgetUntil(b.departedSince)
		b.departedEarlier, b.departed, b.departedSince = b.departed, map[agentKey]*visit{}, v.ended
	}
	if last := b.departure(key); last == nil || last.heard <= v.heard { // A dead connection may end long after its successor.
		b.departed[key] = v
	}
}

func (b *Book) departure(key agentKey) *visit { return cmp.Or(b.departed[key], b.departedEarlier[key]) }

func (b *Book) visitOf(c *session.Session) visit {
	noticed, silence := c.Source.Noticed()
	if silence > overdueAfter(b.conns[c].heartbeat) { // A notice puts off no heartbeat that is overdue already.
		noticed = 0
	}
	dismissed, replacedAt := c.Dismissed()
	noticed = max(noticed, replacedAt) // The agent was alive then, and has a heartbeat's time to be seen on its new connection.
	return visit{
		Arrival: c.Source.Arrival, name: c.Who.Name, dismissed: dismissed,
		heard: max(c.Heard(), c.Source.Opened), noticed: noticed, heartbeat: b.conns[c].heartbeat, overlaps: c.Source.Overlaps,
		watchedReport: b.conns[c].watchedReport, owesReport: b.conns[c].owesReport,
	}
}

// noteOverlap records a clone on the connections of one of its two places.
func (b *Book) noteOverlap(overlap *pb.Overlap) {
	clients := b.named(overlap.Name)
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range clients {
		if o := c.Source; o.Machine == overlap.Place || o.Process == overlap.Place {
			o.Overlaps = addOverlaps(o.Overlaps, overlap.Other)
		}
	}
}

// addOverlaps returns a new list, since an answer that is being sent may hold the old one.
func addOverlaps(known []uint64, places ...uint64) []uint64 {
	for _, place := range places {
		if !slices.Contains(known, place) {
			known = append(slices.Clone(known[max(len(known)+1-maxOverlaps, 0):]), place)
		}
	}
	return known
}

// Sightings answers another node, or this one.
func (b *Book) Sightings(call *pb.SightingsCall) *pb.Sightings {
	for _, overlap := range call.Overlaps {
		b.noteOverlap(overlap)
	}
	answer := new(pb.Sightings)
	add := func(index int, visits []visit) {
		slices.SortStableFunc(visits, func(x, y visit) int { return cmp.Or(cmp.Compare(x.ended, y.ended), cmp.Compare(y.heard, x.heard)) })
		for _, v := range toDescribe(visits) {
			answer.Sightings = append(answer.Sightings, b.describe(index, v))
		}
	}
	for i := range len(call.Agents) / len(agentKey{}) {
		add(i, b.visitsOfAgent(agentKey(call.Agents[i*len(agentKey{}):])))
	}
	for i, name := range call.Names {
		add(i, b.visitsOfName(name))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	answer.CompleteForMs = millis(b.Runtime.Elapsed() - b.completeSince)
	answer.RecordStamp = b.stamp
	return answer
}

// toDescribe returns the first few of some visits, and the first of each further name, so that no name can hide another.
func toDescribe(visits []visit) []visit {
	chosen := visits[:min(len(visits), maxSightings)]
	for _, v := range visits[len(chosen):] {
		if len(chosen) < 2*maxSightings && !slices.ContainsFunc(chosen, func(other visit) bool { return other.name == v.name }) {
			chosen = append(chosen, v)
		}
	}
	return chosen
}

func (b *Book) visitsOfAgent(key agentKey) (visits []visit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.agents[key] {
		visits = append(visits, b.visitOf(c))
	}
	return append(visits, b.departure(key).withRivals()...)
}

// visitsOfName returns a visit for each machine, which spans all the connections that the name has open from there.
func (b *Book) visitsOfName(name string) (visits []visit) {
	clients, places := b.named(name), map[uint64]int{}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range clients {
		v := b.visitOf(c)
		if i, ok := places[v.Machine]; ok {
			visits[i].Opened, visits[i].heard = min(visits[i].Opened, v.Opened), max(visits[i].heard, v.heard)
			visits[i].overlaps = addOverlaps(visits[i].overlaps, v.overlaps...)
		} else if v.Machine != 0 {
			places[v.Machine], visits = len(visits), append(visits, v)
		}
	}
	return visits
}

func (b *Book) describe(index int, v visit) *pb.Sighting {
	now, overdue := b.Runtime.Elapsed(), overdueAfter(v.heartbeat)
	s := &pb.Sighting{
		Index: uint32(index), Presence: pb.Contact_OFF, Name: v.name, Place: &pb.Place{Machine: v.Machine, Process: v.Process},
		OpenedAgoMs: millis(now - v.Opened), HeardAgoMs: millis(now - v.heard), OverdueAfterMs: millis(overdue), ReadLate: b.MayBeStale(v.heard),
		Stamp: cmp.Or(v.stamp, stampOf(uint64(v.heard))), Overlaps: v.overlaps, WatchedReport: v.watchedReport, OwesReport: v.owesReport, Level: v.Level,
	}
	if v.Address != nil {
		s.Address = v.Address.String()
	}
	switch open := v.ended == 0 || v.dismissed; {
	case open && now-max(v.heard, v.noticed) <= overdue:
		s.Presence = pb.Contact_ONLINE
	case open && b.MayBeStale(now-overdue): // The node has been paused, so the silence may be its own.
		s.Presence = pb.Contact_UNKNOWN
	case !open && now-v.ended < moveTime:
		s.Presence = pb.Contact_LEAVING
	}
	return s
}

// overdueAfter is the longest that a client with some heartbeat is silent while it is in touch, with time for lost packets.
func overdueAfter(heartbeat time.Duration) time.Duration {
	heartbeat = min(cmp.Or(heartbeat, longestSilence), longestSilence)
	return heartbeat + 5*time.Second + min(heartbeat/4, 15*time.Second)
}

func millis(d time.Duration) uint64 { return uint64(max(d, 0).Milliseconds()) }
