package frontend

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// When more connections are ready than one turn takes, they are read in rotation, and each waits for all the others.
// That is fair among clients, but another node's connection carries the calls of thousands. With one read in each
// rotation those would starve, and their node would take this one for dead. So nodes are read in every turn.

// overloadedAfter is for how long a loop must have had more connections ready than it could read, before the node counts as overloaded.
// It is a few hundred milliseconds less than a client waits before it dials another node.
const overloadedAfter = 100 * time.Millisecond

// overload is a loop's part in that.
type overload struct {
	nodes []*Conn // These are the connections of other nodes. Some may have been closed.
	// behind is set if the last poll was full. They have all been so since behindSince.
	behind, overloaded bool
	behindSince        time.Duration
	lastTurn           time.Duration // This is how long the turn before took.
}

// noteAdopted sees each new connection.
func (l *loop) noteAdopted(c *Conn) {
	if c.account.key.role == pki.Node {
		l.nodes = append(slices.DeleteFunc(l.nodes, func(other *Conn) bool { return other.socket == nil }), c)
	}
}

// notePoll follows each poll. Full says that it may have left out some connections that were ready.
func (l *loop) notePoll(full bool) {
	if !l.behind {
		l.behindSince = l.now
	}
	l.behind = full
	if overloaded := full && l.now-l.behindSince > overloadedAfter; overloaded != l.overloaded {
		l.overloaded = overloaded
		l.Pace.NoteOverload(overloaded)
	}
	if !full {
		return
	}
	for _, c := range l.nodes {
		if c.socket != nil {
			l.attend(c, false)
		}
	}
}

// endTurn reports how long turns take. It needs two long ones in a row, since a pause of the whole process says nothing about what follows it.
func (l *loop) endTurn() {
	took := l.Runtime.Elapsed() - l.now
	l.Pace.NoteTurn(min(took, l.lastTurn))
	l.lastTurn = took
}
