package scenario

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// timeBackup takes a backup, and returns the simulated time that it took, and the objects that it holds.
func (d *desk) timeBackup(scope rescue.Scope) (took time.Duration, objects int) {
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		place, began := backup.InDir(p.Dir(d.disk)), p.Elapsed()
		b, err := admin.Backup(ctx, place, scope)
		if took = p.Elapsed() - began; err != nil {
			return err
		}
		censuses, err := rescue.BackupIn(place).Verify(ctx, rescue.Pass{Runtime: p, Parts: b.Parts})
		for _, c := range censuses {
			objects += c.Objects + c.LoggedObjects
		}
		return err
	}))
	return took, objects
}

// A shard takes 16 round trips: four connections, each with a question.
func TestADistantBackupCopiesTheShardsSideBySide(t *testing.T) {
	const shards, distance = 31, 60 * time.Millisecond
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, shards, 3) })
	must.Equal(t, must.Get(c.newClient().rollout(c.rolloutPlan(200)).wait()).Committed, 200)
	_, near := c.newDesk().timeBackup(rescue.Scope{Salvage: true})
	d := c.newDesk()
	d.Delay, d.DialTime = distance, 2*distance
	took, objects := d.timeBackup(rescue.Scope{})
	must.Equal(t, objects == near && objects >= 200, true)
	if t.Log(took); took > 4*shards*distance {
		t.Errorf("it took %s, which is over 4 round trips for each shard", took)
	}
}

func TestABackupsCopiesShareItsRate(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, 4, 3) })
	k := c.newClient()
	for i := range 16 {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprint(object, i), make([]byte, 512<<10))
		})
	}
	free, _ := c.newDesk().timeBackup(rescue.Scope{})
	limited, objects := c.newDesk().timeBackup(rescue.Scope{MaxRate: 4 << 20})
	if must.Equal(t, objects, 16); free > time.Second || limited < 2*time.Second || limited > 3*time.Second {
		t.Errorf("8 MiB took %s at 4 MiB/s, and %s without a limit", limited, free)
	}
}

func TestABackupThatCannotWriteOneShardLeavesNoFile(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, 22, 3) })
	d := c.newDesk()
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		place := refusingPlace{backup.InDir(p.Dir(d.disk)), backup.PartName(18)}
		_, err := admin.Backup(ctx, place, rescue.Scope{})
		if left := must.Get(place.List()); len(left) > 0 || fmt.Sprint(err) != "shard 18: no room for shard-18" {
			return fmt.Errorf("it left %v, and returned: %w", left, err)
		}
		return nil
	}))
}

// refusingPlace can't write one file.
type refusingPlace struct {
	backup.Place
	name string
}

func (p refusingPlace) Write(name string, fill func(io.Writer) error) error {
	if name == p.name {
		return fmt.Errorf("no room for %s", name)
	}
	return p.Place.Write(name, fill)
}
