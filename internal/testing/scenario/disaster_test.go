package scenario

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// desk is the admin's machine, with a disk for one backup.
type desk struct {
	*machine.Machine
	cluster *cluster
	disk    *machine.Disk
	admin   pki.Identity
}

func (c *cluster) newDesk() *desk {
	return &desk{c.NewMachine("desk"), c, c.NewDisk("backup"), adminID}
}

func (d *desk) run(command func(context.Context, *machine.Process, *rescue.Admin) error) (err error) {
	err = errors.New("the command never ended")
	d.Do(d.admin, 6*patience, func(p *machine.Process) {
		ctx, cancel := p.WithTimeout(5 * patience)
		defer cancel()
		err = command(ctx, p, rescue.New(rescue.Config{
			Runtime: p, Network: p, CA: d.cluster.issuer.CA, Addresses: []string{"a", "b", "c"}, Progress: func(string) {},
			As: func(node string) (transport.Network, error) {
				return d.Start(pki.Identity{Role: pki.Node, Name: node}, func(p *machine.Process) { p.NewSignal().Wait(ctx, time.Hour) }), nil
			},
		}))
	})
	return err
}

func (d *desk) backUp(salvage bool) (b *pb.Backup) {
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) (err error) {
		b, err = admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{Salvage: salvage})
		return err
	}))
	return b
}

func (d *desk) acceptLoss() error {
	return d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		plan, err := admin.Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))
		if err == nil {
			_, err = admin.Accept(ctx, plan)
		}
		return err
	})
}

// seeded is a wiped disk with the backup of a shard, for the same or another.
func (d *desk) seeded(shard, as uint32) data {
	wiped := d.cluster.empty()
	d.disk.CopyFileAs(backup.PartName(shard), wiped.disk, backup.SeedName(as))
	return wiped
}

// controlOnA lets the control group do without b and c.
func controlOnA(m *pb.ClusterMap) { m.Shards[0].Members = m.Shards[0].Members[:1] }

func (k *client) head() (ledgerlock.Head, error) {
	return begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).wait()
}

func TestABackupOnEveryDiskRollsNothingBack(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 30)
	d := c.newDesk()
	d.backUp(false)
	c.fill(31, 31)
	c.RunFor(time.Second)
	good := c.c.save()
	each(c.nodes, func(s *server) { s.restore(d.seeded(1, 1)) })
	c.refuses()
	must.Equal(t, c.a.replica().Joined, false)
	c.c.restore(good)
	c.leadsWith(c.a, 31)
}

func TestASeedOfAnotherShardIsNotTaken(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: proof.Locate(object) + 1, Last: m.Shards[1].Last, Members: m.Shards[1].Members})
		m.Shards[1].Last = proof.Locate(object)
	})
	c.fill(1, 30)
	d := c.newDesk()
	d.backUp(false)
	each(c.nodes, func(s *server) { s.restore(d.seeded(1, 2)) })
	c.RunFor(patience)
	must.Equal(t, c.a.replica().Shard == 2 && !c.a.replica().Joined, true)
}

// The admin can't reach b and c, and takes the shard for lost. But they still have their anchors, and a client.
func TestTheOldEpochStopsBeforeTheNewOneServes(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.fill(1, 3)
	d, beyond := c.newDesk(), c.newClient()
	d.backUp(false)
	c.Part(c.a.Machine, c.b.Machine, c.c.Machine, beyond.Machine)
	c.Part(d.Machine, c.b.Machine, c.c.Machine)
	c.awaitLeader(c.b, c.c)
	ahead := proof.NewID(machine.Epoch.Add(c.Now() + 9*time.Minute))
	c.ends(beyond.put("v4", ledgerlock.WithID(ahead)), "v4")

	must.Do(d.acceptLoss())
	c.ends(beyond.put("v5"), "unknown")
	each([]*server{c.b, c.c}, (*server).restart)
	c.ends(beyond.put("v5"), "unknown")

	near := c.newClient()
	c.Part(near.Machine, c.b.Machine, c.c.Machine)
	must.Equal(t, errors.Is(c.ends(near.put("v4", ledgerlock.WithID(ahead)), "unknown").Cause, ledgerlock.ErrTooOld), true)
	c.ends(near.put("v4"), "v4")
}

