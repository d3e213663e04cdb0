package deploy

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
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
	must.Do(r.startUnusedSet(ctx, unused, "anchor-1"))
	must.Equal(t, state(), pb.AnchorLifeState_LIFE_COLD)
	g.current = unused
	must.Do(r.startUnusedSet(ctx, unused, "anchor-1"))
	must.Equal(t, state(), pb.AnchorLifeState_LIFE_WARM)
}

func TestNodeAddWaitsForANewSetThatFillsSlowly(t *testing.T) {
	dir, ports, log := t.TempDir(), must.Get(topology.ReservePorts(4)), slog.New(slog.DiscardHandler)
	defer ports.Release()
	admin := must.Get(Init(dir, topology.Loopback(ports.Addresses, 1)))
	m := must.Get(folder.Read(filepath.Join(dir, "node-1"))).Map
	m.Nodes = nil
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	tasks, linked := host.NewGroup(host.Real), time.Now().Add(unusedSetTimeout+2*time.Second)
	defer tasks.Wait()
	defer cancel()
	slowly := func(ctx context.Context, address string) (net.Conn, error) {
		host.Sleep(ctx, host.Real, max(time.Until(linked), time.Millisecond))
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	for _, a := range m.Anchors {
		f, records := must.Get(folder.Read(filepath.Join(dir, a.Name))), host.DirAt(t.TempDir())
		network := transport.TLS{Credentials: f.Credentials, DialFunc: slowly}
		listener := must.Get(network.Listen(f.Listen, log))
		tasks.Go(func() {
			must.Do(anchor.Serve(ctx, anchor.Config{Name: a.Name, Set: f.Set, Runtime: host.Real, Network: network, Listener: listener, Dir: records, Logger: log}))
		})
	}

	r := &Resizer{profile: admin, send: (&controlGroup{current: m}).apply}
	looks := 0
	hasty, giveUp := context.WithCancel(ctx)
	impatient := &Resizer{profile: admin, send: func(ctx context.Context, change *pb.MapChange) (*pb.ClusterMap, error) {
		if looks++; looks == 2 {
			giveUp()
		}
		return r.send(ctx, change)
	}}
	must.Fail(t, impatient.startUnusedSet(hasty, m, "anchor-1"), "anchor-1 can't reach anchor-2")
	must.Do(r.startUnusedSet(ctx, m, "anchor-1"))
	reports, _ := anchoradmin.Caller{Runtime: host.Real, Network: transport.ClientTLS(admin.Credentials), Timeout: time.Minute}.InspectAll(ctx, m.Anchors)
	warm := slices.DeleteFunc(reports, func(r *pb.AnchorReport) bool { return r.GetLife().GetState() != pb.AnchorLifeState_LIFE_WARM })
	must.Equal(t, len(warm) >= 2, true)
}
