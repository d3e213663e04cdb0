package reach

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

var errNoAnswer = errors.New("a new connection gets no answer in time: either machine may be overloaded")

// try tests the link once, and says what is wrong with it. A machine that has left the map needs no link.
//
// A node is pinged three times: with a small frame, for a large answer, and with a large frame.
// An anchor has no ping. The node writes to it all the time, and the status shows a record that does not arrive.
func (l *Link) try() error {
	e := l.all.env
	m := e.Map()
	address := m.NodeNamed(l.who.Name).GetAddress()
	if l.who.Role == pki.Anchor {
		address = m.Anchor(l.who.Name).GetAddress()
	}
	if address == "" || m.Node(e.ID) == nil {
		return nil
	}
	t := &trial{env: e, who: l.who, address: address}
	return t.connect(func() error {
		if l.who.Role == pki.Anchor {
			return nil
		}
		if err := t.pingSmall(); err != nil {
			return err
		}
		if err := t.pingLarge(&pb.Ping{WantsPadding: true}, "back"); err != nil {
			return err
		}
		return t.pingLarge(&pb.Ping{Padding: make([]byte, pb.PingPadding)}, "there")
	})
}

// trial is one connection of a test.
type trial struct {
	env     *nodeenv.Env
	who     pki.Identity
	address string

	conn     *transport.Conn
	progress func(timeout time.Duration)
	tag      uint64
}

// connect makes the connection, runs a function once that is greeted, and closes it.
func (t *trial) connect(then func() error) error {
	e, purpose := t.env, pb.Hello_REQUESTS
	if t.who.Role == pki.Anchor {
		purpose = pb.Hello_ANCHOR
	}
	conn, release, err := e.Dial(t.who, t.address, purpose)
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
		return errors.New("no new connection can be made: the dial or its handshake times out")
	} else if err != nil {
		return fmt.Errorf("no new connection can be made: %w", err)
	}
	defer release()
	progress, stop := transport.Watch(e.Ctx, e.Runtime, conn, e.Election/2)
	defer stop()
	progress(3 * e.Timeout())
	if _, err := conn.ReceiveHello(); err != nil {
		return fmt.Errorf("a new connection gets no greeting: %w", err)
	}
	t.conn, t.progress = conn, progress
	return then()
}

func (t *trial) ping(ping *pb.Ping) error {
	t.tag++
	t.progress(3 * t.env.Timeout())
	t.conn.Send(&pb.Request{Tag: t.tag, Call: &pb.Request_Ping{Ping: ping}})
	if _, err := t.conn.ReceiveReply(transport.MaxFrame); errors.Is(err, transport.ErrStuck) {
		return errNoAnswer
	} else if err != nil {
		return fmt.Errorf("a new connection breaks: %w", err)
	}
	return nil
}

func (t *trial) pingSmall() error { return t.ping(new(pb.Ping)) }

// pingLarge is ping for a frame that is large on one way. Either machine may have stalled since the small ping.
// So it blames the size only if, while it waits in vain, a later small ping is answered on a second connection.
func (t *trial) pingLarge(ping *pb.Ping, way string) error {
	e := t.env
	var overtaken atomic.Bool
	ended := e.Runtime.NewSignal()
	defer ended.Notify()
	e.Runtime.Go(func() {
		if !ended.Wait(e.Ctx, e.Timeout()) {
			second := &trial{env: e, who: t.who, address: t.address}
			overtaken.Store(second.connect(second.pingSmall) == nil)
		}
	})
	err := t.ping(ping)
	if errors.Is(err, errNoAnswer) && overtaken.Load() {
		return fmt.Errorf("small packets get through, but large ones are lost on the way %s: check the path's MTU", way)
	}
	return err
}
