package e2e

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// An idle client that has merely lost its connection dials again only after minutes.
func TestIdleCrowdLeavesANodeThatIsStopping(t *testing.T) {
	const clients = 450 // A node with two threads sends them away if it has over 400.
	c := start(t, local.Options{})
	check(t, c.Restart("node-1", "env", "GOMAXPROCS=2"))
	check(t, c.WaitHealthy(patient(t)))
	profile := *c.AdminProfile()
	profile.Addresses = profile.Addresses[:1]
	var elsewhere atomic.Int32
	dial := ledgerlock.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address != profile.Addresses[0] {
			elsewhere.Add(1)
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	var crowd []*ledgerlock.Client
	for range clients {
		crowd = append(crowd, newClient(t, &profile, dial))
	}
	var connecting sync.WaitGroup
	for part := range slices.Chunk(crowd, clients/4) {
		connecting.Go(func() {
			for _, client := range part {
				must(client.NewID(patient(t)))
			}
		})
	}
	connecting.Wait()
	before := elsewhere.Load()
	check(t, c.Stop("node-1"))
	eventually(t, "a client dials another node", func() bool { return elsewhere.Load() > before })
	must(crowd[0].Head(patient(t), "a"))
	must(crowd[clients-1].Head(patient(t), "a"))
}
