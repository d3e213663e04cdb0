package deploy

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A machine that seems to lack the CA makes a finished replacement seem unfinished, and then no new CA is made.
func TestABrokenConnectionIsNoSignThatAMachineLacksTheCA(t *testing.T) {
	dir := t.TempDir()
	must.Get(Init(dir, topology.Loopback(topology.PortsFrom(7400, 2), 1)))
	anchor := must.Get(folder.Read(filepath.Join(dir, "anchor-1")))
	ports := must.Get(topology.ReservePorts(1))
	defer ports.Release()
	listener := must.Get(transport.TLS{Credentials: anchor.Credentials}.Listen(ports.Addresses[0], slog.New(slog.DiscardHandler)))
	defer listener.Close()
	go func() { _ = listener.Serve(func(stream transport.Stream) { _ = stream.Close() }) }()
	m := CAMachine{Name: "anchor-1", Role: pki.Anchor, address: ports.Addresses[0]}
	m.probe(t.Context(), must.Get(profile.Load(filepath.Join(dir, profile.AdminFile))).Credentials)
	must.Equal(t, m.key != nil, true)
	must.Equal(t, m.State, Silent)
}
