package scenario

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// restoreThinly is restoreFrom, and leaves out the contents that the cluster had dropped, as far as a retention would too.
func (c *cluster) restoreThinly(u unpacked, retention time.Duration) {
	d := c.newDesk()
	d.Do(adminID, patience, func(p *machine.Process) {
		source := &rescue.Archive{Base: must.Get(archive.OpenAt(p.Context(), p, u.store, c.issuer.CA, u.Name))}
		pass, all := rescue.Pass{Runtime: p, Parts: source.Backup.Parts, Retention: retention}, []*rescue.Census(nil)
		for _, census := range must.Get(pass.WriteSeeds(p.Context(), source, p.Dir(d.disk))) {
			all = append(all, &census)
		}
		must.Do(pass.ThinSeeds(p.Context(), backup.InDir(p.Dir(d.disk)), all))
	})
	c.switchTo(c.writeFoldersWith(d, u.Backup, u.access, func(access *rescue.Access) { access.Proven = true }))
}

func TestContentsStayDroppedOnlyIfTheClusterHadDroppedThem(t *testing.T) {
	contentsStayDropped(t, func(c *chronicle, _ *vault, u unpacked, retention time.Duration) { c.restoreThinly(u, retention) })
}

func TestNodesThatFetchDropOnlyWhatTheClusterHadDropped(t *testing.T) {
	contentsStayDropped(t, (*chronicle).fetchThinly)
}

func contentsStayDropped(t *testing.T, restore func(*chronicle, *vault, unpacked, time.Duration)) {
	const retention, lag = 20 * time.Second, 25 * time.Second // A sweep may be so late.
	for _, scene := range []struct{ kept, asked time.Duration }{
		{retention, retention},
		{retention, time.Millisecond}, // So it is if a clock has jumped ahead.
		{retention, 2 * retention},
		{1000 * time.Hour, retention},
	} {
		c := newChronicle(t, withShards(4))
		c.retainContents(scene.kept)
		v := c.newVault()
		v.follow(keepAll)
		for range 30 {
			c.put(c.Rand.IntN(4), c.Rand.IntN(len(c.verdicts)))
			c.RunFor(3 * time.Second)
		}
		u, lasts := v.read(), max(scene.kept, scene.asked)
		restore(c, v, u, scene.asked)
		k, dropped, replaced := c.newClient(), 0, map[string]time.Time{}
		for i := len(c.all) - 1; i >= 0; i-- {
			version := c.all[i]
			_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) {
				return k.GetVersion(ctx, version.Object, version.Receipt.Version)
			}).wait()
			switch at, isReplaced := replaced[version.Object]; {
			case !isReplaced || time.UnixMilli(u.Backup.TakenMs).Sub(at) < lasts:
				must.Do(err)
			case time.UnixMilli(u.Backup.TakenMs).Sub(at) > lasts+lag:
				must.Equal(t, errors.Is(err, ledgerlock.ErrDropped), true)
				dropped++
			}
			replaced[version.Object] = version.Receipt.Time
		}
		must.Equal(t, dropped > 0, scene.kept == retention)
	}
}

func TestANewBaseIsMadeOnceTheChangesOutweighTheLastIfARetentionDropsAny(t *testing.T) {
	c := newChronicle(t)
	v, config := c.newVault(), archive.Config{Keep: keepAll.Keep, LeastChanges: 1}
	// double commits until the base has grown so, and restarts the follower halfway.
	double := func() (log string) {
		a, ready := v.follow(config), v.read().Bytes
		for restarted := false; v.read().Bytes < 2*ready+ready/4 && v.bases() == "0/1"; c.RunFor(shortLag) {
			if c.put(0); !restarted && v.read().Bytes > ready+ready/2 {
				a.Kill()
				a, restarted = v.follow(config), true
			}
		}
		a.Kill()
		return a.log.String()
	}
	double()
	must.Equal(t, v.bases(), "0/1")

	v = c.newVault()
	c.retainContents(time.Hour)
	must.Equal(t, strings.Contains(double(), "the changes outweigh the last one"), true)
	v.follow(archive.Config{Keep: keepAll.Keep})
	must.Equal(t, v.bases(), "0/1 0/2")
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}
