package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

func TestADirectoryIsNeverAMixWheneverThePowerIsCut(t *testing.T) {
	for _, st := range []story{stories[0], stories[3], stories[8], stories[9]} {
		spread.Run(t, st.name, func(t *testing.T) {
			for at := range st.play(t, breaks{isDir: true}) {
				all := st.breaksAt(at + 1)
				if !*everyCut {
					all[0].cuts[at+1] = losesEtc
				}
				for _, b := range all {
					b.isDir = true
					st.play(t, b)
				}
			}
		})
	}
}

func TestEveryKindOfDriftIsRepairedAndReported(t *testing.T) {
	for says, drift := range map[string]func(dir string) error{
		`"main" was changed`:            func(dir string) error { return os.Chmod(dir+"/main", 0o666) },
		`"more/good" was changed`:       func(dir string) error { return os.WriteFile(dir+"/more/good", []byte("evil"), 0) },
		`"main" was removed`:            func(dir string) error { return os.Remove(dir + "/main") },
		`"more/good" was removed`:       os.RemoveAll,
		`"more" was added or changed`:   func(dir string) error { return os.Chmod(dir+"/more", 0o777) },
		`"empty" was added or changed`:  func(dir string) error { return os.Mkdir(dir+"/empty", 0o755) },
		`"link" was added`:              func(dir string) error { return os.Symlink("/etc", dir+"/link") },
		`"pipe" was added`:              func(dir string) error { return syscall.Mkfifo(dir+"/pipe", 0o600) },
		`"a\n\xff" was added`:           func(dir string) error { return os.WriteFile(dir+"/a\n\xff", nil, 0o644) },
		`"large.log" was added`:         func(dir string) error { return os.WriteFile(dir+"/large.log", make([]byte, 2<<20), 0o644) },
		`".ledgerlock-modes" was added`: func(dir string) error { return os.WriteFile(dir+"/"+envelope.ModesFile, nil, 0o644) },
	} {
		atSite(t, 0, func(s *site) {
			s.isDir = true
			s.apply("good")
			s.byHand(drift(s.path()))
			s.run(3 * time.Second)
			s.run(3 * time.Second) // A restart does not withdraw the news.
			s.ends("good", "good, good", "1 applied")
			s.expect("the report has "+says+" in "+s.outcome.Repaired, strings.Contains(s.outcome.Repaired, says), true)
			s.expect("what lies beside it", s.litter(), "")
		})
	}
}

func TestADirectoryThatALinkLeadsToIsLeftAlone(t *testing.T) {
	const refusal = "give --dir the real path"
	d, backup := offlineDir(t), t.TempDir()+"/backup"
	must.Do(d.target.checkUnlinked())
	must.Do(errors.Join(os.Rename(d.File, backup), os.WriteFile(backup+"/precious", nil, 0o600), os.Symlink(backup, d.File)))
	must.Equal(t, d.target.followLinks(), false)
	must.Fail(t, d.write(t.Context(), writeFile{}).err, refusal)
	must.Equal(t, exists(backup+"/precious"), true)

	d.target = must.Get(findTarget(d.File)) // The agent starts again.
	d.target.isDir = true
	must.Fail(t, d.prepareForTrees(), refusal)
}

func TestGoingBackRestoresTheFactorysLinksModesAndOwners(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.isDir = true
		s.edit("factory")
		dir := s.path()
		s.byHand(errors.Join(os.Symlink("../elsewhere", dir+"/more/link"), os.Mkdir(dir+"/empty", 0o500), os.Chmod(dir+"/more", 0o750|os.ModeSetgid), os.Chmod(dir, 0o751)))
		_ = os.Chown(dir+"/main", 4711, 4712) // Only root can.
		describe := func() (all string) {
			must.Do(filepath.Walk(dir, func(path string, info os.FileInfo, err error) error {
				to, _ := os.Readlink(path)
				all += fmt.Sprintln(path, info.Mode(), ownerOf(info), to)
				return err
			}))
			return all
		}
		factory := describe()
		s.apply("fails")
		s.expect("the report", s.reported(), "1 failed hook, back to 0")
		s.expect("the directory", describe(), factory)
		s.apply("good")
		s.expect("the directory", s.file(), "good")
		s.expect("its own mode", must.Get(os.Stat(dir)).Mode().Perm(), os.FileMode(0o751))
	})
}

func TestADirectoryGoesBackOnAFullDisk(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.isDir = true
		s.apply("good")
		s.onHook = func() { s.disk.full = true }
		s.apply("fails")
		s.expect("the directory", s.file(), "good")
		s.expect("the hook's last run", s.hooks[len(s.hooks)-1], "good")
	})
}

// offlineDir is offline for an agent that keeps a directory, and has applied a first version.
func offlineDir(t *testing.T) *driver {
	d := offline(t, "")
	d.IsDir, d.target.isDir, d.state.hooks = true, true, true
	d.give(t, 1, string(bundleOf("old")))
	return d
}

