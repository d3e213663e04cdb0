// Package agent keeps a file equal to an object's verified head, and runs a hook after each change.
//
// A machine with no I/O and no clock makes every decision (machine.go), and a driver takes its actions (driver.go).
// The machine's record has one list of versions, from which one function picks what the file should hold (versions.go).
//
// The file may be a directory, which only the driver knows (tree.go).
//
// A new version must first be admitted (admit.go), and may need an approval (trust.go) and a time (window.go). It must then still be the head.
// A change then takes four steps, and the power may fail between any two (keep.go):
//
//  1. The record names the new version (record.go).
//  2. The file is replaced (file.go).
//  3. The hook runs (hook.go).
//  4. The record says done.
//
// So the file is given only what the record names. The hook's last run is always after the file's last change, and is
// repeated only if step 4 was not reached. The version is on trial until the hook, and the link if that is tested, have passed.
// If it fails, the agent goes back to the last good one, by the same four steps (trial.go), with a copy from beside the file (copy.go).
// No other older version is written over the file, not even after a loss (loss.go).
// What became of each version (report.go) is committed to the report, if there is one (reporter.go).
package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Config says what an agent keeps.
type Config struct {
	Profile      *ledgerlock.Profile
	ProfileFile  string // The profile was read from this path, which may go through links.
	Object, File string
	IsDir        bool // File is a directory, and each version is a bundle of its files.
	StateDir     string
	Roots        *approval.Roots // Only what these have had approved is installed. It is nil to trust the cluster.
	TrustFile    string          // The roots were read from this.
	Heartbeat    time.Duration
	// Patience is how long the agent may be unable to follow the object before it exits. It is 0 for ever.
	Patience time.Duration

	Check, When, Hook string        // These are shell commands. An empty one is not run.
	HookTimeout       time.Duration // This limits the other commands too.
	HookOutput        io.Writer     // A write to this must not wait, or the hook waits too.
	// ConfirmWithin is how soon after the hook a new connection must reach the cluster, for a new version to stay. It is 0 for no such test.
	ConfirmWithin time.Duration
	// Report is the object to commit each version's outcome to. It is empty for none.
	Report string
	// Compressed has the reports compressed.
	Compressed bool

	// Installed is called each time that the file has been given a version.
	Installed func(Version)
	// Idle, unless it is nil, is called once a few seconds have passed since the start, or since the latest version came.
	Idle func()
	// Note tells the operator something. Trouble is as for ledgerlock.OnTrouble. Both may be called concurrently.
	Note    func(format string, args ...any)
	Trouble func(cause error)

	reached func(step string) // This lets tests kill the agent.
}

// Version is the version that the file is to hold.
type Version struct {
	Object string `json:"object"`
	File   string `json:"file"`
	version
}

