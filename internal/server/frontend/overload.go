package frontend

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// When more connections are ready than one turn takes, they are read in rotation, and each waits for all the others.
// That is fair among clients, but another node's connection carries the calls of thousands. With one read in each
// rotation those would starve, and their node would take this one for dead. So nodes are read in every turn, and so are a few admins.
// No new connection waits behind the pushes to a crowd, which may take many rotations.
//
// A client's ping waits for the rotation too, so the client would take a busy node for a dead one, and dial another.
// So a loop that is behind says for how long it may be silent: in its replies, and in a notice to each client that waits
// and has not been told. A notice costs one write, and no read. A turn sends only so many, so that other nodes are still heard.
// See journal/signs-of-life.md and journal/notices-in-an-overload.md.

// overloadedAfter is for how long a loop must have had more connections ready than it could read, before the node counts as overloaded.
// It is a few hundred milliseconds less than a client waits before it dials another node.
const overloadedAfter = 100 * time.Millisecond

const (
	// An overloaded loop looks this often for the connections that wait, or in a steady overload at least that often.
	surveyEvery, steadySurveyEvery = 100 * time.Millisecond, time.Second
	// It asks for the patience of so many rotations, within these bounds. If it then fails, its clients notice that much later.
	rotationsOfPatience, leastBusy, mostBusy = 4, 500 * time.Millisecond, 10 * time.Second
	// A shorter rotation needs no patience. Clients ping after about twice this time.
	shortRotation = 75 * time.Millisecond
	// Further admins and operators are read only at each survey.
	maxFavouredAdmins = 16
	// A turn sends at most this many notices. With fewer, more clients dial, and each dial costs as much as several notices.
	maxNotices = 8 * maxEvents
	// A rotation is estimated from about so many turns. Any one may have waited for a processor, or for the collector.
	turnsAveraged = 16
)

// overload is a loop's part in that.
type overload struct {
	favoured []*Conn // These connections are read in every turn. Some may have been closed.
	// newcomers are the new connections. Any goroutine may add to them.
	newcomers struct {
		sync.Mutex
		conns []*Conn
	}
	// behind is set if the last poll was full. They have all been so since behindSince.
	behind, overloaded bool
	behindSince        time.Duration
	lastTurn           time.Duration // This is how long the turn before took.
	slowUntil          time.Duration // Turns count as long until then.

	// meanTurn is the moving average of the time between full polls. There have been so many in a row, and the last was then.
	meanTurn, polledAt time.Duration
	fullPolls          int

	// All connections that were ready before caughtUpAt have been read.
	caughtUpAt time.Duration
	readAfter  time.Duration // The requests of the last round had waited for up to this long to be read.

	answers    answers
	rotation   time.Duration     // This is the last survey's estimate. It is 0 unless the loop is overloaded.
	busyFor    time.Duration     // This is the patience that the loop asks for. It is 0 unless the loop is overloaded.
	surveyedAt time.Duration     // This is when the loop made its last survey, or else fell behind.
	unread     []transport.Event // These connections were waiting then.
	untold     []*Conn           // These of them are still owed a notice, in the order in which they will be read.
	// steady is set if that survey found hardly anyone to tell. The next then waits for up to a quarter of a rotation, since its cost grows with that.
	steady bool
}

// noteAdopted sees each new connection.
func (l *loop) noteAdopted(c *Conn) {
	role := c.account.key.role
	if role == pki.Client {
		return
	}
	l.favoured = slices.DeleteFunc(l.favoured, func(other *Conn) bool { return other.socket == nil })
	admins := 0
	for _, other := range l.favoured {
		if other.account.key.role != pki.Node {
			admins++
		}
	}
	if role == pki.Node || admins < maxFavouredAdmins {
		l.favoured = append(l.favoured, c)
	}
}

// expect sees each new connection before it is posted to the loop. Any goroutine may call it.
func (l *loop) expect(c *Conn) {
	l.newcomers.Lock()
	defer l.newcomers.Unlock()
	l.newcomers.conns = append(l.newcomers.conns, c)
}

func (l *loop) adoptNewcomers() {
	l.newcomers.Lock()
	conns := l.newcomers.conns
	l.newcomers.conns = nil
	l.newcomers.Unlock()
	for _, c := range conns {
		if !c.adopted {
			l.adopt(c)
		}
	}
}

