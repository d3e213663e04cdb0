package scenario

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestANodeThatReachesNoInformedPeerServesNoRevokedStaff(t *testing.T) {
	readControl := func(seal []byte) func() *pb.Request {
		return func() *pb.Request {
			return &pb.Request{Call: &pb.Request_ReadControl{ReadControl: &pb.ReadControl{Seal: seal}}}
		}
	}
	for name, call := range map[string]struct {
		as      pki.Identity
		request func() *pb.Request
	}{
		"status": {aliceID, statusRequest}, "operator's status": {operatorID, statusRequest},
		"map": {followerID, readControl(nil)}, "seal": {followerID, readControl(make([]byte, 32))},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			served := func() bool {
				reply := c.send(call.as, c.c, call.request()).wait()
				return reply != nil && reply.Status == pb.Reply_OK
			}
			must.Equal(t, served(), true)
			c.c.part(c.a, c.b)
			must.Get(c.officer().revoke(call.as.Name).wait())
			must.Equal(t, served(), false)
		})
	}
}

func TestANodeThatIsCutOffAnswersNoPollOfARevokedArchiver(t *testing.T) {
	c := newCluster(t)
	poll := func() pb.Reply_Status {
		call := &pb.ReadControl{MapVersion: new(uint64(math.MaxUint64)), AccessAfter: math.MaxUint64}
		return c.send(followerID, c.c, &pb.Request{Call: &pb.Request_ReadControl{ReadControl: call}}).wait().Status
	}
	must.Equal(t, poll(), pb.Reply_OK)
	heal := c.c.part(c.a, c.b)
	must.Get(c.officer().revoke(followerID.Name).wait())
	must.Equal(t, poll(), pb.Reply_UNAVAILABLE)

	// The other nodes' answers get through, but no map does.
	c.OnConnect = func(out *machine.Pipe) {
		out.OnWrite = func(frame []byte) {
			out.OnWrite = nil
			hello, size := new(pb.Hello), must.Get(transport.FrameSize(frame, transport.MaxFrame))
			must.Do(hello.UnmarshalVT(frame[transport.FrameHeader:size]))
			if hello.Purpose != pb.Hello_REQUESTS {
				out.Hold()
				out.Back.Hold()
			}
		}
	}
	for _, p := range c.Pipes() {
		if p.From == c.c.process {
			p.Reset()
		}
	}
	heal()
	must.Equal(t, poll(), pb.Reply_BUSY)
}
