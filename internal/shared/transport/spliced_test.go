package transport_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestFramesInPartsArriveWholeAndInOrder(t *testing.T) {
	now, nodeID := time.Now(), pki.Identity{Role: pki.Node, Name: "node-1"}
	node := must.Get(must.Get(pki.NewIssuer(now)).Issue(nodeID, now))
	conn := must.Get(transport.DialMachine(t.Context(), host.Real, transport.TLS{Credentials: node}, echo(t, node), nodeID, pb.Hello_RAFT, time.Minute))
	defer conn.Close()
	var sent []string
	for i, size := range []int{1, 10, 4 << 10, 9 << 10, 100, 600 << 10, 40 << 10, 3} {
		object := strings.Repeat("0123456789abcde", size/15+1)[i%2:][:size]
		encoded := must.Get((&pb.Request{Object: object}).MarshalVT())
		half := len(encoded) / 2
		conn.SendParts(bytes.Clone(encoded[:half]), nil, encoded[half:])
		conn.Send(&pb.Request{Object: "between"})
		sent = append(sent, object, "between")
	}
	must.Get(conn.ReceiveHello())
	for _, object := range sent {
		reply := new(pb.Reply)
		must.Do(conn.Receive(reply, transport.MaxFrame))
		must.Equal(t, reply.Detail == object+nodeID.Name, true)
	}
}
