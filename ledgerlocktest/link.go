package ledgerlocktest

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
)

var errReplyLost = errors.New("the link lost the reply")

// Link is a client's network, which can lose a reply. Pass its Dial to [ledgerlock.WithDialer]. The zero Link is ready.
type Link struct {
	losing atomic.Pointer[context.CancelCauseFunc]
}

// LoseReply breaks the connection when the cluster next sends anything, and then ends the context that it returns,
// as a time-out would. So a write with that context is Unknown, though its request has arrived.
//
// Read or write the object first. A client that lacks its keys asks for them, loses that reply instead,
// and returns an error, since it has sent no write.
func (l *Link) LoseReply(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	l.losing.Store(&cancel)
	return ctx
}

// Dial connects over TCP.
func (l *Link) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return lossyConn{conn, l}, nil
}

type lossyConn struct {
	net.Conn
	link *Link
}

func (c lossyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		if cancel := c.link.losing.Swap(nil); cancel != nil {
			(*cancel)(errReplyLost)
			return 0, errReplyLost
		}
	}
	return n, err
}