// A deposed leader's last entry commits an ID that the rest of its group has closed since.
func TestASalvageLeavesOutWhatIsNotKnownToBeCommitted(t *testing.T) {
	c := newCluster(t, controlOnA)
	near, d, id := c.connected(), c.newDesk(), c.newID()
	session := near.open()
	c.Part(c.a.Machine, c.b.Machine, c.c.Machine)
	for _, m := range []*machine.Machine{near.Machine, d.Machine} {
		c.Part(m, c.b.Machine, c.c.Machine)
	}
	c.send(applianceID, c.a, &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: sealedBy(near, session, id)}})
	c.awaitLeader(c.b, c.c)
	must.Equal(t, c.a.replica().Last > c.a.replica().Applied, true)
	must.Equal(t, c.send(applianceID, c.b, resolveRequest(id)).statement().Kind, proof.Closure)

	d.backUp(true)
	must.Do(d.acceptLoss())
	must.Equal(t, errors.Is(c.ends(near.resolve(id), "unknown").Cause, ledgerlock.ErrTooOld), true)
}

func sealedBy(k *client, session *ledgerlock.Session, id ledgerlock.ID) *pb.Transaction {
	request := get(k, func(ctx context.Context) (*ledgerlock.Request, error) {
		return session.Prepare(ctx, session.Head(), []byte("v2"), ledgerlock.WithID(id))
	})
	saved, t := must.Get(request.MarshalBinary()), new(pb.Transaction)
	must.Do(t.UnmarshalVT(saved[1+len(pki.ClusterID{})+2+len(object) : len(saved)-4]))
	return t
}

// lose has the shard go on from version 1, and returns a client with proof of version 2.
func (c *cluster) lose() (*client, *ledgerlock.Session) {
	k, d := c.connected(), c.newDesk()
	session := k.open()
	d.backUp(false)
	c.ends(k.commit(session, "lost"), "v2")
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	return k, session
}

func TestALossStopsAClientUntilItIsAcknowledged(t *testing.T) {
	c := newCluster(t, controlOnA)
	k, session := c.lose()
	c.fill(2, 3)
	for range 2 {
		v, err := k.put("blind").wait()
		must.Equal(t, v.Outcome == ledgerlock.Unknown && errors.Is(errors.Join(err, v.Cause), ledgerlock.ErrLost), true)
	}
	loss := k.loss()
	must.Equal(t, [...]ledgerlock.Version{loss.Kept.Version, loss.Lost.Version}, [...]ledgerlock.Version{1, 2})
	k.acknowledge(loss)
	c.ends(k.commit(session, "v3"), "closed fenced")
	get(k, func(context.Context) (any, error) { return nil, k.Close() })

	must.Equal(t, c.newClientOn(applianceID, k.disk).missed(), "v1v2v3")
	c.holds(3)
}

func (k *client) loss() *ledgerlock.LossError {
	_, err := k.head()
	loss, lost := errors.AsType[*ledgerlock.LossError](err)
	must.Equal(k.cluster.t, lost, true)
	return loss
}

func (k *client) acknowledge(loss *ledgerlock.LossError) {
	get(k, func(ctx context.Context) (any, error) { return nil, k.AcknowledgeLoss(ctx, loss) })
}

// All these clients are away until the new epoch has used their versions' numbers again, and dropped them.
func TestARetentionHidesNoLossAndInventsNone(t *testing.T) {
	c := newCluster(t, controlOnA, retaining)
	kept, lost, late, d := c.connected(), c.newClient(), c.newClient(), c.newDesk()
	d.backUp(false)
	must.Get(late.head())
	c.ends(lost.put("lost"), "v2")
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	c.fill(2, 4)
	c.RunFor(4 * keepHistory)

	v, err := lost.put("blind").wait()
	must.Equal(t, v.Outcome == ledgerlock.Unknown && errors.Is(errors.Join(err, v.Cause), ledgerlock.ErrLost), true)
	loss := lost.loss()
	must.Equal(t, loss.Lost.Version == 2 && loss.KeptUnknown && loss.Kept.Version == 0 && !loss.Uncertain, true)
	must.Equal(t, late.loss().Uncertain, true)
	doubted := kept.loss() // Nothing is left to tell its version from one that an unnoticed rollback took.
	must.Equal(t, doubted.Uncertain, true)
	kept.acknowledge(doubted)
	c.ends(kept.put("v5"), "v5")
	lost.acknowledge(loss)
	c.ends(lost.put("v6"), "v6")
}

