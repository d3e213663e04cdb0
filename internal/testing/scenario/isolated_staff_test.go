package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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
