package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A request grows by its new tag when it is forwarded. If that took it over the limit of a frame,
// the leader would close the link that all of this node's clients share.
func TestLargestFrameDoesNotBreakForwarding(t *testing.T) {
	for name, padded := range map[string]func([]byte) *pb.Request{
		"contents": func(b []byte) *pb.Request {
			return &pb.Request{Call: &pb.Request_Commit{Commit: &pb.Transaction{Ciphertext: b}}}
		},
		"the rest": func(b []byte) *pb.Request {
			return &pb.Request{Call: &pb.Request_Evidence{Evidence: &pb.Proof{Path: b}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			request := padded(make([]byte, proof.MaxContents))
			request = padded(make([]byte, proof.MaxContents+transport.MaxRequest-request.SizeVT()-len(object)-2))
			request.Object = object
			must.Equal(t, request.SizeVT(), transport.MaxRequest)

			large := c.send(applianceID, c.b, request)
			c.RunFor(moment)
			other := c.send(applianceID, c.b, readRequest())
			must.Equal(t, c.RunUntil(moment, other.ended), true)
			must.Equal(t, other.statement().Kind, proof.State)
			must.Equal(t, large.wait().GetStatus(), pb.Reply_INVALID)
		})
	}
}

func TestNodeChecksPermissionsBeforeItForwards(t *testing.T) {
	c := newCluster(t)
	request := readRequest()
	request.Object = "another's"
	for _, s := range c.nodes {
		reply := c.send(applianceID, s, request).wait()
		must.Equal(t, reply.Status, pb.Reply_DENIED)
		must.Equal(t, reply.Keys, nil)
	}
}

func TestClientCannotSpeakAsANode(t *testing.T) {
	c := newCluster(t)
	namesake := applianceID
	namesake.Name = c.b.Name
	var reply pb.Reply
	c.NewMachine("caller").Do(namesake, patience, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, c.a.Name, c.a.identity, pb.Hello_RAFT, patience))
		must.Get(conn.ReceiveHello())
		must.Do(conn.Receive(&reply, transport.MaxFrame))
	})
	must.Equal(t, reply.Status, pb.Reply_INVALID)
}
