package reach

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// try tests the link once, and says what is wrong with it. A machine that has left the map needs no link.
//
// A node is pinged three times: with a small frame, for a large answer, and with a large frame. Any answer will do,
// since a node of level 1 gives only small ones, and refuses the large ping once it has received all of it.
// An anchor has no ping. The node writes to it all the time, and the status shows a record that does not arrive.
func (l *Link) try() error {
	e := l.all.env
	m := e.Map()
	address, purpose := m.NodeNamed(l.who.Name).GetAddress(), pb.Hello_REQUESTS
	if l.who.Role == pki.Anchor {
		address, purpose = m.Anchor(l.who.Name).GetAddress(), pb.Hello_ANCHOR
	}
	if address == "" || m.Node(e.ID) == nil {
		return nil
	}
	conn, release, err := e.Dial(l.who, address, purpose)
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
	if l.who.Role == pki.Anchor {
		return nil
	}
	for i, step := range []struct {
		ping *pb.Ping
		lost string
	}{
		{new(pb.Ping), "a new connection gets no answer"},
		{&pb.Ping{WantsPadding: true}, "small packets get through, but large ones are lost on the way back: check the path's MTU"},
		{&pb.Ping{Padding: make([]byte, pb.PingPadding)}, "small packets get through, but large ones are lost on the way there: check the path's MTU"},
	} {
		progress(3 * e.Timeout())
		conn.Send(&pb.Request{Tag: uint64(i + 1), Call: &pb.Request_Ping{Ping: step.ping}})
		if _, err := conn.ReceiveReply(transport.MaxFrame); errors.Is(err, transport.ErrStuck) {
			return errors.New(step.lost)
		} else if err != nil {
			return fmt.Errorf("a new connection breaks: %w", err)
		}
	}
	return nil
}