// notePoll follows each poll. Full says that it may have left out some connections that were ready, or that datagrams still wait.
func (l *loop) notePoll(full bool) {
	if l.adoptNewcomers(); !l.behind {
		l.behindSince, l.surveyedAt, l.fullPolls = l.now, l.now, 0
	} else {
		l.meanTurn += (l.now - l.polledAt - l.meanTurn) / time.Duration(min(l.fullPolls, turnsAveraged))
	}
	l.behind, l.polledAt = full, l.now
	if overloaded := full && l.now-l.behindSince > overloadedAfter; overloaded != l.overloaded {
		l.overloaded = overloaded
		l.Pace.NoteOverload(overloaded)
	}
	if !full {
		l.rotation, l.busyFor, l.unread, l.untold, l.steady = 0, 0, nil, nil, false
		return
	}
	if since := l.now - l.surveyedAt; l.overloaded && since >= surveyEvery && len(l.conns) > 0 && (!l.steady || since >= l.longestSurveyGap()) {
		l.survey()
	}
	l.fullPolls++
	for _, c := range l.favoured {
		if c.socket != nil {
			l.attend(c, false)
		}
	}
}

// survey estimates the time of a rotation, and lists the waiting clients that need a notice. Admins and operators are read at once instead.
func (l *loop) survey() {
	l.unread = slices.DeleteFunc(l.poller.Unread(slices.Grow(l.unread[:0], len(l.conns))), isPorts)
	rotation := l.meanTurn * time.Duration(len(l.unread)) / time.Duration(cap(l.events))
	l.surveyedAt, l.rotation, l.busyFor = l.now, rotation, patienceFor(rotation)
	l.untold = l.untold[:0]
	for _, e := range l.unread {
		c := l.conns[e.Token]
		if c == nil {
			continue
		}
		c.surveyed = true
		switch {
		case c.account.key.role == pki.Node:
		case c.account.key.role != pki.Client:
			l.attend(c, e.Failed)
		case l.needsNotice(c):
			l.untold = append(l.untold, c)
		}
	}
	l.steady = l.busyFor > 0 && len(l.untold) < len(l.unread)/16
}

// patienceFor is the patience that a loop asks for while requests wait so long to be read.
func patienceFor(rotation time.Duration) time.Duration {
	if rotation < shortRotation {
		return 0
	}
	return min(max(rotationsOfPatience*rotation, leastBusy), mostBusy)
}

func milliseconds(d time.Duration) uint32 { return uint32(d / time.Millisecond) }

// needsNotice reports whether a client waits to be read, and may lose its patience before the next survey.
func (l *loop) needsNotice(c *Conn) bool {
	waits := c.surveyed && c.socket != nil && c.unsent == 0
	return waits && l.busyFor > 0 && c.busyUntil < l.now+l.longestSurveyGap()
}

func (l *loop) longestSurveyGap() time.Duration {
	return min(max(surveyEvery, l.rotation/4), steadySurveyEvery)
}

// sendNotices follows each turn's reading. It begins with the clients that will wait longest.
func (l *loop) sendNotices() {
	for sent := 0; sent < maxNotices && len(l.untold) > 0; {
		last := len(l.untold) - 1
		c := l.untold[last]
		if l.untold = l.untold[:last]; l.needsNotice(c) {
			notice := new(pb.Reply)
			l.markBusy(c, notice)
			l.push(c, notice, nil)
			sent++
		}
	}
}

// markBusy sees each reply. It replaces whatever another node has put in one that was forwarded.
func (l *loop) markBusy(c *Conn, reply *pb.Reply) {
	if reply.BusyForMs = milliseconds(l.busyFor); l.busyFor > 0 {
		c.busyUntil = l.now + l.busyFor
	}
}

// endTurn reports how long turns take. It needs two long ones in a row, since a pause of the whole process says nothing about what follows it.
func (l *loop) endTurn() {
	took := l.Runtime.Elapsed() - l.now
	l.Pace.NoteTurn(min(took, l.lastTurn))
	if min(took, l.lastTurn) > longTurn {
		l.slowUntil = l.now + took + settleTime
	}
	l.lastTurn = took
}