func TestTheCheckSeesTheNewDirectoryInPlaceAndCannotChangeTheRealOne(t *testing.T) {
	d := offlineDir(t)
	d.contents[ledgerlock.Hash{2}] = bundleOf("new")
	d.Check = `test "$(cat "$1/main" "$1"/more/*)" = newnew && : >"$1/main" && : >"$1/../beside"`
	must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	if d.prepareForChecks(); d.mayMount {
		d.Check = fmt.Sprintf(`cd '%s'; test "$(cat main more/*)" = newnew && rm -r main more`, d.File)
		must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	}
	must.Equal(t, string(must.Get(readTree(d.File))), string(bundleOf("old")))
	must.Equal(t, len(must.Get(os.ReadDir(filepath.Dir(d.File)))), 2) // The other is the recovery folder.
}

func withMount(from, to string, do func() error) error {
	return inNamespace(func() error {
		if err := bind(from, to); err != nil {
			return err
		}
		return do()
	})
}

func TestADirectoryWithAMountInItIsNotReplaced(t *testing.T) {
	d, data := offlineDir(t), t.TempDir()
	must.Do(os.WriteFile(data+"/precious", nil, 0o600))
	var refusal error
	err := withMount(data, d.File+"/more", func() error {
		refusal = d.target.replace(bundleOf("new"), func(string) {})
		return nil
	})
	if err != nil {
		t.Skip("this user may not mount")
	}
	must.Fail(t, refusal, "is a mount point")
	must.Equal(t, exists(data+"/precious"), true)
}

func TestAnAgentRefusesContentsOfTheOtherKind(t *testing.T) {
	bundle := bundleOf("a")
	for _, test := range []struct {
		isDir    bool
		contents []byte
		says     string
	}{{true, []byte("[]"), "single file"}, {true, nil, "single file"}, {false, bundle, "give the agent --dir"}, {false, bundle[:40], "damaged"}, {true, bundle[:40], "damaged"}} {
		o := (&Config{IsDir: test.isDir}).unpack(version{}, test.contents)
		must.Equal(t, strings.Contains(o.terms.unfit, test.says), true)
	}
}

// liveFactory makes a directory that no bundle could hold. Its program goes on writing to a log there.
func (s *site) liveFactory() (isBack func() bool) {
	s.isDir = true
	s.edit("factory")
	s.byHand(errors.Join(syscall.Mkfifo(s.path()+"/pipe", 0o600), os.WriteFile(s.path()+"/cache", make([]byte, 2<<20), 0o600)))
	log := must.Get(os.Create(s.path() + "/log"))
	s.t.Cleanup(func() { _ = log.Close() })
	s.onMoment = func() { must.Get(log.WriteString("x")) }
	factory := must.Get(os.Stat(s.path()))
	return func() bool {
		return os.SameFile(factory, must.Get(os.Stat(s.path()))) && exists(s.path()+"/pipe") && must.Get(os.Stat(s.path()+"/cache")).Size() == 2<<20
	}
}

func TestGoingBackBringsBackTheFactorysVeryDirectory(t *testing.T) {
	for _, firstRun := range []time.Duration{500 * time.Millisecond, 2 * time.Second, time.Minute} {
		atSite(t, 0, func(s *site) {
			isBack := s.liveFactory()
			for _, versions := range [][]string{{"fails"}, {"fails again", "fails too"}} {
				for _, contents := range versions {
					s.commit(contents)
					s.run(firstRun)
				}
				s.run(time.Minute)
				s.expect("it is back", isBack(), true)
				s.expect("the report", s.reported(), fmt.Sprint(len(s.chain), " failed hook, back to 0"))
				s.hooks = nil
				s.run(time.Minute)
				s.expect("the hook's runs for what its program writes", len(s.hooks), 0)
			}
			s.apply("good")
			s.ends("good", "good", "4 applied")
			s.expect("what is left", s.litter(), "")
		})
	}
}

func TestADirectoryThatHasReplacedTheFactorysIsTheNextWayBack(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.liveFactory()
		s.apply("fails")
		s.after(time.Second, func() { s.byHand(os.Rename(s.path(), s.root+"/old")); s.edit("by hand") })
		s.run(time.Minute)
		s.apply("fails again")
		s.expect("the directory", s.file(), "by hand")
	})
}

func TestADisplacedVersionThatHasChangedIsNotBroughtBack(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		atSite(t, 0, func(s *site) {
			s.isDir = true
			s.apply("good")
			s.duringHook(func() {
				s.byHand(os.WriteFile(s.agent.target.displaced()+"/main", []byte("changed"), 0))
				s.disk.full = isFull
			})
			s.apply("fails")
			s.expect("the directory", s.file(), "good")
			s.expect("the rejected tree is left", s.agent.target.copyNames()[sha256.Sum256(bundleOf("fails"))] != "" || exists(s.agent.target.displaced()), false)
		})
	}
}

