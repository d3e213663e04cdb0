package e2e

import (
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func TestCallersWithoutACertificateGetNothingAndShutNobodyOut(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, own := c.admin(), c.AdminProfile()
	token, key := first.makesToken(), must(profile.NewKey(""))
	homeMade := renewal.NewToken(own.Credentials.CA.Key(), nil)
	application := &pb.Application{Name: "a1", Token: homeMade.Public(), Signature: pki.SignJoin(homeMade.Key, homeMade.CA, "a1", key.Public())}
	call := func(purpose pb.Hello_Purpose) *transport.Conn {
		stream := must(transport.Applicant{Key: key}.Dial(t.Context(), own.Addresses[0], pki.Node, time.Minute))
		conn := transport.NewConn(host.Real, stream, &pb.Hello{Purpose: purpose})
		t.Cleanup(conn.Close)
		return conn
	}
	// lastReply reads until the node closes the connection, and passes over the notice of the CA.
	lastReply := func(conn *transport.Conn) (last *pb.Reply) {
		_, err := conn.ReceiveHello()
		for err == nil {
			reply := new(pb.Reply)
			if err = conn.Receive(reply, transport.MaxRequest); err == nil && len(reply.Ca) == 0 {
				last = reply
			}
		}
		return last
	}
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			call(pb.Hello_APPLY) // This one stays, and says no more.
			asClient, applying := call(0), call(pb.Hello_APPLY)
			asClient.Send(&pb.Request{Tag: 1, Call: &pb.Request_Ping{Ping: new(pb.Ping)}})
			applying.Send(application)
			if pinged, applied := lastReply(asClient), lastReply(applying); pinged != nil || applied.GetStatus() != pb.Reply_DENIED {
				t.Errorf("a ping got %v, and a token that the cluster never made got %v", pinged, applied)
			}
		})
	}
	token.joins("a1").commits("fleet/a1/x")
	callers.Wait()
}
