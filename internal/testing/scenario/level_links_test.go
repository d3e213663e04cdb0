package scenario

import (
	"context"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Node c is put back, and the control group's leader does not hear of that. Its stand-in answers only on the connections for Raft.
func TestConnectionsFromBeforeTheLevelWasInUseAreClosed(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.fill(1, 1)
	c.c.kill()
	var toOld, fromOld int // These count the open connections.
	c.c.process = c.c.Start(c.c.identity, func(p *machine.Process) {
		for _, other := range c.nodes[:2] {
			p.Go(func() {
				stream := must.Get(p.Dial(context.Background(), other.Name, pki.Node, patience))
				hello := must.Get((&pb.Hello{WireFormat: transport.Format, Purpose: pb.Hello_RAFT_LEVEL_4, Level: pb.PreviousLevel}).MarshalVT())
				must.Get(stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(hello))), hello...)))
				fromOld++
				_, _ = io.Copy(io.Discard, stream)
				fromOld--
			})
		}
		_ = p.Listen(c.c.Name).Serve(func(stream transport.Stream) {
			conn := transport.NewConn(p, stream, new(pb.Hello))
			defer conn.Close()
			if hello, err := conn.ReceiveHello(); err != nil || hello.Purpose != pb.Hello_RAFT_LEVEL_4 {
				return
			}
			toOld++
			for buffer := make([]byte, 1<<16); ; conn.SendParts() {
				if _, err := stream.Read(buffer); err != nil {
					toOld--
					return
				}
			}
		})
	})
	c.RunFor(patience)
	must.Equal(t, toOld > 0 && fromOld == 2, true)
	must.Do(c.useLevel())
	c.RunFor(time.Second)
	must.Equal(t, toOld, 0)
	must.Equal(t, fromOld, 0)
	c.fill(2, 3)
}

// It could pass entries of the new kind on to an older release. Here the node that says so has no map to give.
func TestANodeTakesNoEntriesOfALevelThatItsMapLacks(t *testing.T) {
	c := newCluster(t, atPreviousLevel)
	c.c.kill()
	closed := false
	c.NewMachine("caller").Start(c.c.identity, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, c.a.Name, c.a.identity, pb.Hello_RAFT, patience))
		must.Get(conn.ReceiveHello())
		closed = conn.Receive(new(pb.Reply), transport.MaxFrame) != nil
	})
	c.RunFor(patience)
	must.Equal(t, closed, true)
}
