package frontend

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// ReturnAddress reaches a client by datagram after its call has ended. The zero value reaches nobody.
// One goroutine at a time may use it.
type ReturnAddress struct {
	port transport.Port
	to   transport.Source
	keys datagram.Keys
	// nudges is how many more may be sent. The source may be forged, so each was taken from the allowance of a request.
	nudges int
}

// A request pays for nudgesOfRequest, and an address saves up to mostNudges.
const nudgesOfRequest, mostNudges = 3, 24

// Follow takes the address of a call that has come by datagram. Only Handler.ReplyingByDatagram may call it.
func (a *ReturnAddress) Follow(c *call.Call) {
	r := c.Replier.(*received)
	if r.back.to != a.to {
		a.nudges = 0
	}
	a.port, a.to, a.keys = r.from.loop.port.socket, r.back.to, r.visit.keys
	paid := min(nudgesOfRequest, mostNudges-a.nudges, r.back.allowance()/datagram.ReplySize(0))
	r.back.sent += paid * datagram.ReplySize(0)
	a.nudges += paid
}

// Nudge returns a function that sends an empty reply with a tag. Any goroutine may call that. It is nil if no nudge is left.
func (a *ReturnAddress) Nudge(tag uint64) (send func()) {
	if a.nudges == 0 || a.port == nil {
		return nil
	}
	a.nudges--
	port, to, keys := a.port, a.to, a.keys
	return func() {
		sealed, _ := datagram.SealReply(nil, &keys, tag, nil, 0) // An empty reply fits.
		port.SendAside(sealed, to)
	}
}
