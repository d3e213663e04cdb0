package transport

import (
	"log/slog"
	"net"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestClientsMakeWayForTheFilesOfMoreReplicas(t *testing.T) {
	s := &sockets{files: 4096}
	s.reserve(0)
	connect := func(role pki.Role) bool {
		conn, _ := net.Pipe()
		c := s.add(conn)
		return c.admit(pki.Identity{Role: role}, nil, pki.ClientKey{}, slog.New(slog.DiscardHandler)) || c.Close() != nil
	}
	for connect(pki.Client) {
	}
	must.Equal(t, s.open, (4096-1024)/8*7)

	must.Equal(t, s.reserve(3000), true)
	must.Equal(t, s.open, (4096-3000)/8*7)
	must.Equal(t, connect(pki.Client), false)

	must.Equal(t, s.reserve(5000), false)
	must.Equal(t, s.open, leastForClients)
	for range leastForPeers {
		must.Equal(t, connect(pki.Node), true)
	}
}

func TestACrowdOfClientsShutsOutNoAdmin(t *testing.T) {
	s := &sockets{files: 1200}
	s.reserve(0)
	accept := func() *socket {
		conn, _ := net.Pipe()
		return s.add(conn)
	}
	admit := func(c *socket, role pki.Role) bool {
		return c.admit(pki.Identity{Role: role}, nil, pki.ClientKey{}, slog.New(slog.DiscardHandler)) || c.Close() != nil
	}
	for range s.slots / 2 { // These are a benchmark's.
		admit(accept(), pki.Admin)
	}
	for admit(accept(), pki.Client) {
	}
	must.Equal(t, s.room(), Room{Left: 0, TurnedAway: 1})

	admin := accept()
	for range 10 * s.limit {
		accept().noteQueued()
	}
	must.Equal(t, admit(admin, pki.Admin), true)
	must.Equal(t, s.open, s.limit)
}
