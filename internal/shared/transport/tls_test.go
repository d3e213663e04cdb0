package transport_test

import (
	"bytes"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// echo serves on loopback. It answers one request with its object, and the caller's name.
func echo(t *testing.T, credentials *pki.Credentials) (address string) {
	listener := must.Get(transport.TLS{Credentials: credentials}.Listen("127.0.0.1:0", slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		_ = listener.Serve(func(stream transport.Stream) {
			conn, request := transport.NewConn(host.Real, stream, new(pb.Hello)), new(pb.Request)
			defer conn.Close()
			for _, err := conn.ReceiveHello(); err == nil; {
				if err = conn.Receive(request, transport.MaxRequest); err == nil {
					conn.Send(&pb.Reply{Detail: request.Object + conn.Peer().Name})
				}
			}
		})
	}()
	return listener.(interface{ Addr() net.Addr }).Addr().String()
}

func TestMutualTLS(t *testing.T) {
	now := time.Now()
	ours, theirs := must.Get(pki.NewIssuer(now)), must.Get(pki.NewIssuer(now))
	nodeID, clientID := pki.Identity{Role: pki.Node, Name: "node-1"}, pki.Identity{Role: pki.Client, Name: "a"}
	client := must.Get(ours.Issue(clientID, now))
	address := echo(t, must.Get(ours.Issue(nodeID, now)))
	large := string(bytes.Repeat([]byte("0123456789"), 20_000)) // many TLS records

	call := func(as *pki.Credentials, address string, want pki.Identity) error {
		conn, err := transport.DialMachine(t.Context(), host.Real, transport.TLS{Credentials: as}, address, want, pb.Hello_REQUESTS, time.Minute)
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.Send(&pb.Request{Object: large})
		if _, err := conn.ReceiveHello(); err != nil {
			return err
		}
		var reply pb.Reply
		must.Do(conn.Receive(&reply, transport.MaxFrame))
		must.Equal(t, reply.Detail == large+as.Identity.Name, true)
		return nil
	}
	must.Do(call(client, address, nodeID))

	// The client checks the server, and reads no clock for that.
	must.Do(call(client, echo(t, must.Get(ours.Issue(nodeID, now.AddDate(5, 0, 0)))), nodeID))
	must.Do(call(client, echo(t, must.Get(ours.Issue(nodeID, now.AddDate(-50, 0, 0)))), nodeID))
	must.Fail(t, call(client, echo(t, must.Get(theirs.Issue(nodeID, now))), nodeID), "was not issued by cluster")
	must.Fail(t, call(client, address, pki.Identity{Role: pki.Anchor, Name: "node-1"}), "whose role is not anchor")
	must.Fail(t, call(client, address, pki.Identity{Role: pki.Node, Name: "node-2"}), `not node "node-2"`)

	// The server checks the client.
	foreign, keyless := *must.Get(theirs.Issue(clientID, now)), *client
	foreign.CA, keyless.Key = ours.CA, foreign.Key
	for name, credentials := range map[string]*pki.Credentials{
		"another cluster's certificate": &foreign,
		"a certificate without its key": &keyless,
		"a signing certificate":         must.Get(ours.Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, now)),
		"an expired certificate":        must.Get(ours.Issue(clientID, now.AddDate(-11, 0, 0))),
	} {
		if call(credentials, address, nodeID) == nil {
			t.Errorf("%s was served", name)
		}
	}
}
