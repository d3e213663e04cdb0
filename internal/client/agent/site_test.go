//go:build unix

package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	within = 8 * time.Second
	noFile = "(no file)"
)

// site runs the agent's loop on real files, with a stand-in for the cluster and for the hook. It needs a synctest bubble.
// The hook goes by words in the contents: "fails", "hangs", "reboots" the machine, "restarts" it once, or "cuts" the link, at once or "soon".
// It takes 3 s if they say "slow". Then it goes by the file as it is at its end, as one does that waits for an application's health.
// The check, if there is one, refuses "invalid" contents.
type site struct {
	t             *testing.T
	root          string
	disk          volatileDisk
	isDir         bool // Each version is then a bundle, whose files all have its text.
	confirmWithin time.Duration
	checkTakes    time.Duration // This is 0 for no check.
	when          func() error  // This is nil for no --when.
	log           []string      // This tells what happened, for a failure's message.

	moments   int
	cuts      map[int]cut
	edits     bool // The file may be edited, or the disk full, at any moment, so the record need not account for the file after a cut.
	onCut     func()
	onHook    func()
	onMoment  func() // This may be nil.
	wanted    func() bool
	onInstall func(Version)

	hooks   []string       // These are the contents that each run of the hook has found.
	runs    map[string]int // This counts them by their version's variable.
	starts  int            // This counts them from before their first moment.
	report  []byte
	outcome fleet.Outcome // This is the report's newest.
	agent   *driver
	newest  chan offer

	mu          sync.Mutex // This guards the cluster's fields below.
	chain       []offer
	epoch, told uint32
	withdrawals int64
	halted      bool
	linkCut     bool
	dialsFail   bool      // Only the connection that is open works, until the hook runs on contents that don't say "blocks".
	sparedUntil time.Time // A link that is cut works until then.
	downUntil   time.Time
	offered     bool    // The running agent has had an offer, which has not been withdrawn.
	had         version // This is that offer's version.
	recorded    uint32  // This is the epoch of the record's version at the agent's start.
}

// cut is a way to stop an agent.
type cut string

const (
	killed     cut = "a kill"
	losesBytes cut = "a power cut that loses unsynced bytes"
	losesEtc   cut = "a power cut that also loses names beside the file"
	losesState cut = "a power cut that also loses names in the state directory"
)

func newSite(t *testing.T) *site {
	s := &site{t: t, root: must.Get(filepath.EvalSymlinks(t.TempDir())), epoch: 1, runs: map[string]int{}, onCut: func() {}, onHook: func() {}, onInstall: func(Version) {}}
	s.disk = volatileDisk{dirs: map[string]*volatileDir{}, moment: s.moment, flushed: map[uint64]bool{}}
	must.Do(os.Mkdir(s.root+"/etc", 0o700))
	must.Do(os.MkdirAll(s.recordsFolder(), 0o700))
	return s
}

func (s *site) path() string { return s.root + "/etc/config" }

func (s *site) recordsFolder() string {
	return fmt.Sprintf("%s/state/agent/%.12x", s.root, sha256.Sum256([]byte(s.path())))
}

// bundleOf returns files whose names depend on their text, so that a mix of two bundles shows.
func bundleOf(text string) []byte {
	data := []byte(text)
	return must.Get(envelope.Bundle([]envelope.File{{Path: "main", Mode: 0o644, Data: data}, {Path: "more/" + text, Mode: 0o600, Data: data}}))
}

func (s *site) file() string {
	if s.isDir && exists(s.path()) {
		text, _ := os.ReadFile(s.path() + "/main")
		if len(text) == 0 || !bytes.Equal(must.Get(readTree(s.path())), bundleOf(string(text))) {
			return "a mix"
		}
		return string(text)
	}
	data, err := os.ReadFile(s.path())
	if err != nil {
		return noFile
	}
	return string(data)
}

// byHand changes the disk durably, behind the agent's back.
func (s *site) byHand(err error) {
	must.Do(err)
	clear(s.disk.dirs)
}

