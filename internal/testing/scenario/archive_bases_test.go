package scenario

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// The second follower finds the missing segment long before the first would, and so makes a base without closing the old one.
func TestAFollowerMovesToTheBaseThatARestoreWouldTake(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	service := v.follow(keepAll)
	for range 3 {
		c.put(0)
		c.RunFor(patience)
	}
	v.replace(v.names()[1], nil)
	byHand := v.follow(keepAll)
	c.RunFor(time.Minute)
	byHand.Kill()
	c.put(1)
	c.RunFor(time.Minute)
	must.Equal(t, service.Status().Lag < shortLag, true)
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

func TestAFollowerMakesABaseBeyondADamagedOneThatWasNeverFinished(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(keepAll)
	v.replace("epoch-0000000000/base-000002/000000/001", []byte("damaged"))
	c.put(0)
	c.RunFor(time.Minute)
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

// outliveFirstBase has several later bases made and dropped, and returns the first.
func (v *vault) outliveFirstBase() unpacked {
	a := v.follow(archive.Config{Keep: time.Second, BaseEvery: time.Minute})
	v.cluster.RunFor(6 * time.Minute)
	a.Kill()
	advice := regexp.MustCompile(`--up-to (epoch-0+/base-000001/[\d/]+)`).FindStringSubmatch(a.log.String())
	must.Equal(v.cluster.t, advice != nil && strings.Contains(a.log.String(), "dropped an old base"), true)
	return must.Get(v.readAt(advice[1]))
}

func TestABaseWithTheLastCopyOfAVersionStays(t *testing.T) {
	t.Run("damaged contents", func(t *testing.T) {
		c := newCluster(t)
		v, pieces := c.newVault(), c.sealedVersions(5, 100<<10)
		v.follow(keepAll).Kill()
		each(c.nodes, func(s *server) { s.rotInLog(pieces[4]) })
		c.restoreFrom(v.outliveFirstBase())
		must.Equal(t, c.unreadable(5), 0)
	})
	t.Run("a hole", func(t *testing.T) {
		c := newChronicle(t)
		v := c.newVault()
		v.follow(keepAll).Kill()
		c.leaveOnlyA(c.all[7])
		d := c.newDesk()
		c.switchTo(c.writeFolders(d, d.backUp(true)))
		v.outliveFirstBase()
	})
}

func TestAnArchiveWhoseSignerANewCADoesNotListIsReadOnlyIfTheAdminSaysSo(t *testing.T) {
	c := newCluster(t)
	v := c.newVault()
	v.follow(keepAll).Kill()
	read := func(ca *pki.CA, trust bool) (err error) {
		c.NewMachine("desk").Do(adminID, patience, func(p *machine.Process) {
			var base *archive.Base
			if base, err = archive.Open(p.Context(), p, v.store, ca, archive.TrustFormerCA(trust)); err == nil {
				err = base.Read(p.Context(), archive.Sink{})
			}
		})
		return err
	}
	next := must.Get(c.issuer.CA.Successor(nil, machine.Epoch)).CA
	must.Equal(t, errors.Is(read(next, false), archive.ErrFormerCA), true)
	must.Do(read(next, true))
	must.Fail(t, read(must.Get(next.Successor(nil, machine.Epoch)).CA, true), "no node of this cluster")
}

func TestAShardThatIsLostDuringAHandoverHidesNoOtherShardsCommits(t *testing.T) {
	c := newChronicle(t, withShards(2), func(m *pb.ClusterMap) { m.Shards[2].Members = []*pb.Member{m.Shards[2].MemberOn(3)} })
	in := func(shard uint32) int {
		return slices.IndexFunc(c.verdicts, func(v ledgerlock.Verdict) bool { return v.Receipt.Shard == shard })
	}
	v := c.newVault()
	a := v.follow(archive.Config{Keep: keepAll.Keep, BaseEvery: 5 * time.Second})
	for strings.Count(a.log.String(), "the base is ready") < 2 {
		c.put(in(2))
		c.RunFor(10 * time.Millisecond)
	}
	a.Kill()
	for _, name := range v.names() { // This leaves the first base closed, and the second behind it.
		if strings.Contains(name, "base-000002") && !strings.HasSuffix(name, "/001") {
			v.replace(name, nil)
		}
	}
	closedAt := v.read().Backup.Parts[1].Log.LastIndex
	c.c.kill()
	v.follow(keepAll)
	c.put(in(1))
	c.RunFor(patience)
	u := v.read()
	must.Equal(t, u.Backup.Parts[0].Log.LastIndex >= c.verdicts[in(1)].Receipt.Index, true)
	must.Equal(t, u.Backup.Parts[1].Log.LastIndex, closedAt)
	c.restoreFrom(u)
}
