package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// acknowledgedInAdvance is in every script's map, so that its new clients can read after a loss. TellingNames takes it out.
var acknowledgedInAdvance = pb.AcknowledgeForAll(math.MaxUint32)

func tellingNames(m *pb.ClusterMap) {
	m.Values = slices.DeleteFunc(m.Values, func(v *pb.Value) bool { return v == acknowledgedInAdvance })
}

var otherID = pki.Identity{Role: pki.Client, Name: "other", Write: []string{object}}

func (c *cluster) newClientAs(id pki.Identity) *client { return c.newClientOn(id, c.NewDisk("state")) }

// restoreWithoutVersion2 restores the cluster from a backup of version 1. It returns a state directory from before version 2.
func (c *cluster) restoreWithoutVersion2() *machine.Disk {
	k, d := c.connected(), c.newDesk()
	b := d.backUp(false)
	get(k, func(context.Context) (any, error) { return nil, k.Close() })
	c.ends(c.newClient().put("lost"), "v2")
	c.switchTo(c.writeFolders(d, b))
	return k.disk
}

func (c *cluster) isTold(id pki.Identity) {
	c.t.Helper()
	_, _ = c.notice(id)
}

// notice checks that a new client of a name gets the notice, and returns that.
func (c *cluster) notice(id pki.Identity) (*client, *ledgerlock.LossError) {
	c.t.Helper()
	k := c.newClientAs(id)
	loss := k.loss()
	must.Equal(c.t, loss.AnyObject && loss.Uncertain && loss.Lost.Version == 0 && loss.Epoch > 0, true)
	return k, loss
}

func (c *cluster) isServed(id pki.Identity) {
	c.t.Helper()
	k := c.newClientAs(id)
	get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	k.process.Kill()
}

func TestAClientWithoutItsStateIsToldOfALoss(t *testing.T) {
	c := newCluster(t, tellingNames)
	old := c.restoreWithoutVersion2()
	must.Equal(t, c.newClientOn(applianceID, old).loss().AnyObject, true) // Its proof is of a version that was kept.
	c.isTold(applianceID)
	k, loss := c.notice(applianceID)
	c.isServed(adminID)

	k.acknowledge(loss)
	c.ends(k.put("v2"), "v2")
	each(c.nodes, (*server).losePower)
	c.staysServed(k)
	k = c.newClient()
	get(k, k.AcknowledgeLosses)
	c.isServed(applianceID)
	each(c.nodes, (*server).losePower)
	c.isServed(applianceID)
	c.isTold(otherID)
}

func TestNoCallOfANameIsServedOrDecidedBeforeItHasAcknowledged(t *testing.T) {
	c := newCluster(t, tellingNames)
	c.restoreWithoutVersion2()
	k, _ := c.notice(applianceID)
	id := get(k, k.NewID)
	verdict := func(v ledgerlock.Verdict, err error) error { return errors.Join(err, v.Cause) }
	for name, call := range map[string]func(context.Context) error{
		"get":     func(ctx context.Context) error { _, err := k.Get(ctx, object); return err },
		"put":     func(ctx context.Context) error { return verdict(k.Put(ctx, object, []byte("x"))) },
		"delete":  func(ctx context.Context) error { return verdict(k.Delete(ctx, object)) },
		"open":    func(ctx context.Context) error { _, err := k.Open(ctx, object); return err },
		"resolve": func(ctx context.Context) error { return verdict(k.Resolve(ctx, object, id)) },
		"lookup":  func(ctx context.Context) error { return verdict(k.Lookup(ctx, object, id)) },
		"history": func(ctx context.Context) error { return firstError(k.History(ctx, object, 1)) },
		"list":    func(ctx context.Context) error { return firstError(k.List(ctx, object)) },
		"watch":   func(ctx context.Context) error { return firstError(k.Watch(ctx, object, ledgerlock.Head{})) },
	} {
		_, err := begin(k, func(ctx context.Context) (any, error) { return nil, call(ctx) }).wait()
		if !errors.As(err, new(*ledgerlock.LossError)) {
			t.Errorf("%s: got %v, want a loss", name, err)
		}
	}
	for _, s := range c.nodes { // A client that sends a watch without a read first is sent to make one.
		reply := c.send(applianceID, s, &pb.Request{Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}}).wait()
		must.Equal(t, reply != nil && len(reply.Proofs) == 0, true)
	}
	must.Equal(t, get(k, k.AcknowledgeLosses) > 0, true)
	c.ends(k.put("v2", ledgerlock.WithID(id)), "v2")
}

func firstError[T any](all func(func(T, error) bool)) error {
	for _, err := range all {
		return err
	}
	return nil
}

