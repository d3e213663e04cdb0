package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fixture that has a fleet also has what its archiver had written.
const fixtureArchive = "archive"

// startArchiver runs the archiver of "backup follow", with pages so small that a small cluster fills annexes. Stop lets it catch up first.
func (a *author) startArchiver() (stop func()) {
	t, store := a.t, a.openArchive(a.Path(fixtureArchive))
	a.ArchiveMarked = true
	config := archive.Config{Runtime: host.Real, Store: store, Logger: slog.New(slog.DiscardHandler), Keep: time.Hour, PageBytes: 4 << 10}
	a.Level4.ArchivePlace = a.Path(fixtureArchive)
	config.Place = a.Level4.ArchivePlace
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

// openArchive opens a directory with the state directory of the fixture's archiver.
func (c cluster) openArchive(dest string) backup.Store {
	state := c.member("archiver").state
	return must(place.OpenArchive(dest, func() (string, error) { return state, nil }, false))
}

// checkArchiveMark requires that the archiver's record refuses a directory without its mark. The record is named after
// the archive's path, so this renames it, and extendArchive then has to find the mark.
func (c cluster) checkArchiveMark() {
	t, empty := c.t, c.t.TempDir()
	nameRecordAfter := func(dest string) {
		record := must(filepath.Glob(c.fleetPath("archiver", "state", "archive-*")))[0]
		check(t, os.Rename(record, filepath.Join(filepath.Dir(record), fmt.Sprintf("archive-%x", sha256.Sum256([]byte(must(host.Abs(dest))))))))
	}
	nameRecordAfter(empty)
	if _, err := c.openArchive(empty).Open(t.Context(), "any"); !strings.Contains(fmt.Sprint(err), "--new-base") {
		t.Errorf("a directory without the archive's mark gives %v", err)
	}
	nameRecordAfter(c.Path(fixtureArchive))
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
	args := []string{"--from", old.Path(fixtureArchive), "--root-keys", keys}
	if _, err := os.Stat(old.Path(adminrecord.DevelopmentDir)); err == nil { // The map may name the directory in which the fixture was made.
		args = append(args, "--record", old.Path(adminrecord.DevelopmentDir))
	}
	restored := survivor.restored(args...)
	f.checkAll(restored)
	restored.admin().holds("store/late/note", "joined")
	restored.admin().run(ok, "clients").says("a1", "late", "revoked")
	check(old.t, restored.Close())
}
