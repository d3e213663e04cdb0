//go:build unix

package agent

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheStateDirectoryNeverHoldsContents(t *testing.T) {
	atSite(t, within, func(s *site) {
		search := func() {
			must.Do(filepath.WalkDir(s.root+"/state", func(path string, e fs.DirEntry, err error) error {
				if err == nil && e.Type().IsRegular() && bytes.Contains(must.Get(os.ReadFile(path)), []byte("secret")) && !s.t.Failed() {
					s.t.Error(path, "holds contents")
				}
				return err
			}))
		}
		s.checkTakes, s.onMoment = time.Second, search
		s.after(500*time.Millisecond, search)
		s.apply("secret", "secret, fails")
		s.expect("the report", s.reported(), "2 failed hook, back to 1")
		s.expect("the folder's mode", must.Get(os.Stat(s.agent.target.folder())).Mode().Perm(), fs.FileMode(0o700))
	})
}

func TestGoingBackNeedsNoStateDirectory(t *testing.T) {
	for _, lose := range []func(s *site) error{
		func(s *site) error { return os.RemoveAll(s.root + "/state") },
		func(s *site) error { return os.WriteFile(s.agent.records.file(), []byte("damaged"), 0o600) },
	} {
		atSite(t, within, func(s *site) {
			s.apply("good")
			s.commit("cuts")
			s.run(2 * time.Second)
			s.byHand(lose(s))
			s.run(time.Minute)
			s.ends("good", "good, cuts, cuts, good", "2 failed confirm, back to 1")
		})
	}
}

func TestGoingBackNeedsNoRoomThoughTheStateIsOnAnotherDisk(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.disk.roomy = s.root + "/state"
		s.apply("good")
		s.duringHook(func() { s.disk.full = true })
		s.apply("cuts")
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
	})
}

func TestATrialOfThePreviousReleaseGoesBackToItsCopy(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.commit("cuts")
		s.run(2 * time.Second)
		r, records := must.Get(s.agent.records.load()), s.agent.records
		r.Format, r.Serial, r.Succeeded = plainFormat, 0, nil
		must.Do(os.WriteFile(records.file(), r.encode(), 0o600))
		must.Do(os.WriteFile(records.oldCopy(), []byte("good"), 0o600))
		s.byHand(os.RemoveAll(s.agent.target.folder()))
		s.run(time.Minute)
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
		s.expect("the old copy is left", exists(records.oldCopy()), false)
	})
}

func TestAStateDirectoryFromAnEarlierTrialUndoesNothingDuringAnOutage(t *testing.T) {
	for _, tried := range []string{"two", "fails", "cuts"} {
		for _, at := range []time.Duration{2 * time.Second, 10 * time.Second} {
			atSite(t, within, func(s *site) {
				s.apply("one")
				s.commit(tried)
				s.run(at)
				restore := s.snapshot("state")
				s.apply("three", "four")
				restore()
				s.hooks = nil
				s.outage(time.Hour)
				s.run(5 * time.Minute)
				s.ends("four", "", "4 applied")
			})
		}
	}
}

func TestARestartDoesNotForgetThatTheGoodVersionMayBeLost(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("kept", "lost")
		s.duringHook(func() { s.lose(1); s.outage(time.Hour) })
		s.commit("fails")
		s.run(10 * time.Second)
		s.run(time.Minute)
		s.expect("the file", s.file(), "fails")
	})
}

func TestACutOffApplianceGoesBackToAGoodVersionThatHasOutlastedALoss(t *testing.T) {
	for _, during := range []bool{false, true} {
		atSite(t, within, func(s *site) {
			s.apply("first", "kept", "fails", "lost", "lost too")
			if during {
				s.duringHook(func() { s.lose(3) })
			} else {
				s.lose(3)
			}
			s.apply("cuts soon")
			s.expect("the file", s.file(), "kept")
		})
	}
}

func TestAChangeThatCutsTheLinkLateInItsWaitIsTakenBack(t *testing.T) {
	for _, cuts := range []bool{true, false} {
		atSite(t, time.Minute, func(s *site) {
			s.apply("good")
			s.commit("new")
			s.after(50*time.Second, func() {
				s.locked(func() { s.linkCut = cuts && s.reported() == "2 applied" })
			})
			if s.run(3 * time.Minute); cuts {
				s.ends("good", "good, new, good", "2 failed confirm, back to 1")
			} else {
				s.ends("new", "good, new", "2 applied")
				s.expect("the folder is left", exists(s.agent.target.folder()), false)
			}
		})
	}
}

func TestAnAppliedVersionStaysIfTheNextStartHasNoLink(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.apply("good", "new")
		s.outage(time.Hour)
		s.run(10 * time.Minute)
		s.ends("new", "good, new", "2 applied")
		s.expect("the folder is left", exists(s.agent.target.folder()), false)
	})
}

// outlastOutage begins an outage with a good version's hook, and lets the agent deal with both.
func outlastOutage(t *testing.T, outage time.Duration) (file string) {
	atSite(t, time.Minute, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.outage(outage) })
		s.commit("new")
		s.run(5 * time.Minute)
		file = s.file()
	})
	return file
}

func TestAnOutageThatEndsLongAfterGoingBackRejectsNothing(t *testing.T) {
	must.Equal(t, outlastOutage(t, 90*time.Second), "new")
}

func TestAVersionIsRejectedAtItsSecondTrialIfTheLinkIsSlowToReturn(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.apply("good")
		s.onHook = func() { s.outage(30 * time.Second) }
		s.commit("cuts")
		s.run(20 * time.Minute)
		s.ends("good", "good, cuts, good, cuts, good", "2 failed confirm, back to 1")
	})
}

func unless(holds bool, file string) error {
	if holds {
		return nil
	}
	return fmt.Errorf("the file holds %q", file)
}

func TestAnOutageThatEndsJustAfterGoingBackRejectsNothing(t *testing.T) {
	file := outlastOutage(t, 62*time.Second)
	known.Issue(t, "outage-rejects-good-version", unless(file == "new", file))
}

func TestACutOffAgentDoesNotGoBackToAVersionThatIsLostMeanwhile(t *testing.T) {
	var file string
	atSite(t, within, func(s *site) {
		s.apply("kept", "lost")
		s.duringHook(func() { s.lose(1) })
		s.apply("cuts")
		file = s.file()
	})
	known.Issue(t, "cut-off-agent-goes-back-to-lost-version", unless(file != "lost", file))
}

func TestAChangeThatCutsTheLinkAfterItsWaitIsTakenBack(t *testing.T) {
	var file string
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.commit("new")
		s.after(2*within, func() { s.locked(func() { s.linkCut = true }) })
		s.run(5 * time.Minute)
		file = s.file()
	})
	known.Issue(t, "late-cut-strands-appliance", unless(file == "good", file))
}

func TestARevertedVersionDoesNotReturnWhenALaterOneFails(t *testing.T) {
	var file string
	atSite(t, time.Minute, func(s *site) {
		s.commit("old")
		s.run(2 * time.Minute)
		s.checkTakes = time.Second
		s.commit("new")
		s.after(30*time.Second, func() { s.outage(5 * time.Minute) })
		s.after(5*time.Minute, func() { s.commit("old"); s.commit("invalid") })
		s.run(15 * time.Minute)
		file = s.file()
	})
	known.Issue(t, "reverted-version-returns", unless(file == "old", file))
}