// The client has the keys and the head, so its commit is the first thing that it sends to the new epoch.
func TestACommitThatArrivesWhileALossIsAcceptedIsNotDecided(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames)
	k, d := c.newClientAt(c.a), c.newDesk()
	c.ends(k.put("v1"), "v1")
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	var resolves []*exchange
	for i := range 100 {
		id := proof.NewID(machine.Epoch.Add(c.Now() + 12*time.Minute))
		resolves = append(resolves, c.sendAfter(time.Duration(i)*100*time.Millisecond, applianceID, c.a, resolveRequest(id)))
	}
	must.Do(d.acceptLoss())
	v, err := k.put("v2").wait()
	must.Equal(t, errors.Is(errors.Join(err, v.Cause), ledgerlock.ErrLost), true)
	must.Equal(t, slices.ContainsFunc(resolves, func(e *exchange) bool { return e.statement().Kind == proof.Closure }), false)
	c.isServed(adminID)
}

func TestAProofOfALostVersionGetsItsOwnErrorAndOneAcknowledgementDoes(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames)
	k, _ := c.lose()
	loss := k.loss()
	must.Equal(t, !loss.AnyObject && loss.Lost.Version == 2 && loss.Kept.Version == 1, true)
	k.acknowledge(loss)
	c.staysServed(k)
}

func TestOneAcknowledgementCoversEveryShard(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames)
	c.lose()
	each([]*server{c.b, c.c}, (*server).start)
	c.RunFor(time.Minute)
	k, loss := c.notice(applianceID)
	c.change(&pb.MapChange{Split: c.change(nil).Shards[1].Id})
	c.RunFor(time.Minute)
	m := c.change(nil)
	must.Equal(t, len(m.Shards), 3)
	inEach := func(want error) {
		t.Helper()
		for i := range 8 {
			_, err := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }).wait()
			must.Equal(t, errors.Is(err, want), true)
			watch := c.send(applianceID, c.b, &pb.Request{Object: site(i), Call: &pb.Request_Watch{Watch: new(pb.Watch)}})
			c.RunFor(time.Second)
			must.Equal(t, want == nil || watch.ended(), true)
		}
	}
	inEach(ledgerlock.ErrLost)
	k.acknowledge(loss)
	inEach(nil)
}

func TestALossStopsNoNameOnOtherShards(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames, func(m *pb.ClusterMap) {
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: proof.Locate(object) + 1, Last: m.Shards[1].Last, Members: m.Shards[1].Members[:1]})
		m.Shards[1].Last = proof.Locate(object)
	})
	elsewhere := 0
	for proof.Locate(site(elsewhere)) <= proof.Locate(object) {
		elsewhere++
	}
	c.lose()
	k, _ := c.notice(applianceID)
	get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(elsewhere)) })
	watch := c.send(applianceID, c.a, &pb.Request{Object: site(elsewhere), Call: &pb.Request_Watch{Watch: new(pb.Watch)}})
	c.RunFor(time.Second)
	must.Equal(t, watch.ended(), false)
}

func TestEachLossIsToldThoughAnEarlierOneHasBeenAcknowledged(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames)
	k, _ := c.lose()
	first := k.loss()
	k.acknowledge(first)
	get(k, k.AcknowledgeLosses)
	c.fill(2, 2)
	each([]*server{c.b, c.c}, (*server).start)
	c.RunFor(time.Minute)
	d := c.newDesk()
	f := c.writeFolders(d, d.backUp(false))
	each(f.nodes, func(s *server) { s.data = d.seeded(2, 3) })
	c.switchTo(f)
	k, second := c.notice(applianceID)
	k.acknowledge(first)
	must.Equal(t, k.loss().Epoch, second.Epoch)
	late := &pb.Request{Call: &pb.Request_Acknowledge{Acknowledge: &pb.Acknowledge{Epoch: first.Epoch}}} // This one is for the whole name.
	must.Equal(t, c.send(applianceID, f.nodes[0], late).wait().Status, pb.Reply_OK)
	c.isTold(applianceID)
	k.acknowledge(second)
	k.acknowledge(first)
	c.staysServed(k)
}

func TestAnAdminAcknowledgesForAListOrForAll(t *testing.T) {
	c := newCluster(t, tellingNames)
	c.restoreWithoutVersion2()
	k, officer := c.newClient(), c.newClientAs(adminID)
	names := []string{applianceID.Name}
	for i := range 20_000 {
		names = append(names, fmt.Sprint("appliance-", i))
	}
	_, err := begin(k, func(ctx context.Context) (admin.Acknowledgement, error) {
		return k.Admin().AcknowledgeLossFor(ctx, names[:1], nil)
	}).wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
	forOther := &pb.Request{Call: &pb.Request_Acknowledge{Acknowledge: &pb.Acknowledge{Epoch: math.MaxUint32, Names: []string{otherID.Name}}}}
	must.Equal(t, c.send(applianceID, c.a, forOther).wait().Status, pb.Reply_DENIED)

	done := get(officer, func(ctx context.Context) (admin.Acknowledgement, error) {
		return officer.Admin().AcknowledgeLossFor(ctx, names, nil)
	})
	must.Equal(t, slices.Contains(done.Unknown, "appliance-7"), true)
	c.isServed(applianceID)
	c.isServed(pki.Identity{Role: pki.Client, Name: names[len(names)-1], Read: []string{object}})
	c.isTold(otherID)
	must.Equal(t, get(officer, officer.Admin().AcknowledgeLossForAll).Epoch, done.Epoch)
	c.RunFor(time.Second)
	c.isServed(otherID)
}

