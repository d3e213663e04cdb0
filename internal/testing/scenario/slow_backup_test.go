package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// stallingPlace calls a function in each copy of the first shard, once that has written something.
type stallingPlace struct {
	backup.Place
	stall func()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (p stallingPlace) Write(name string, fill func(io.Writer) error) error {
	return p.Place.Write(name, func(to io.Writer) error {
		written, stalled := 0, name != backup.PartName(1)
		return fill(writerFunc(func(data []byte) (int, error) {
			if written += len(data); written > 100<<10 && !stalled {
				stalled = true
				p.stall()
			}
			return to.Write(data)
		}))
	})
}

// countingDials counts the connections that an admin makes.
type countingDials struct {
	transport.Network
	dials *int
}

func (n countingDials) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	*n.dials++
	return n.Network.Dial(ctx, address, role, timeout)
}

// clusterWithLargeShard has more than a connection's buffers hold.
func clusterWithLargeShard(t *testing.T) *cluster {
	c := newCluster(t)
	k := c.newClient()
	for i := range 40 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 250<<10))
		})
	}
	return c
}

// The place takes no byte for far longer than a node waits for a silent asker.
func TestABackupToASlowPlaceCopiesEachShardOnce(t *testing.T) {
	for _, salvage := range []bool{false, true} {
		c := clusterWithLargeShard(t)
		d, copies := c.newDesk(), 0
		must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
			dir := stallingPlace{backup.InDir(p.Dir(d.disk)), func() {
				copies++
				host.Sleep(ctx, p, 3*patience)
			}}
			b, err := admin.Backup(ctx, dir, rescue.Scope{Salvage: salvage})
			if err == nil && !b.Parts[0].Current {
				err = errors.New("the part is not current")
			}
			return err
		}))
		must.Equal(t, copies, 1)
	}
}

// The source falls silent in the middle of its copy, with the connection open. Heartbeats must not keep the backup waiting for it.
func TestABackupLeavesASourceThatHasStopped(t *testing.T) {
	c := clusterWithLargeShard(t)
	d, copies := c.newDesk(), 0
	must.Equal(t, true, d.Do(adminID, 12*patience, func(p *machine.Process) {
		admin := rescue.New(rescue.Config{Runtime: p, Network: p, CA: c.issuer.CA, Addresses: []string{"a"}, Progress: func(string) {}})
		must.Get(admin.Backup(p.Context(), stallingPlace{backup.InDir(p.Dir(d.disk)), func() {
			if copies++; copies == 1 {
				each(c.nodes, func(s *server) {
					heal := c.DropLarge(s.Machine, d.Machine, 0)
					p.Go(func() {
						host.Sleep(p.Context(), p, 3*patience)
						heal()
					})
				})
			}
		}}, rescue.Scope{}))
	}))
	must.Equal(t, copies, 2)
}

func TestABackupAsksForManyLostContentsOverFewConnections(t *testing.T) {
	const lost = 30
	c := newCluster(t)
	for _, piece := range c.sealedVersions(40, 14<<10)[4:][:lost] {
		each(c.nodes, func(s *server) { s.rotInLog(piece) })
	}
	d, dials := c.newDesk(), 0
	must.Equal(t, true, d.Do(adminID, 6*patience, func(p *machine.Process) {
		admin := rescue.New(rescue.Config{Runtime: p, Network: countingDials{p, &dials}, CA: c.issuer.CA, Addresses: []string{"a"}, Progress: func(string) {}})
		must.Get(admin.Backup(p.Context(), backup.InDir(p.Dir(d.disk)), rescue.Scope{}))
	}))
	if dials >= 2*lost { // Two other replicas are asked for each.
		t.Errorf("the backup made %d connections", dials)
	}
}
