package deploy

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNodeAddGivesNoWordToASetThatHasComeIntoUseMeanwhile(t *testing.T) {
	dir, ports, log := t.TempDir(), must.Get(topology.ReservePorts(2)), slog.New(slog.DiscardHandler)
	defer ports.Release()
	admin := must.Get(Init(dir, topology.Loopback(ports.Addresses, 1)))
	a, used := must.Get(folder.Read(filepath.Join(dir, "anchor-1"))), must.Get(folder.Read(filepath.Join(dir, "node-1"))).Map
	listener := must.Get(transport.TLS{Credentials: a.Credentials}.Listen(a.Listen, log))
	ctx, cancel := context.WithCancel(t.Context())
	tasks, records := host.NewGroup(host.Real), host.DirAt(t.TempDir())
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		must.Do(anchor.Serve(ctx, anchor.Config{Name: "anchor-1", Set: a.Set, Runtime: host.Real, Listener: listener, Dir: records, Logger: log}))
	})
	caller := anchoradmin.Caller{Runtime: host.Real, Network: transport.ClientTLS(admin.Credentials), Timeout: time.Minute}
	state := func() pb.AnchorLifeState { return must.Get(caller.Inspect(ctx, used.Anchors[0])).Life.State }
	must.Equal(t, state(), pb.AnchorLifeState_LIFE_COLD)

	unused, g := used.CloneVT(), &controlGroup{current: used}
	unused.Nodes = nil
	r := &Resizer{profile: admin, send: g.apply}
	r.startUnusedSet(ctx, unused, "anchor-1")
	must.Equal(t, state(), pb.AnchorLifeState_LIFE_COLD)
	g.current = unused
	r.startUnusedSet(ctx, unused, "anchor-1")
	must.Equal(t, state(), pb.AnchorLifeState_LIFE_WARM)
}