func TestAWatchOfANameThatHasAcknowledgedIsHeldOnAnyNode(t *testing.T) {
	c := newCluster(t, tellingNames)
	c.restoreWithoutVersion2()
	k, loss := c.notice(applianceID)
	k.acknowledge(loss)
	for i, s := range c.nodes {
		watcher, head := c.newClientAt(s), must.Get(k.head())
		if i == 0 {
			watcher.acknowledge(watcher.loss())
		} else {
			get(k, k.AcknowledgeLosses)
		}
		watch := begin(watcher, func(ctx context.Context) (any, error) {
			return nil, firstError(watcher.Watch(ctx, object, head, ledgerlock.OnTrouble(func(err error) { t.Error(err) })))
		})
		c.RunFor(time.Second)
		c.ends(k.put("next"), fmt.Sprint("v", i+2))
		must.Get(watch.wait())
	}
}

func TestFinishingAnUpgradeStopsNobodyForAnEarlierLoss(t *testing.T) {
	c := newCluster(t, controlOnA, beingUpgraded, tellingNames)
	c.lose()
	each([]*server{c.b, c.c}, (*server).start)
	c.RunFor(time.Minute)
	c.raise()
	c.isServed(otherID)
}

// Until its release, the old shard may still show a name versions that will be lost.
func TestNoLossIsAcknowledgedBeforeItsOldShardHasEnded(t *testing.T) {
	c := newCluster(t, controlOnA, tellingNames)
	c.connected()
	d := c.newDesk()
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	_ = d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		plan := must.Get(admin.Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk)))))
		brief, cancel := p.WithTimeout(moment)
		defer cancel()
		_, err := admin.Accept(brief, plan)
		return err
	})
	m := c.change(nil)
	must.Equal(t, m.Shards[1].Loss != nil && control.ReleaseOf(m, m.Shards[1].Id) == nil, true)
	early := &pb.Request{Call: &pb.Request_Acknowledge{Acknowledge: &pb.Acknowledge{Epoch: m.Shards[1].Loss.Epoch}}}
	must.Equal(t, c.send(applianceID, c.a, early).wait().Status, pb.Reply_UNAVAILABLE)
	must.Do(d.acceptLoss())
	c.isTold(applianceID)
}

func TestOnlyTheCertificateThatWasMadeAfterALossIsSparedIt(t *testing.T) {
	c := newCluster(t, tellingNames)
	c.restoreWithoutVersion2()
	_, loss := c.notice(otherID)
	tag := c.currentMap().RestoreTag()
	after := func(restore string, epoch uint32) pki.Identity {
		id := otherID
		id.NewAfter = pki.Loss{Restore: restore, Epoch: epoch}
		return id
	}
	for _, address := range []string{"a", "b", "c"} { // Two of them forward the call.
		k := c.newClientOf([]string{address}, after(tag, loss.Epoch), c.NewDisk("state"))
		get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	}
	c.isTold(otherID)
	c.isTold(after(tag, loss.Epoch-1))
	c.isTold(after("another", loss.Epoch))
}

func TestEachMachineThatSharesACertificateIsToldOfALoss(t *testing.T) {
	c := newCluster(t, tellingNames)
	putBack := c.restoreWithoutVersion2()
	first, loss := c.notice(applianceID)
	first.acknowledge(loss)
	c.ends(first.put("v2"), "v2")
	must.Equal(t, c.newClientOn(applianceID, putBack).loss().AnyObject, true)
	c.isTold(applianceID)
	c.staysServed(first)
	must.Equal(t, c.newClientOn(otherID, first.disk).loss().AnyObject, true)
}

func TestAnAcknowledgementOfOneRestoreDoesNotCoverAnother(t *testing.T) {
	c := newCluster(t, tellingNames)
	c.restoreWithoutVersion2()
	for tag, want := range map[string]pb.Reply_Status{c.change(nil).RestoreTag(): pb.Reply_OK, "another": pb.Reply_UNACKNOWLEDGED} {
		own := &pb.OwnAcknowledgement{Epoch: math.MaxUint32, Restore: tag}
		prepare := &pb.Request{Object: object, OwnAcknowledgement: own, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}
		c.isTold(applianceID)
		must.Equal(t, c.send(applianceID, c.nodes[0], prepare).wait().Status, want)
	}
}

// staysServed checks that the next process on a client's state directory is not told.
func (c *cluster) staysServed(k *client) {
	c.t.Helper()
	get(k, func(context.Context) (any, error) { return nil, k.Close() })
	next := c.newClientOn(applianceID, k.disk)
	get(next, func(ctx context.Context) (any, error) { return nil, firstError(next.List(ctx, object)) })
	must.Get(next.head())
	next.process.Kill()
}

func TestAnAcknowledgementSurvivesACrashRightAfterIt(t *testing.T) {
	c := newCluster(t, tellingNames)
	c.restoreWithoutVersion2()
	k, loss := c.notice(applianceID)
	k.acknowledge(loss)
	k.process.PowerOff()
	must.Get(c.newClientOn(applianceID, k.disk).head())
}
