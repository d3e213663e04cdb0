package frontend

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A client can't see whether a large request is getting through, and its pings wait behind that request.
// So the node tells it, and the client can take silence to mean that the connection is dead.

// reportEvery is the least time between the notices of progress on one connection.
const reportEvery = 250 * time.Millisecond

// maxLeadingFields is more than the bytes of a request before its transaction.
const maxLeadingFields = 1 << 10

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
		l.reportToLeader(c)
	}
}

// reportToLeader makes the call that keeps the turn of the request that is arriving. The client's own would wait behind that request.
func (l *loop) reportToLeader(c *Conn) {
	var arriving pb.Request
	if len(c.input) <= transport.FrameHeader {
		return
	}
	// The frame is cut short, so this fails, but only after it has read the fields that come before the contents.
	if _ = arriving.UnmarshalVTUnsafe(c.input[transport.FrameHeader:min(len(c.input), maxLeadingFields)]); !arriving.TransfersInTurn() {
		return
	}
	report, _ := arriving.TransferReport().MarshalVT() // It has no field that can fail.
	r, err := c.decode(report)
	if err != nil {
		return
	}
	if !c.take(r, 0) {
		r.recycle(l.Poison)
		return
	}
	c.settle()
	r.sentAt = l.now
	l.begin(r)
}