func TestASessionFromBeforeALossReportsNothingAfterIt(t *testing.T) {
	for _, underWay := range []bool{false, true} {
		c := newCluster(t, controlOnA)
		k, d := c.newClient(), c.newDesk()
		c.fill(1, 1)
		d.backUp(false)
		c.fill(2, 2)
		session, applied, acknowledged := k.open(), ledgerlock.Head{}, false
		missed := begin(k, func(ctx context.Context) (any, error) {
			wait := func() {
				for !acknowledged {
					host.Sleep(context.Background(), k.process, moment)
				}
			}
			if !underWay {
				wait()
			}
			for v, err := range session.MissedSince(context.WithoutCancel(ctx), ledgerlock.Head{}) {
				if wait(); err != nil {
					return nil, err
				}
				applied = v.Receipt.Head()
			}
			return nil, nil
		})
		c.RunFor(moment)
		each([]*server{c.b, c.c}, (*server).kill)
		must.Do(d.acceptLoss())
		c.fill(2, 3)
		k.acknowledge(k.loss())
		acknowledged = true
		_, err := missed.wait()
		must.Equal(t, applied.Version > 0, underWay)
		if underWay { // It had read the lost version in time. The next start finds that the chain lacks it.
			next := k.open()
			_, err = begin(k, func(ctx context.Context) (any, error) {
				for _, err := range next.MissedSince(ctx, applied) {
					return nil, err
				}
				return nil, nil
			}).wait()
		}
		must.Equal(t, errors.Is(err, map[bool]error{false: ledgerlock.ErrFenced, true: ledgerlock.ErrNotFound}[underWay]), true)
		must.Equal(t, k.missed(), "v1v2v3")
	}
}

// The watch's own head comes through, so its node has nothing to object to.
func TestAWatchThatIsBehindALostVersionIsTold(t *testing.T) {
	c := newCluster(t, controlOnA)
	k, d := c.newClientAt(c.a), c.newDesk()
	c.fill(1, 1)
	d.backUp(false)
	resume := k.process.NewSignal()
	watch := begin(k, func(ctx context.Context) (last ledgerlock.Version, _ error) {
		for value, err := range k.Watch(context.WithoutCancel(ctx), object, ledgerlock.Head{}) {
			if err != nil || last > 0 {
				return last, err
			}
			last = value.Head().Version
			resume.Wait(context.Background(), time.Hour)
		}
		return last, nil
	})
	c.RunFor(moment)
	c.ends(k.put("lost"), "v2")
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	c.fill(2, 3)
	resume.Notify()
	_, err := watch.wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrLost), true)
}

// The watch has been sent versions 2 and 3. While its caller is busy with the first, the second is lost, and another call hears from the new epoch.
func TestAWatchShowsNoLostVersionOnceItsClientHasHeardFromTheNewEpoch(t *testing.T) {
	c := newCluster(t, controlOnA)
	k, d := c.newClientAt(c.a), c.newDesk()
	c.fill(1, 1)
	resume := k.process.NewSignal()
	watch := begin(k, func(ctx context.Context) (shown string, _ error) {
		for value, err := range k.Watch(context.WithoutCancel(ctx), object, ledgerlock.Head{}) {
			if shown += string(value.Contents); err != nil || value.Head().Version == 3 {
				return shown, err
			}
			resume.Wait(context.Background(), time.Hour)
		}
		return shown, nil
	})
	c.RunFor(moment)
	c.fill(2, 2)
	d.backUp(false)
	c.ends(c.newClient().put("lost"), "v3")
	resume.Notify()
	c.RunFor(moment)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	c.fill(3, 4)
	must.Equal(t, must.Get(k.head()).Version, 4)
	resume.Notify()
	must.Equal(t, must.Get(watch.wait()), "v1v2v3")
}