func (s *site) edit(contents string) {
	if !s.isDir {
		s.byHand(os.WriteFile(s.path(), []byte(contents), 0o600))
		return
	}
	etc := must.Get(os.OpenRoot(s.root + "/etc"))
	defer etc.Close()
	s.byHand(errors.Join(os.RemoveAll(s.path()), makeTree(etc, "config", bundleOf(contents), nil, func(*os.File) error { return nil })))
}

// snapshot saves "etc" or "state".
func (s *site) snapshot(folder string) (restore func()) {
	saved, path := s.t.TempDir(), filepath.Join(s.root, folder)
	must.Do(os.CopyFS(saved, os.DirFS(path)))
	return func() { s.byHand(errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(saved)))) }
}

// loseMirror leaves the disk as release 0.6 did between trials.
func (s *site) loseMirror() { s.byHand(os.RemoveAll(s.agent.target.folder())) }

// litter lists what lies beside the file, and in the recovery folder, but for the mirror.
func (s *site) litter() string {
	folder := s.agent.target.folder()
	all := slices.Concat(must.Get(filepath.Glob(s.root+"/etc/*")), must.Get(filepath.Glob(folder+"/*")))
	return strings.Join(slices.DeleteFunc(all, func(path string) bool {
		return path == s.path() || path == folder || path == s.agent.target.mirrorFile()
	}), ", ")
}

func (s *site) note(format string, args ...any) {
	s.disk.catchUp()
	s.log = append(s.log, fmt.Sprintf(format, args...))
}

func (s *site) expect(what string, got, want any) {
	if s.t.Helper(); got != want {
		s.t.Fatalf("%s: got %v, want %v, after:\n%s", what, got, want, strings.Join(s.log, "\n"))
	}
}

func (s *site) moment(name string) {
	s.disk.catchUp()
	if s.moments++; s.onMoment != nil {
		s.onMoment()
	}
	if s.cuts[s.moments] != "" {
		s.note("--- %s at moment %d: %s", s.cuts[s.moments], s.moments, name)
		s.onCut()
		panic(s.cuts[s.moments])
	}
}

// run lets the agent run for so long without a break, and starts it again after each.
func (s *site) run(d time.Duration) {
	for boots := 0; !s.boot(d); boots++ {
		s.expect("it reboots for ever", boots > 10, false)
	}
}

// runUntilQuiet runs the agent until a second after its report is as wanted.
func (s *site) runUntilQuiet(wanted func() bool) {
	s.wanted = wanted
	s.run(5 * time.Minute)
	s.wanted = nil
}

func (s *site) boot(d time.Duration) (lasted bool) {
	a := &driver{source: s, hookRunner: hookOf{s}, checkRunner: checkOf{s}, target: must.Get(findTarget(s.path())), Config: Config{
		Object: "config", File: s.path(), Hook: "hook", HookTimeout: 2 * time.Second, ConfirmWithin: s.confirmWithin, Report: "status",
		Installed: s.onInstall, Note: s.note,
		reached: func(step string) {
			if !strings.HasPrefix(step, "done") { // That one comes every second.
				s.moment(step)
			}
		},
	}}
	a.IsDir, a.target.isDir = s.isDir, s.isDir
	if s.when != nil {
		a.When, a.whenRunner = "when", whenOf{s}
	}
	if s.checkTakes > 0 {
		a.Check = "check"
	}
	a.records, a.reporter = must.Get(openRecords(s.root+"/state", "cluster", "config", &a.target)), &reporter{Config: a.Config}
	a.records.disk, a.target.disk = &s.disk, &s.disk
	s.agent, s.newest, s.offered, s.withdrawals, s.told = a, make(chan offer, 1), false, 0, 0
	ctx, cancel := context.WithTimeout(context.Background(), d)
	var following sync.WaitGroup
	defer func() {
		cancel()
		s.disk.events.Add(1) // An event may come during this wait.
		following.Wait()
		s.disk.catchUp()
		a.records.close()
		a.claim.release()
		switch how := recover().(type) {
		case nil:
		case cut:
			if how != killed {
				losesNames := func(path string) bool {
					return how != losesBytes && (how == losesEtc) == strings.HasPrefix(path, s.root+"/etc")
				}
				s.disk.loseTrees(s.root+"/etc", losesNames)
				s.disk.losePower(losesNames)
			}
			if !s.edits {
				s.checkDisk()
			}
		default:
			panic(how)
		}
	}()
	start, f := must.Get(a.open()), new(follower)
	f.resume(start.record, a.contents)
	s.recorded = f.recorded
	following.Go(func() {
		for time.Sleep(time.Millisecond); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if s.exchange(); s.wanted != nil && s.wanted() {
				defer time.AfterFunc(time.Second, cancel).Stop()
				<-ctx.Done()
			}
		}
	})
	a.newest = s.newest
	a.loop(ctx, start, nil)
	return true
}

