package ledgerlock

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// NewID mints an ID from the authority's time, since this machine's clock may have gone back with its disk.
// It connects if the client never has. One client's IDs rise.
func (c *Client) NewID(ctx context.Context) (ID, error) {
	now, known := c.pool.Now()
	if !known {
		if _, err := c.pool.Call(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: &pb.Ping{}}}); err != nil {
			return ID{}, err
		}
		if now, known = c.pool.Now(); !known {
			return ID{}, fmt.Errorf("%w: the node did not tell its time", transport.ErrProtocol)
		}
	}
	return c.ids.next(now), nil
}

// idClock makes IDs rise within a millisecond, with a counter in the 12 bits after the time (RFC 9562).
type idClock struct {
	mu   sync.Mutex
	last int64 // This holds the time and the counter of the last ID.
}

func (c *idClock) next(now time.Time) ID {
	id, tick := proof.NewID(now), now.UnixMilli()<<12
	c.mu.Lock()
	// A long step back is followed: it means that a node's wrong clock has been left behind.
	if tick <= c.last && c.last-tick < time.Minute.Milliseconds()<<12 {
		tick = c.last + 1
	}
	c.last = tick
	c.mu.Unlock()
	binary.BigEndian.PutUint64(id[:], uint64(tick>>12<<16|0x7000|tick&0xfff))
	return id
}
