package scenario

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// acceptLoss has shard 1 go on from the archive, up to a segment.
func (v *vault) acceptLoss(upTo string) error { return v.acceptLossOf(1, upTo) }

func (v *vault) acceptLossOf(shard uint32, upTo string) error {
	return v.cluster.newDesk().run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		plan, err := admin.Assess(ctx, shard, &rescue.Archive{Base: must.Get(archive.OpenAt(ctx, p, v.store, v.cluster.issuer.CA, upTo))})
		if err == nil {
			_, err = admin.Accept(ctx, plan)
		}
		return err
	})
}

// The archive has a split that the cluster has forgotten. Unlike a parent's store, its part of the parent has nothing of the child.
func TestALossIsNotAcceptedFromHalfOfAnArchivedRange(t *testing.T) {
	c := newChronicle(t, controlOnA)
	v, rollBack := c.newVault(), c.saveForFalseWord()
	a := v.follow(keepAll)
	for i := range 6 {
		c.put(i)
		c.RunFor(shortLag)
	}
	k := c.newClient()
	head := func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(0)) }
	get(k, head)
	c.change(&pb.MapChange{Split: 1})
	c.RunFor(3 * time.Minute)
	a.Kill()
	rollBack()
	_, err := begin(k, head).wait()
	must.Fail(t, err, "rolled back")

	err = v.acceptLoss(v.read().Name)
	must.Fail(t, err, "--up-to")
	must.Do(v.acceptLoss(regexp.MustCompile(`epoch-\S+`).FindString(err.Error())))
	c.lacksExactly(nil)
}

// The command has changed the map, and no more. The archive has since got a later entry, and then the new epoch.
func TestAnInterruptedLossGoesOnFromWhatTheArchiveHadThen(t *testing.T) {
	c := newChronicle(t, controlOnA)
	v, rollBack := c.newVault(), c.saveForFalseWord()
	a := v.follow(keepAll)
	c.put(0)
	c.RunFor(shortLag)
	planned := v.read().Name
	c.put(1)
	c.RunFor(shortLag)
	k := c.newClient()
	head := func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(0)) }
	kept := get(k, head)
	a.Kill()
	rollBack()
	_, err := begin(k, head).wait()
	must.Fail(t, err, "rolled back")

	c.OnConnect = func(p *machine.Pipe) {
		p.OnWrite = func(first []byte) {
			if p.OnWrite = nil; purposeOf(first) == pb.Hello_SEED {
				p.From.Stop()
			}
		}
	}
	must.Fail(t, v.acceptLoss(planned), "canceled")
	c.OnConnect = nil
	v.follow(keepAll)
	c.RunFor(patience)

	must.Do(v.acceptLoss(v.read().Name))
	k = c.newClient()
	must.Equal(t, get(k, head), kept)
	c.RunFor(patience)
	must.Do(v.acceptLoss(v.read().Name))
}

// Shards 1 to 3 need node c for a majority. Their losses are accepted in turn, and the first shard's comes last.
func TestHealthyShardsAreArchivedAfterALossWhileAnotherShardRefuses(t *testing.T) {
	for accepted := uint32(1); accepted <= 3; accepted++ {
		c := newChronicle(t, withShards(4), onlyTheLastWithoutC)
		v := c.newVault()
		v.follow(smallPages)
		c.c.kill()
		c.RunFor(patience)
		for shard := uint32(3); shard > 3-accepted; shard-- {
			must.Do(v.acceptLossOf(shard, v.read().Name))
			for i, verdict := range c.verdicts {
				if verdict.Receipt.Shard >= shard {
					c.put(i)
				}
			}
			c.RunFor(patience)
		}
		c.restoreFrom(v.read())
		c.lacksExactly(nil)
	}
}

// onlyTheLastWithoutC gives each of four shards two replicas.
func onlyTheLastWithoutC(m *pb.ClusterMap) {
	m.Settings.Replicas = 2
	for i, nodes := range [][2]uint32{{1, 3}, {2, 3}, {1, 3}, {1, 2}} {
		s := m.Shards[i+1]
		s.Members = []*pb.Member{s.MemberOn(nodes[0]), s.MemberOn(nodes[1])}
	}
}

func TestHealthyShardsAreArchivedAfterDamageWhileAnotherShardRefuses(t *testing.T) {
	for _, hole := range []bool{false, true} {
		c := newChronicle(t, withShards(4), onlyTheLastWithoutC)
		v := c.newVault()
		v.follow(keepAll)
		c.c.kill()
		c.RunFor(patience)
		sound, putBack := len(v.names()), v.snapshot()
		if c.putInLastShard(); hole {
			v.replace(v.names()[sound], nil)
		} else {
			putBack()
		}
		c.RunFor(3 * patience)
		c.putInLastShard()
		u, err := v.readAt("")
		if damage, damaged := errors.AsType[*archive.DamagedError](err); hole {
			must.Equal(t, damaged, true)
			u, err = v.readAt(damage.LastSound)
		}
		must.Do(err)
		c.restoreFrom(u)
		c.lacksExactly(nil)
	}
}

func TestAnOldBaseGoesWhileANewEpochHasNoRoomForItsFirst(t *testing.T) {
	c := newCluster(t, controlOnA)
	v := c.newVault()
	v.follow(keepAll).Kill()
	second := v.follow(archive.Config{Keep: keepAll.Keep, NewBase: true})
	c.RunFor(patience)
	second.Kill()
	c.lose()
	must.Equal(t, v.bases(), "0/1 0/2")
	v.Full = true
	v.follow(archive.Config{Keep: time.Minute})
	c.RunFor(3 * time.Minute)
	must.Equal(t, v.bases(), "0/2")
}

// putInLastShard commits to the shard that does without c, and gives a follower time.
func (c *chronicle) putInLastShard() {
	for i, verdict := range c.verdicts {
		if verdict.Receipt.Shard == 4 {
			c.put(i)
			c.RunFor(time.Second)
		}
	}
	c.RunFor(3 * patience)
}

// The second base is begun beside a sound one. That is then damaged, and later so is the third, which is never ready either.
func TestHealthyShardsAreArchivedThoughNoNewBaseCanBeFinished(t *testing.T) {
	c := newChronicle(t, withShards(4), onlyTheLastWithoutC)
	v := c.newVault()
	v.follow(keepAll).Kill()
	c.c.kill()
	v.follow(archive.Config{Keep: keepAll.Keep, NewBase: true})
	for _, base := range []string{"base-000001", "base-000003"} {
		c.putInLastShard()
		names := slices.DeleteFunc(v.names(), func(name string) bool { return !strings.Contains(name, base) })
		v.replace(names[len(names)-2], nil)
		c.RunFor(3 * patience)
		c.putInLastShard()
	}
	_, err := v.readAt("")
	damage, damaged := errors.AsType[*archive.DamagedError](err)
	must.Equal(t, damaged && strings.Contains(damage.LastSound, "base-000003"), true)
	c.restoreFrom(must.Get(v.readAt(damage.LastSound)))
	c.lacksExactly(nil)
}