// The client's version 2 went with a rollback that nobody noticed. A retention then leaves only the head.
// Once that is version 4, nothing is left to compare the client's with, so the shard can only say that it may be lost.
func TestALossShowsAnUnnoticedRollbackWhateverARetentionHasDropped(t *testing.T) {
	for head, uncertain := range map[int]bool{3: false, 4: true} {
		c := newCluster(t, controlOnA, retaining)
		k, d := c.connected(), c.newDesk()
		restoreAll := c.saveForFalseWord()
		c.ends(k.put("lost"), "v2")
		restoreAll()
		c.fill(2, head)
		d.backUp(false)
		each([]*server{c.b, c.c}, (*server).kill)
		must.Do(d.acceptLoss())
		c.RunFor(4 * keepHistory)
		_, err := k.head()
		if loss, ok := errors.AsType[*ledgerlock.LossError](err); !ok || !errors.Is(err, ledgerlock.ErrLost) || loss.Uncertain != uncertain {
			t.Errorf("with %d versions: got %v, want a loss whose Uncertain is %t", head, err, uncertain)
		}
	}
}

// missed opens the object, and names the versions that the session reports.
func (k *client) missed() string {
	opened := k.open()
	return get(k, func(ctx context.Context) (missed string, _ error) {
		for v, err := range opened.MissedSince(ctx, ledgerlock.Head{}) {
			if err != nil {
				return "", err
			}
			missed += fmt.Sprint("v", v.Receipt.Version)
		}
		return missed, nil
	})
}

func TestAVersionThatAForkReplacedIsReportedAfterTheLoss(t *testing.T) {
	c := newCluster(t, controlOnA)
	k, d := c.connected(), c.newDesk()
	restoreAll := c.saveForFalseWord()
	c.ends(k.put("lost"), "v2")
	c.ends(k.put("lost too"), "v3")
	restoreAll()
	c.fill(2, 4)
	d.backUp(false)
	_, err := k.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	must.Do(d.acceptLoss())
	k.acknowledge(k.loss())
	must.Equal(t, k.missed(), "v1v2v3v4")
}

// The rollback takes back more generations than the new epoch skips.
func TestAClientTakesANewEpochsKeysThoughTheirGenerationIsLower(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.fill(1, 1)
	d := c.newDesk()
	d.backUp(false)
	restoreAll := c.saveForFalseWord()
	settings := c.change(new(pb.MapChange)).Settings
	settings.LeastGeneration = 3 * ledger.GenerationGap
	c.change(&pb.MapChange{Settings: settings})
	c.RunFor(patience)
	k := c.newClient()
	before := c.ends(k.put("lost"), "v2").Receipt.KeyGeneration
	restoreAll()
	_, err := k.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	must.Do(d.acceptLoss())
	k.acknowledge(k.loss())
	must.Equal(t, c.ends(k.put("v2"), "v2").Receipt.KeyGeneration < before, true)
}

// The simulator found this: only the map says where the new epoch starts.
func TestAReplicaOfANewEpochWaitsForItsMap(t *testing.T) {
	c := newCluster(t, controlOnA)
	k, d := c.connected(), c.newDesk()
	d.backUp(false)
	restoreAll := c.saveForFalseWord()
	c.ends(k.put("lost"), "v2")
	restoreAll()
	_, err := k.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	id := c.newID()
	for i := range 10 { // some are logged while the new epoch is held, and decide nothing
		c.sendAfter(time.Duration(i)*500*time.Millisecond, applianceID, c.a, resolveRequest(id))
	}
	must.Do(d.acceptLoss())
	c.fill(2, 2)

	c.a.kill()
	for _, s := range []*server{c.b, c.c} {
		s.kill()
		s.loseMap()
		s.start()
	}
	c.refuses()
	c.a.start()
	c.fill(3, 3)
	c.a.kill()
	c.awaitLeader(c.b, c.c)
	c.holds(3)
	must.Equal(t, errors.Is(c.ends(c.newClient().resolve(id), "unknown").Cause, ledgerlock.ErrTooOld), true)
}