// Run runs an agent until ctx ends, lets a hook that is running finish, and returns the cause.
// It ends sooner only for a mistake at the start, or once its patience has run out.
// It reaps every child of the process.
func Run(ctx context.Context, c Config) (err error) {
	d := &driver{Config: c, checkRunner: new(runner), whenRunner: new(runner), hookRunner: new(runner)}
	if err := errors.Join(checkSystem(), c.checkReport()); err != nil {
		return err
	}
	if err := c.checkRights(ctx); err != nil {
		return err
	}
	if d.target, err = findTarget(c.File); err != nil {
		return err
	}
	d.File, d.target.isDir = d.target.path, c.IsDir
	if c.IsDir {
		if err := d.prepareForTrees(); err != nil {
			return err
		}
	}
	if c.Check != "" {
		d.prepareForChecks()
	}
	if d.records, err = openRecords(c.StateDir, c.Profile.Credentials.CA.Cluster.String(), c.Object, &d.target); err != nil {
		return err
	}
	defer d.records.close()
	d.records.client = c.Profile.Credentials.Identity.Name
	if c.ConfirmWithin > 0 && host.InMemory(d.records.path) && !host.InMemory(filepath.Dir(d.File)) {
		return fmt.Errorf("a reboot would empty the state directory %s and keep %s, so the agent could not go back from a change that cuts it off: "+
			"put --state on the file's own file system", c.StateDir, d.File)
	}
	if err := d.claim.hold(d.File); err != nil {
		return err
	}
	defer d.claim.release()
	start, err := d.open()
	if err != nil {
		return err
	}
	if err := d.target.checkReplaceable(); err != nil {
		return fmt.Errorf("cannot ever replace %s: %w", d.File, err)
	}
	if c.IsDir && start.record.wanted() == nil && !start.record.installs() {
		if err := checkFitsBundle(d.File); err != nil {
			return err
		}
	}

	// Its proofs are its own. A loss that it passes must still reach an application that shares the state directory.
	f := &follower{Config: d.Config, proofs: d.records.proofs(), newest: make(chan offer, 1)}
	f.resume(start.record, d.contents)
	f.base = d.records.withHeader(f.had, f.base)
	if err := f.newClient(); err != nil {
		return err
	}
	if err := f.checkProofs(ctx); err != nil {
		return errors.Join(err, f.client.Load().Close())
	}
	var following sync.WaitGroup
	defer following.Wait()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	d.source, d.newest = f, f.newest
	d.reporter = &reporter{Config: d.Config, follower: f, wake: make(chan struct{}, 1), changed: make(chan struct{}, 1)}
	f.onHead = d.reporter.noteHead
	following.Go(func() { end(f.run(ctx)) })
	following.Go(func() { d.reporter.run(ctx) })
	following.Go(func() { d.reporter.showArrears(ctx) })

	childEnded := make(chan os.Signal, 1)
	notifyOfChildren(childEnded)
	defer signal.Stop(childEnded)
	d.loop(ctx, start, childEnded)
	return context.Cause(ctx)
}

// prepareForTrees refuses a directory whose replacement would take this agent's files along, or another's.
func (d *driver) prepareForTrees() error {
	if err := errors.Join(checkTrees(), d.target.checkUnlinked()); err != nil {
		return err
	}
	key := d.Profile.KeyFile
	if key != "" && !filepath.IsAbs(key) {
		key = filepath.Join(filepath.Dir(d.ProfileFile), key)
	}
	program, _ := os.Executable() // Without /proc, nothing tells where that lies.
	for _, own := range [][2]string{
		{"state directory", d.StateDir}, {"profile", d.ProfileFile}, {"key", key}, {"trust file", d.TrustFile}, {"program", program}, {"working directory", "."},
	} {
		if own[1] != "" && isWithin(own[1], d.File) {
			return fmt.Errorf("the agent replaces all that is in %s, so its %s must be elsewhere", d.File, own[0])
		}
	}
	return checkNoneKeptWithin(d.File)
}

// isWithin reports whether a path, which need not exist yet, leads through a directory.
func isWithin(path, dir string) bool {
	path, _ = filepath.Abs(path)
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		if real, err := filepath.EvalSymlinks(path); path == dir || err == nil && strings.HasPrefix(real+"/", strings.TrimSuffix(dir, "/")+"/") {
			return true
		}
	}
	return false
}

// sleep waits for d, and reports whether ctx is still alive.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// checkRights refuses a profile that can't read the object or write the report, even after a renewal.
func (c *Config) checkRights(ctx context.Context) error {
	who := &c.Profile.Credentials.Identity
	if c.denial(who) == nil {
		return nil
	}
	var seek setup.SeekRights
	client, err := ledgerlock.New(c.Profile, ledgerlock.WithStateDir(c.StateDir), func(s *setup.Client) {
		s.OnRights = func(given setup.SeekRights) { seek = given }
	})
	if err != nil {
		return err
	}
	defer client.Close()
	return c.denial(seek(ctx, func(who pki.Identity, _ string) bool { return c.denial(&who) == nil }, c.Object))
}

func (c *Config) denial(who *pki.Identity) error {
	switch {
	case !who.CanRead(c.Object):
		return fmt.Errorf("%w: %s may not read %q", ledgerlock.ErrDenied, who, c.Object)
	case c.Report != "" && !who.CanWrite(c.Report):
		return fmt.Errorf("%w: %s may not write the report %q: enroll it with --write for that name", ledgerlock.ErrDenied, who, c.Report)
	}
	return nil
}
