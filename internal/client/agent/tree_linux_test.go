package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestADirectoryIsNeverAMixWheneverThePowerIsCut(t *testing.T) {
	for _, st := range []story{stories[0], stories[3], stories[8], stories[9]} {
		t.Run(st.name, func(t *testing.T) {
			t.Parallel()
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
	d.IsDir, d.target.isDir = true, true
	d.give(t, 1, string(bundleOf("old")))
	return d
}

func TestTheCheckSeesTheNewDirectoryInPlaceAndCannotChangeTheRealOne(t *testing.T) {
	d := offlineDir(t)
	d.contents[ledgerlock.Hash{2}] = bundleOf("new")
	d.Check = `test "$(cat "$1/main" "$1"/more/*)" = newnew && : >"$1/main" && : >"$1/../beside"`
	must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	if d.mayMount = withMount(d.File, d.File, func() error { return nil }) == nil; d.mayMount {
		d.Check = fmt.Sprintf(`cd '%s'; test "$(cat main more/*)" = newnew && rm -r main more`, d.File)
		must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	}
	must.Equal(t, string(must.Get(readTree(d.File))), string(bundleOf("old")))
	must.Equal(t, len(must.Get(os.ReadDir(filepath.Dir(d.File)))), 2) // The other is the recovery folder.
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
