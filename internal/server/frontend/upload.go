package frontend

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client can't see whether a large request is getting through, and its pings wait behind that request.
// So the node tells it, and the client can take silence to mean that the connection is dead.

// reportEvery is the least time between the notices of progress on one connection.
const reportEvery = 250 * time.Millisecond

// upload is what a connection knows of the frame that it is receiving.
type upload struct {
	underWay          bool // A part of the frame has arrived.
	began, reportedAt time.Duration
}

// noteProgress follows each read that has brought something.
func (l *loop) noteProgress(c *Conn) {
	switch u := &c.upload; {
	case c.socket == nil || len(c.input) == 0 && !c.withinRecord:
		*u = upload{}
	case !u.underWay:
		*u = upload{underWay: true, began: l.now, reportedAt: l.now}
	case c.WantsProgress && l.now-u.reportedAt >= reportEvery && c.unsent == 0: // Otherwise the client has something to hear already.
		u.reportedAt = l.now
		l.push(c, &pb.Reply{Receiving: true}, nil)
	}
}