// container starts a process with a directory mounted at another, and returns the path by which the test sees what it sees.
func container(t *testing.T, from, to string) (view string, stop func()) {
	cmd := exec.Command("sleep", "600")
	if withMount(from, to, cmd.Start) != nil {
		t.Skip("this user may not mount")
	}
	stop = func() { _ = cmd.Process.Kill(); _ = cmd.Wait() }
	t.Cleanup(stop)
	return fmt.Sprintf("/proc/%d/root%s", cmd.Process.Pid, to), stop
}

func TestAVersionThatAContainerDoesNotSeeIsNotApplied(t *testing.T) {
	d := offlineDir(t)
	view, stop := container(t, d.File+"/more", t.TempDir())
	d.give(t, 2, string(bundleOf("new")))
	must.Equal(t, d.state.trial() != nil && strings.Contains(d.state.keeper.failure, "still has the former directory mounted"), true)
	must.Equal(t, exists(view+"/old"), true)

	must.Do(d.write(t.Context(), writeFile{entry: *d.state.lastGood()}).err)
	must.Do(d.target.checkUnshown())
	must.Do(os.WriteFile(d.File+"/stray", nil, 0o600))
	must.Do(d.write(t.Context(), writeFile{entry: *d.state.lastGood()}).err)
	must.Do(d.target.tidyTrees(false))
	must.Fail(t, d.target.checkUnshown(), "mount the directory above")
	must.Equal(t, exists(view+"/old"), true) // A repair takes no files from it either.

	stop()
	must.Do(errors.Join(d.target.checkUnshown(), d.target.tidyTrees(false)))
	must.Equal(t, len(must.Get(os.ReadDir(filepath.Dir(d.File)))), 2)
}

// The sandbox of a systemd service mounts a directory over itself.
func TestAMountOverTheDirectoryItselfFailsNoVersion(t *testing.T) {
	d := offlineDir(t)
	view, _ := container(t, d.File, d.File)
	d.give(t, 2, string(bundleOf("new")))
	must.Equal(t, d.state.Done && exists(view+"/more/new"), true)
}

func TestAFirstBundleOpensUpNoFile(t *testing.T) {
	for closed, want := range map[string]string{"": "1 applied", "main": "1 failed write", "more/good": "1 applied", ".": "1 applied"} {
		atSite(t, 0, func(s *site) {
			s.isDir = true
			s.edit("good")
			must.Do(os.Chmod(s.path(), 0o755))
			if closed != "" {
				must.Do(os.Chmod(filepath.Join(s.path(), closed), 0o700))
			}
			s.apply("good")
			s.expect("the report", s.reported(), want)
		})
	}
	dir := t.TempDir()
	must.Do(errors.Join(os.Chmod(dir, 0o750), os.Mkdir(dir+"/tls", 0o700), os.WriteFile(dir+"/tls/key", nil, 0o644)))
	must.Equal(t, isClosed(dir, must.Get(os.Stat(dir)), "tls/key"), true)
}

func TestAnAgentRefusesADirectoryThatHoldsItsOwnFiles(t *testing.T) {
	d, elsewhere := offlineDir(t), t.TempDir()
	must.Do(errors.Join(os.WriteFile(elsewhere+"/profile", nil, 0o600), os.Symlink(elsewhere+"/profile", d.File+"/link")))
	d.Profile, d.ProfileFile = &ledgerlock.Profile{KeyFile: "key"}, elsewhere+"/profile"
	must.Do(d.prepareForTrees())
	for _, key := range []string{d.File + "/key", must.Get(filepath.Rel(elsewhere, d.File+"/key"))} {
		d.Profile.KeyFile = key
		must.Fail(t, d.prepareForTrees(), "its key must be elsewhere")
	}
	d.ProfileFile = d.File + "/link"
	must.Fail(t, d.prepareForTrees(), "its profile must be elsewhere")
}

func TestOnlyOneAgentKeepsAPathWithinADirectory(t *testing.T) {
	d := offlineDir(t)
	inner, path := new(claim), d.File+"/more/old"
	must.Fail(t, inner.hold(path), "another agent already keeps "+d.File)
	must.Fail(t, Hold(path), "give that directory")
	d.claim.release()
	must.Fail(t, Hold(path), "give that directory")
	must.Fail(t, Retry(path), "give that directory")
	must.Do(inner.hold(path))
	defer inner.release()
	must.Fail(t, checkNoneKeptWithin(d.File), "another agent already keeps "+path)
}

