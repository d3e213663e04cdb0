package link

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// If a connection has gone silent, its node does not hear that the client has closed it either. It would keep a place
// that the client may need for its return. So the client names it on its next connection. See journal/dead-connections.md.

// maxGivenUp is as many as a node takes from one ping.
const maxGivenUp = 8

// noteGivenUp sees each connection that is dropped.
func (p *Pool) noteGivenUp(c *conn, why error) {
	unheard := errors.Is(c.doubt, errSilent) || errors.Is(why, syscall.ETIMEDOUT) || errors.Is(why, os.ErrDeadlineExceeded) ||
		errors.Is(why, syscall.EHOSTUNREACH) || errors.Is(why, syscall.ENETUNREACH)
	if c.id != nil && unheard {
		p.givenUp = append(p.givenUp[max(len(p.givenUp)+1-maxGivenUp, 0):], c.id)
	}
}

// nameGivenUp sends those on the main connection, once that has been greeted.
func (p *Pool) nameGivenUp() {
	if c := p.main; c != nil && c.greeted && c.doubt == nil && len(p.givenUp) > 0 {
		c.sendPing(&pb.Ping{Replaces: p.givenUp})
		p.givenUp = nil
	}
}

// keepHeardEvery is well within the silence after which a node that is short of room tests a connection.
const keepHeardEvery = 5 * time.Second

// keepHeard pings a node whose replies have been arriving for a while, unless it has had a call meanwhile. The node's test
// would wait behind those replies, and a proxy that holds them would hide that they are still on their way.
func (c *conn) keepHeard() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.id != nil && c.pending != nil && c.rt.Elapsed()-c.usedAt >= keepHeardEvery {
		c.sendPing(new(pb.Ping))
	}
}
