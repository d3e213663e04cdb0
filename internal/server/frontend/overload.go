package frontend

import (
	"cmp"
	"context"
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"runtime/trace"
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
// Nor do their new connections wait behind the notices to a crowd.
//
// A client's ping waits for the rotation too, so the client would take a busy node for a dead one, and dial another.
// So a loop that is behind says for how long it may be silent: in its replies, and in a notice to each client that waits
// and has not been told. A notice costs one write, and no read. See journal/signs-of-life.md.

// overloadedAfter is for how long a loop must have had more connections ready than it could read, before the node counts as overloaded.
// It is a few hundred milliseconds less than a client waits before it dials another node.
const overloadedAfter = 100 * time.Millisecond

const (
	// An overloaded loop looks this often for the connections that wait.
	surveyEvery = 100 * time.Millisecond
	// It asks for the patience of so many rotations, within these bounds. If it then fails, its clients notice that much later.
	rotationsOfPatience, leastBusy, mostBusy = 4, 500 * time.Millisecond, 10 * time.Second
	// A shorter rotation needs no patience. Clients ping after about twice this time.
	shortRotation = 75 * time.Millisecond
	// Further admins and operators are read only at each survey.
	maxFavouredAdmins = 16
	// A survey reads at most this many retries ahead of the rotation, so that the turn still ends soon.
	maxRetriesAhead = 2 * maxEvents
)

// overload is a loop's part in that.
type overload struct {
	favoured []*Conn // These connections are read in every turn. Some may have been closed.
	// newcomers are the new connections of all but clients. Any goroutine may add to them.
	newcomers struct {
		sync.Mutex
		conns []*Conn
	}
	// behind is set if the last poll was full. They have all been so since behindSince.
	behind, overloaded bool
	behindSince        time.Duration
	lastTurn           time.Duration // This is how long the turn before took.

	answers  answers
	rotation time.Duration // This is the last survey's estimate. It is 0 unless the loop is overloaded.
	busyFor  time.Duration // This is the patience that the loop asks for. It is 0 unless the loop is overloaded.
	// The loop has made so many full polls since it fell behind, or since its last survey, which was then.
	polls      int
	surveyedAt time.Duration
	unread     []transport.Event // These connections were waiting then.
	// steady is set if that survey found hardly anyone to tell. The next then waits for a quarter of a rotation, since its cost grows with those.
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
	if c.stream.Peer().Role != pki.Client {
		l.newcomers.Lock()
		defer l.newcomers.Unlock()
		l.newcomers.conns = append(l.newcomers.conns, c)
	}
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

// notePoll follows each poll. Full says that it may have left out some connections that were ready.
func (l *loop) notePoll(full bool) {
	if l.adoptNewcomers(); !l.behind {
		l.behindSince, l.surveyedAt, l.polls = l.now, l.now, 0
	}
	l.behind = full
	if overloaded := full && l.now-l.behindSince > overloadedAfter; overloaded != l.overloaded {
		l.overloaded = overloaded
		l.Pace.NoteOverload(overloaded)
	}
	if !full {
		l.rotation, l.busyFor, l.unread, l.steady = 0, 0, nil, false
		return
	}
	if l.overloaded && l.now-l.surveyedAt >= surveyEvery && len(l.conns) > 0 && (!l.steady || 4*l.polls*cap(l.events) >= len(l.unread)) {
		l.survey()
	}
	l.polls++
	for _, c := range l.favoured {
		if c.socket != nil {
			l.attend(c, false)
		}
	}
}

// survey estimates the time of a rotation, and tells the clients that wait. Admins and operators are read at once instead.
func (l *loop) survey() {
	l.unread = l.poller.Unread(slices.Grow(l.unread[:0], len(l.conns)))
	rotation := (l.now - l.surveyedAt) * time.Duration(len(l.unread)) / time.Duration(l.polls*cap(l.events))
	if l.surveyedAt, l.polls, l.rotation, l.busyFor = l.now, 0, rotation, 0; rotation >= shortRotation {
		l.busyFor = min(max(rotationsOfPatience*rotation, leastBusy), mostBusy)
	}
	told, retries := 0, 0
	for _, e := range l.unread {
		c := l.conns[e.Token]
		if c == nil {
			continue
		}
		switch c.unread.since = cmp.Or(c.unread.since, l.now); {
		case c.account.key.role == pki.Node:
		case c.account.key.role != pki.Client:
			l.attend(c, e.Failed)
		case c.readLate && retries < maxRetriesAhead: // Otherwise a client whose time-out is about one rotation would be too late every time.
			c.readLate, retries = false, retries+1
			l.attend(c, e.Failed)
		case l.busyFor > 0 && c.busyUntil < l.now+min(max(surveyEvery, rotation/4), mostBusy/2) && c.unsent == 0:
			notice := new(pb.Reply)
			l.markBusy(c, notice)
			l.push(c, notice, nil)
			told++
		}
	}
	l.steady = l.busyFor > 0 && told < len(l.unread)/16
}

// markBusy sees each reply. It replaces whatever another node has put in one that was forwarded.
func (l *loop) markBusy(c *Conn, reply *pb.Reply) {
	if reply.BusyForMs = uint32(l.busyFor / time.Millisecond); l.busyFor > 0 {
		c.busyUntil = l.now + l.busyFor
	}
	l.markQueue(c, reply)
}

// endTurn reports how long turns take. It needs two long ones in a row, since a pause of the whole process says nothing about what follows it.
func (l *loop) endTurn() {
	took := l.Runtime.Elapsed() - l.now
	l.Pace.NoteTurn(min(took, l.lastTurn))
	l.lastTurn = took
	trial.Note("loop", took)
	if took > 12*time.Millisecond {
		trace.Logf(context.Background(), "turn", "%d %d %d", took, l.work, len(l.events))
	}
}
