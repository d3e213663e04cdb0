package scenario

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// newClusterThatCopies returns one whose checkpoints copy small contents into the stores.
func newClusterThatCopies(t *testing.T) *cluster {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 4<<20, 4<<20, 2<<10
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	return c
}

// Two stores are left, each with two damaged versions that the other has. The first requests for contents break off.
func TestASalvageKeepsALenderThatFailsToSendOneChunk(t *testing.T) {
	for failures, lost := range []int{0, 0, 1} {
		c := newClusterThatCopies(t)
		pieces := c.sealedVersions(8, 5000)
		each(c.nodes, (*server).restart) // The logs then drop what the stores have.
		c.RunFor(time.Minute)
		each(c.servers(), (*server).kill)
		for i, s := range c.nodes[:2] {
			s.rotInStore(pieces[2*i])
			s.rotInStore(pieces[2*i+4])
			s.start()
		}
		d := c.newDesk()
		var b *pb.Backup
		must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) (err error) {
			var newest *machine.Pipe
			c.OnConnect = func(pipe *machine.Pipe) {
				if pipe.From == p {
					newest = pipe
				}
			}
			admin.Progress = func(step string) {
				if strings.HasSuffix(step, "for damaged contents") && failures > 0 {
					failures--
					newest.Reset()
				}
			}
			b, err = admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{Salvage: true})
			return err
		}))
		must.Equal(t, [2]int{failures, d.census(b).Lost}, [2]int{0, lost})
	}
}

// Node c dies before its checkpoint, and the shard is split without it. Only its log of the parent has one version intact.
func TestASalvageTakesAChildsContentsFromItsParentsLog(t *testing.T) {
	c := newClusterThatCopies(t)
	c.c.stopCheckpoints()
	pieces := c.sealedVersions(3, 5000)
	c.c.kill()
	c.c.tableErr.Store(nil)
	each(c.nodes[:2], (*server).restart)
	c.RunFor(time.Minute)
	for _, s := range c.nodes[:2] {
		s.kill()
		s.rotInStore(pieces[1])
		s.start()
	}
	c.RunFor(30 * time.Second)
	c.beginSplit()
	c.RunFor(2 * time.Minute)
	each(c.servers(), (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	census := d.census(&pb.Backup{Parts: d.backUp(true).Parts[1:]})
	must.Equal(t, [2]int{census.Receipts, census.Lost}, [2]int{3, 0})
}

// The deletion's request shares a block with contents that are damaged on every replica.
func TestADeletionIsReadWithoutItsRequest(t *testing.T) {
	c := newClusterThatCopies(t)
	each(c.nodes, (*server).stopCheckpoints)
	pieces, k := c.commitSealed(1, 200), c.newClient()
	c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Delete(ctx, object) }), "v2")
	each(c.nodes, func(s *server) { s.tableErr.Store(nil) })
	each(c.nodes, (*server).restart)
	c.RunFor(time.Minute)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.rotInStore(pieces[0]) })
	each(c.nodes, (*server).start)
	c.RunFor(30 * time.Second)
	k = c.newClient()
	for version, want := range []error{ledgerlock.ErrDamaged, ledgerlock.ErrDeleted} {
		_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) {
			return k.GetVersion(ctx, object, ledgerlock.Version(version+1))
		}).wait()
		if !errors.Is(err, want) {
			t.Errorf("version %d: got %v, want %v", version+1, err, want)
		}
	}
}
