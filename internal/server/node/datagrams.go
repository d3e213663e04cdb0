package node

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func (h *handler) giveTicket(_ *session.Session, c *call.Call) {
	c.Answer(&pb.Reply{Detail: "this node serves no datagrams", RetryAfterMs: uint32(time.Hour.Milliseconds())})
}