// checkDisk checks what must hold after a cut at any moment.
func (s *site) checkDisk() {
	r, _, err := s.agent.records.load()
	s.expect("the record's error", err, nil)
	s.expect("the directory is a mix", s.file() == "a mix", false)
	sum := must.Get(s.agent.target.read(io.Discard))
	if last := r.lastPassed(); last != nil && !last.Contents.IsZero() && (r.installs() || r.trial() != nil || r.left() != nil) {
		t := &s.agent.target
		s.expect("the record's copy is there", t.copyNames()[last.Contents] != "" || isOriginal(t.path, last) || isOriginal(t.displaced(), last), true)
	}
	if w := r.wanted(); w != nil {
		isLeft := !r.Done && r.left() != nil && sum == r.left().Contents
		s.expect("the record accounts for the file", sum == w.Contents || r.installs() && sum == r.Next.Contents || isLeft, true)
	}
}

type hookOf struct{ *site }

func (s hookOf) run(cmd command, _ io.Writer, timeout time.Duration, started, meanwhile func()) error {
	s.disk.catchUp()
	contents := s.file()
	s.starts++
	started()
	s.moment("start the hook")
	s.note("the hook runs on %q, with %s", contents, cmd.Env[len(cmd.Env)-2])
	s.runs[cmd.Env[len(cmd.Env)-2]]++
	again := slices.Contains(s.hooks, contents)
	s.hooks = append(s.hooks, contents)
	s.locked(func() {
		s.dialsFail = s.dialsFail && strings.Contains(contents, "blocks")
		if s.linkCut = strings.Contains(contents, "cuts"); strings.Contains(contents, "soon") {
			s.sparedUntil = time.Now().Add(5 * time.Second)
		}
	})
	s.onHook()
	if strings.Contains(contents, "slow") {
		takes(3*time.Second, meanwhile)
		contents = s.file()
	}
	s.moment("end the hook")
	switch {
	case strings.Contains(contents, "reboots"), strings.Contains(contents, "restarts") && !again:
		panic(losesState)
	case strings.Contains(contents, "hangs"):
		time.Sleep(timeout)
		meanwhile()
		return errors.New("it was killed")
	case strings.Contains(contents, "fails"):
		return errors.New("exit status 1")
	}
	return nil
}

// takes stands for a command that runs for so long.
func takes(d time.Duration, meanwhile func()) {
	for ; d > lookEvery; d -= lookEvery {
		time.Sleep(lookEvery)
		meanwhile()
	}
	time.Sleep(d)
}

type checkOf struct{ *site }

func (s checkOf) run(cmd command, _ io.Writer, _ time.Duration, started, meanwhile func()) error {
	started()
	contents := string(must.Get(io.ReadAll(cmd.Stdin)))
	if takes(s.checkTakes, meanwhile); strings.Contains(contents, "invalid") {
		return errors.New("exit status 1")
	}
	return nil
}

func (s *site) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *site) commit(contents string) {
	s.locked(func() {
		v := version{Epoch: s.epoch, ID: must.Get(ledgerlock.ParseID("0199c82c-c000-7000-8000-000000000001"))}
		if len(s.chain) > 0 {
			v.Previous = s.chain[len(s.chain)-1].Hash
		}
		v.Head = ledgerlock.Head{Version: ledgerlock.Version(len(s.chain) + 1), Hash: ledgerlock.Hash{byte(s.epoch), byte(len(s.chain))}}
		o := offer{version: v, contents: []byte(contents), deleted: contents == noFile}
		if s.isDir {
			o.contents = bundleOf(contents)
		}
		s.chain = append(s.chain, o)
	})
}

// apply commits each version, and lets the agent deal with it.
func (s *site) apply(versions ...string) {
	for _, contents := range versions {
		s.commit(contents)
		s.run(30*time.Second + s.confirmWithin)
	}
}

