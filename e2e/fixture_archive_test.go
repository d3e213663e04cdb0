package e2e

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fixture that has a fleet also has what its archiver had written.
const fixtureArchive = "archive"

// startArchiver runs the archiver of "backup follow", with pages so small that a small cluster fills annexes. Stop lets it catch up first.
func (a *author) startArchiver() (stop func()) {
	t, store := a.t, must(place.Open(a.Path(fixtureArchive)))
	config := archive.Config{Runtime: host.Real, Store: store, Logger: slog.New(slog.DiscardHandler), Keep: time.Hour, PageBytes: 4 << 10}
	newClient(t, must(ledgerlock.LoadProfile(a.member("archiver").profile)), func(s *setup.Client) {
		s.OnPool = func(pool *link.Pool, verifier *proof.Verifier) { config.Pool, config.Verifier = pool, verifier }
	})
	follower := archive.NewFollower(config)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := follower.Run(ctx); ctx.Err() == nil {
			t.Errorf("the archiver has ended: %v", err)
		}
	})
	catchUp := func() {
		began := time.Now()
		eventually(t, "the archive is current", func() bool {
			waited, status := time.Since(began), follower.Status()
			return !status.WholeUntil.IsZero() && status.Lag < waited
		})
	}
	catchUp()
	return func() {
		catchUp()
		cancel()
		running.Wait()
		if len(must(filepath.Glob(a.Path(fixtureArchive+"/*/*/*/*.*")))) == 0 {
			t.Fatal("the archive has no annex")
		}
	}
}

// extendArchive has this build's archiver go on with the fixture's base, however old that is.
func (c cluster) extendArchive() {
	dest := c.Path(fixtureArchive)
	c.admin().run(ok, "backup", "verify", dest)
	bases := must(filepath.Glob(dest + "/*/base-*"))
	follower := c.member("archiver").archiveTo(dest, "--base-every", fixtureTerm)
	follower.catchesUp()
	follower.terminate()
	if now := must(filepath.Glob(dest + "/*/base-*")); !slices.Equal(now, bases) {
		c.t.Errorf("the archiver did not go on with %v: %s", bases, follower)
	}
}

// checkArchive makes a new cluster from that base, which must give the same answers, and have what came after them.
func (f *facts) checkArchive(old cluster) {
	survivor, keys := old.offSite()
	restored := survivor.restored("--from", old.Path(fixtureArchive), "--root-keys", keys)
	f.checkAll(restored)
	restored.admin().holds("store/late/note", "joined")
	restored.admin().run(ok, "clients").says("a1", "late", "revoked")
	check(old.t, restored.Close())
}