func TestADirectoryFromAnOverlaysImageIsRefused(t *testing.T) {
	dir := t.TempDir()
	var fromImage, madeSince error
	err := withMount(dir, dir, func() error {
		err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "")
		for _, name := range []string{"image/app", "upper/new", "work", "etc"} {
			err = errors.Join(err, os.MkdirAll(filepath.Join(dir, name), 0o755))
		}
		err = errors.Join(err, syscall.Mount("overlay", dir+"/etc", "overlay", 0, fmt.Sprintf("lowerdir=%s/image,upperdir=%[1]s/upper,workdir=%[1]s/work,redirect_dir=off", dir)))
		fromImage = (&target{path: dir + "/etc/app", isDir: true}).checkReplaceable()
		madeSince = (&target{path: dir + "/etc/new", isDir: true}).checkReplaceable()
		return err
	})
	if err != nil {
		t.Skip("this user can't mount an overlay:", err)
	}
	must.Fail(t, fromImage, "lower layer of an overlay")
	must.Do(madeSince)
}

func TestAFullBtrfsDoesNotStopGoingBack(t *testing.T) {
	image, disk := t.TempDir()+"/image", t.TempDir()
	const prepare = `truncate -s 32M "$0" && mkfs.btrfs -q --mixed "$0" && mount -o loop "$0" "$1"`
	if output, err := exec.Command("sh", "-c", prepare, image, disk).CombinedOutput(); err != nil {
		t.Skipf("this machine gives no btrfs: %v: %s", err, output)
	}
	t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
	d := offline(t, `grep -q good "$LEDGERLOCK_FILE" && exit; for i in 1 2 3; do cat /dev/zero >>"$LEDGERLOCK_FILE.log"; sync -f "$LEDGERLOCK_FILE"; done; exit 1`)
	d.target = must.Get(findTarget(disk + "/config"))
	d.File = d.target.path
	d.give(t, 1, "good")
	d.give(t, 2, "bad")
	must.Do(d.write(t.Context(), writeFile{entry: *d.state.lastGood()}).err)
	must.Equal(t, string(must.Get(os.ReadFile(d.File))), "good")
}

func TestADirectoryThatGetsTheOriginalsInodeIsNotTakenForIt(t *testing.T) {
	dir := t.TempDir()
	e := &entry{Directory: identifyDirectory(dir)}
	if e.Directory.Born == 0 {
		t.Skip("this file system does not tell when a directory was made")
	}
	must.Equal(t, isOriginal(dir, e), true)
	e.Directory.Born--
	must.Equal(t, isOriginal(dir, e), false)
}

func TestTheModesFileMayOpenUpAFileWithTheDefaultMode(t *testing.T) {
	source, kept := t.TempDir(), t.TempDir()
	must.Do(errors.Join(os.WriteFile(source+"/main", []byte("x"), 0o644), os.WriteFile(source+"/"+envelope.ModesFile, []byte("0644 main\n"), 0o644)))
	must.Do(errors.Join(os.Chmod(kept, 0o755), os.WriteFile(kept+"/main", nil, 0o600)))
	known.Issue(t, "first-bundle-refuses-stated-default-mode", checkStaysClosed(kept, must.Get(envelope.Pack(source))))
}

func TestGoingBackKeepsADirectoryClosedThatWasClosedDuringTheTrial(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.isDir = true
		s.apply("good")
		must.Do(os.Chmod(s.path(), 0o755))
		s.duringHook(func() { must.Do(os.Chmod(s.path(), 0o700)) })
		s.apply("fails")
		s.expect("the directory", fmt.Sprint(s.file(), must.Get(os.Stat(s.path())).Mode()), fmt.Sprint("good", os.ModeDir|0o700))
	})
}

func TestADirectoryWithNoHookRunsNoCommand(t *testing.T) {
	d := offlineDir(t)
	d.hookRunner = nil
	d.give(t, 2, string(bundleOf("new")))
	must.Equal(t, d.state.Done && d.state.trial() == nil, true)
}

func TestADirectoryThatNoVersionCouldHoldIsRefused(t *testing.T) {
	dir := t.TempDir()
	must.Do(errors.Join(syscall.Mkfifo(dir+"/pipe", 0o600), checkFitsBundle(dir), os.WriteFile(dir+"/data.db", make([]byte, 2<<20), 0o600)))
	must.Fail(t, checkFitsBundle(dir), "more than a version can hold")
}

func TestAnotherAgentsCheckFailsNoVersion(t *testing.T) {
	d := offlineDir(t)
	other := offline(t, "")
	other.target = must.Get(findTarget(filepath.Dir(d.File) + "/other"))
	other.mustMount(t)
	check := command{exec.Command("sleep", "600"), must.Get(other.stage([]byte("new")))}
	must.Do(check.start())
	defer func() { _ = check.Process.Kill(); _ = check.Wait() }()
	d.give(t, 2, string(bundleOf("new")))
	must.Equal(t, d.state.Done, true)
}
