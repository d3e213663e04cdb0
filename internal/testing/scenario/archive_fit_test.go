package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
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

// The follower may be away for longer than the retention. What the archive has missed then stays dropped, with all before it.
func TestARestoreWithALongerHistoryRetentionBringsRecordsBack(t *testing.T) {
	for _, misses := range []bool{false, true} {
		c := newChronicle(t, withShards(4))
		v := c.newVault()
		follower := v.follow(keepAll)
		operator := c.officer()
		get(operator, func(ctx context.Context) (*admin.RetentionStatus, error) {
			return operator.Admin().SetRetention(ctx, func(r *admin.Retention) { r.History = 20 * time.Second })
		})
		age := func() (first ledgerlock.Verdict) {
			for i := range 20 {
				c.put(0)
				if i == 0 {
					first = c.verdicts[0]
				}
				c.RunFor(3 * time.Second)
			}
			return first
		}
		read := func(version ledgerlock.Verdict) error {
			k := c.newClient()
			defer k.process.Kill()
			_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) {
				return k.GetVersion(ctx, version.Object, version.Receipt.Version)
			}).wait()
			return err
		}
		if misses {
			follower.Kill()
		}
		early := age()
		if misses {
			v.follow(keepAll)
		}
		late := age()
		must.Equal(t, errors.Is(read(late), ledgerlock.ErrDropped), true)
		f := c.newFetchers(v, 3)
		f.keepsHistory = true
		plan := f.plan(v.read().Name, 0)
		must.Do(f.fetch(plan, 0))
		f.begin(plan, 0)
		c.RunFor(time.Minute)
		must.Do(read(late))
		if misses {
			must.Equal(t, errors.Is(read(early), ledgerlock.ErrDropped), true)
			must.Equal(t, len(c.auditFinds()), 0)
		} else {
			c.lacksExactly(nil)
		}
	}
}

// Each read takes 100 ms of simulated time, so reading the segments that have changes in turn would take 4 s.
func TestAnArchivesAccessLogIsSearchedSideBySide(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(keepAll)
	for i := range 40 {
		must.Get(c.officer().revoke(fmt.Sprint("stolen-", i)).wait())
		c.RunFor(time.Second)
		c.put(0)
		c.RunFor(time.Second)
	}
	want := v.read().access
	must.Equal(t, true, c.newDesk().Do(adminID, time.Minute, func(p *machine.Process) {
		distant := objects.Unreliable(p, v.store, &objects.Conditions{Delay: 100 * time.Millisecond})
		base := must.Get(archive.Open(p.Context(), p, distant, c.issuer.CA))
		began := p.Elapsed()
		got := must.Get(base.AccessLog(p.Context(), func() {}))
		must.Equal(t, len(got) >= 40 && slices.EqualFunc(got, want, bytes.Equal), true)
		if took := p.Elapsed() - began; took > 2*time.Second {
			t.Errorf("the search took %s", took)
		}
	}))
}