// lose accepts the loss of all but the first versions.
func (s *site) lose(kept int) {
	s.locked(func() {
		s.chain, s.epoch, s.halted = s.chain[:kept], s.epoch+1, false
		if s.reachable() {
			s.tellOfLoss()
		}
	})
}

// tellOfLoss withdraws every offer, unless the agent has heard of the last loss.
func (s *site) tellOfLoss() {
	if s.epoch > max(s.recorded, s.told, 1) {
		s.told, s.withdrawals, s.offered = s.epoch, s.withdrawals+1, false
	}
}

func (s *site) outage(d time.Duration) { s.locked(func() { s.downUntil = time.Now().Add(d) }) }

func (s *site) reachable() bool {
	return (!s.linkCut || time.Now().Before(s.sparedUntil)) && !time.Now().Before(s.downUntil)
}

// exchange does the work of the follower and the reporter.
func (s *site) exchange() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.reachable() || s.halted || len(s.chain) == 0 {
		return
	}
	s.tellOfLoss()
	if head := s.chain[len(s.chain)-1]; !s.offered || head.Head != s.had.Head {
		select {
		case <-s.newest:
		default:
		}
		s.agent.reporter.noteHead(head.Head)
		head.withdrawals, s.had, s.offered = s.withdrawals, head.version, true
		s.newest <- head
	}
	r := s.agent.reporter
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.owes() {
		return
	}
	if next, err := r.extend(s.report, news{r.owed, r.standing}); err == nil {
		s.report, s.outcome = next, fleet.ParseReport(next, "config")[0]
	}
	r.owed, r.owesStanding = nil, false
}

// reported is the newest outcome in the report.
func (s *site) reported() string {
	o := s.outcome
	text := strings.TrimSpace(fmt.Sprint(o.Version, " ", o.Status, " ", o.Step))
	if o.RolledBack {
		text += fmt.Sprint(", back to ", o.BackTo)
	}
	return text
}

func (s *site) applied() int { return int(fleet.LastApplied(fleet.ParseReport(s.report, "config"))) }

// ask waits until the cluster can be reached.
func (s *site) ask(ctx context.Context, answer func()) (err error) {
	for reached := false; !reached; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(70 * time.Millisecond):
		}
		s.locked(func() {
			if reached = s.reachable(); reached && s.halted {
				err = ledgerlock.ErrRolledBack
			} else if reached {
				answer()
			}
		})
	}
	return err
}

func (s *site) withdrawn() (n int64) {
	s.locked(func() { n = s.withdrawals })
	return n
}

func (s *site) lastLoss() (epoch uint32) {
	s.locked(func() { epoch = s.told })
	return epoch
}

func (s *site) connect(ctx context.Context) (head ledgerlock.Head, err error) {
	fails := false
	if err = s.ask(ctx, func() { head, fails = s.chain[len(s.chain)-1].Head, s.dialsFail }); fails {
		return ledgerlock.Head{}, errors.New("connection refused")
	}
	return head, err
}

func (s *site) readHead(ctx context.Context) (head ledgerlock.Head, err error) {
	err = s.ask(ctx, func() { head = s.chain[len(s.chain)-1].Head })
	return head, err
}

func (s *site) has(ctx context.Context, head ledgerlock.Head) (has bool, err error) {
	err = s.ask(ctx, func() { has = slices.ContainsFunc(s.chain, func(o offer) bool { return o.Head == head }) })
	return has, err
}

func (s *site) fetch(ctx context.Context, version ledgerlock.Version) (o offer, err error) {
	missing := ledgerlock.ErrNotFound
	err = s.ask(ctx, func() {
		if int(version) <= len(s.chain) {
			o, missing = s.chain[version-1], nil
		}
	})
	return o, cmp.Or(err, missing)
}

// ends checks the file, the hook's runs since the last call, and the report.
func (s *site) ends(file, hooks, report string) {
	s.t.Helper()
	s.expect("the file", s.file(), file)
	s.expect("the hook's runs", strings.Join(s.hooks, ", "), hooks)
	s.expect("the report", s.reported(), report)
	s.hooks = nil
}
