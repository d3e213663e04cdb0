//go:build unix

package agent

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// In each test of this file, one event comes in the middle of another.

// after does something in a while, at a moment when the agent waits.
func (s *site) after(d time.Duration, do func()) {
	time.AfterFunc(d+time.Microsecond, func() {
		bubble.Wait()
		s.disk.catchUp()
		do()
		s.disk.events.Add(1)
	})
}

func (s *site) holdAndEdit(contents string) { must.Do(Hold(s.path())); s.edit(contents) }
func (s *site) release()                    { must.Get(Release(s.path())) }

func TestTheReportGivesTheVersionThatARestoredApplianceHas(t *testing.T) {
	for _, head := range []string{"invalid", "fails"} {
		for applied, file := range []string{"factory", "one"} {
			atSite(t, 0, func(s *site) {
				s.checkTakes = time.Second
				s.edit("factory")
				restores := []func(){s.snapshot("etc"), s.snapshot("state")}
				if s.apply("one"); applied == 1 {
					restores = []func(){s.snapshot("etc"), s.snapshot("state")}
				}
				s.apply("two", head)
				s.expect("the applied version", s.applied(), 2)
				for _, restore := range restores {
					restore()
				}
				s.run(time.Minute)
				s.expect("the file", s.file(), file)
				s.expect("the applied version", s.applied(), applied)
			})
		}
	}
}

func TestARejectionOnAFullDiskOutlastsAPowerCut(t *testing.T) {
	for _, bad := range []string{"fails", "cuts"} {
		atSite(t, within, func(s *site) {
			s.apply("good")
			s.duringHook(func() { s.disk.full = true })
			s.apply(bad)
			s.disk.losePower(func(string) bool { return true })
			s.disk.full = false
			s.run(time.Minute)
			s.expect("the hook's runs", strings.Join(s.hooks, ", "), "good, "+bad+", good")
		})
	}
}

func TestARevertThatCannotBeWrittenDoesNotEndGoingBack(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.disk.full = true; s.commit("good") })
		s.apply("slow, fails")
		s.ends("good", "good, slow, fails, good", "3 failed write")
		s.disk.full = false
		s.run(time.Minute)
		s.ends("good", "good", "3 applied")
	})
}

func TestAReleaseUndoesTheEditWheneverTheAgentWasStopped(t *testing.T) {
	for _, edit := range []string{"cuts", "invalid"} {
		for _, running := range []bool{false, true} {
			atSite(t, 0, func(s *site) {
				s.checkTakes = time.Second
				if s.apply("good", "invalid"); running { // The agent alone can make the copy, since the edit comes first.
					s.after(2500*time.Millisecond, func() { s.edit(edit); s.holdAndEdit(edit) })
				} else {
					s.holdAndEdit(edit)
				}
				s.run(10 * time.Second)
				s.linkCut = edit == "cuts"
				s.after(2*time.Second, s.release)
				s.run(time.Minute)
				s.ends("good", "good, good", "2 failed check")
				s.expect("what is left", s.litter(), "")
			})
		}
	}
}

func TestAReleaseSkipsToTheFixOfTheVersionOnTrial(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		atSite(t, time.Minute, func(s *site) {
			s.apply("good")
			s.checkTakes = 3 * time.Second
			s.commit("cuts")
			s.after(10*time.Second, func() {
				s.holdAndEdit("repair")
				s.locked(func() { s.linkCut = false })
				s.commit("fix")
				s.onMoment = func() { s.expect("the bad version is back", s.file() == "cuts", false) }
			})
			if restarts {
				s.run(20 * time.Second)
				s.release()
			} else {
				s.after(20*time.Second, s.release)
			}
			s.run(2 * time.Minute)
			s.ends("fix", "good, cuts, fix", "3 applied")
		})
	}
}

func TestAHookThatSucceedsOnARepairMakesNoVersionGood(t *testing.T) {
	for _, holds := range []bool{true, false} {
		atSite(t, 0, func(s *site) {
			s.apply("good")
			if holds {
				s.after(time.Second, func() { s.holdAndEdit("repair") })
				s.after(10*time.Second, s.release)
			} else {
				s.after(2500*time.Millisecond, func() { s.edit("repair") })
			}
			s.apply("slow, fails")
			s.expect("the file", s.file(), "good")
			s.expect("the report", s.reported(), "2 failed hook, back to 1")
		})
	}
}

func TestAHoldWithinARunOfTheHookIsNotTakenForTheHooksOwnEdit(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good")
		s.after(500*time.Millisecond, func() { s.holdAndEdit("repair") })
		s.after(1500*time.Millisecond, s.release)
		s.after(5500*time.Millisecond, func() { s.edit("edited") })
		s.apply("slow")
		s.ends("slow", "good, slow, slow, slow", "2 applied")
		s.expect("a run has failed", strings.Contains(strings.Join(s.log, "\n"), "the hook failed"), false)
	})
}

func TestAVersionThatIsReplacedDuringItsCheckIsSkipped(t *testing.T) {
	for _, confirmWithin := range []time.Duration{0, within} {
		atSite(t, confirmWithin, func(s *site) {
			s.apply("good")
			s.checkTakes = 8 * time.Second
			s.after(4*time.Second, func() { s.commit("good") })
			s.apply("cuts")
			s.ends("good", "good, good", "3 applied")
		})
	}
}

func TestAVersionThatIsReplacedDuringItsCheckIsSkippedEvenIfItIsNotReverted(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good")
		s.checkTakes = 8 * time.Second
		s.after(4*time.Second, func() { s.commit("newer") })
		s.apply("new")
		s.ends("newer", "good, newer", "3 applied")
	})
}

// A restart would put the version on trial again, and could take it back.
func TestAVersionIsNotAppliedUntilThatIsOnTheDisk(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.duringHook(func() { s.loseMirror(); s.disk.full = true })
		s.apply("first")
		s.ends("first", "first", "1 failed write")
		s.after(10*time.Second, func() { s.disk.full = false })
		s.run(time.Minute)
		s.ends("first", "first", "1 applied")
	})
}

func TestABusyObjectDoesNotStarveASlowCheck(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.checkTakes = 8 * time.Second
		for i := range 59 {
			s.after(time.Duration(i)*time.Second, func() { s.commit(fmt.Sprint("busy ", i)) })
		}
		s.run(time.Minute)
		s.expect("a version was installed", s.file() != "good", true)
	})
}

func TestRestartsDoNotRejectAVersionWhoseLinkWorks(t *testing.T) {
	atSite(t, 2*time.Minute, func(s *site) {
		s.apply("good")
		s.commit("new")
		for range 2 * maxTries {
			s.run(3 * time.Second)
		}
		s.run(3 * time.Minute)
		s.ends("new", "good, new", "2 applied")
	})
}

func TestAfterALossOnlyAFileThatMayHoldTheLostVersionStays(t *testing.T) {
	for _, test := range []struct{ found, file, hooks, report string }{
		{noFile, "kept", "kept", "1 applied"},
		{"", "kept", "kept", "1 applied"},
		{"edited", "edited", "", "1 failed write"},
		{"lost", "lost", "", "2 applied"},
	} {
		atSite(t, 0, func(s *site) {
			s.apply("kept")
			report, outcome := s.report, s.outcome
			s.apply("lost")
			s.lose(1)
			s.report, s.outcome, s.hooks = report, outcome, nil
			if s.edit(test.found); test.found == noFile {
				s.byHand(os.Remove(s.path()))
			}
			s.run(time.Minute)
			s.ends(test.file, test.hooks, test.report)
		})
	}
}

func TestALostVersionThatTheFileNeverHadDoesNotBlockTheHead(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("one")
		s.holdAndEdit("edited")
		s.commit("two")
		s.commit("three")
		s.after(5*time.Second, func() { s.lose(3) })
		s.after(10*time.Second, s.release)
		s.apply("lost")
		s.expect("the file", s.file(), "three")
		s.expect("the applied version", s.applied(), 3)
	})
}

func TestTheHeadIsInstalledOnceTheAgentHasGoneBackFromALostVersion(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("one")
		s.commit("two")
		s.duringHook(func() { s.lose(2) })
		s.apply("fails")
		s.expect("the file", s.file(), "two")
	})
}

func TestAnEditIsNotTakenForALaterVersionWhileTheMirrorVouchesForTheRecord(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.disk.full = true }) // Going back then uses up the copy.
		s.apply("fails", "unwritten")
		s.edit("unwritten")
		s.disk.full = false
		s.apply("fails")
		s.expect("the report", s.reported(), "4 failed hook, back to 1")
	})
}

func TestARevertedVersionIsSkippedHoweverManyCameBeforeIt(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good")
		s.checkTakes = 4 * time.Second
		s.commit("a")
		for i, contents := range []string{"b", "c", "bad", "c"} {
			s.after(time.Duration(2+4*i)*time.Second, func() { s.commit(contents) })
		}
		s.run(time.Minute)
		s.ends("c", "good, c", "6 applied")
	})
}

// The folder would belong to the file's owner of that moment, and could shut the agent's user out.
func TestAHoldMakesNoFolder(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good")
		s.loseMirror()
		s.holdAndEdit("mended")
		s.holdAndEdit("mended again")
		s.expect("there is a folder", exists(s.agent.target.folder()), false)
		s.release()
		s.outage(time.Hour)
		s.run(time.Minute)
		s.expect("the file", s.file(), "good")
		s.expect("what is left", s.litter(), "")
	})
}

func TestAHoldDoesNotHideThatTheAgentHasGoneBack(t *testing.T) {
	for _, holdAt := range []time.Duration{within + 3*time.Second, 3 * within} {
		atSite(t, within, func(s *site) {
			s.apply("good")
			s.duringHook(func() { s.outage(holdAt + 2*time.Second) })
			s.after(holdAt, func() { s.holdAndEdit("mended") })
			s.commit("cuts")
			s.run(time.Minute)
			s.ends("mended", "good, cuts, good", "2 failed confirm")
		})
	}
}

func TestAReleasePutsBackWhatWasHeldWhateverBecameOfTheState(t *testing.T) {
	for _, known := range [][]string{nil, {"one"}} {
		atSite(t, 0, func(s *site) {
			s.checkTakes = time.Second
			s.apply(known...)
			restore := s.snapshot("state")
			s.apply("two", "three", "invalid")
			s.holdAndEdit("edited")
			restore()
			s.after(5*time.Second, s.release)
			s.run(time.Minute)
			s.expect("the file and its version", fmt.Sprint(s.file(), s.applied()), fmt.Sprint("three", len(known)+2))
		})
	}
}

func TestAFailedHookGoesBackToWhatWasHeldWhateverBecameOfTheState(t *testing.T) {
	for _, known := range [][]string{nil, {"one"}} {
		for _, confirmWithin := range []time.Duration{0, within} {
			atSite(t, confirmWithin, func(s *site) {
				s.apply(known...)
				restore := s.snapshot("state")
				s.apply("two", "three")
				s.holdAndEdit("edited")
				restore()
				s.commit("fails")
				s.after(5*time.Second, s.release)
				s.run(time.Minute)
				s.expect("the file and its version", fmt.Sprint(s.file(), s.applied()), fmt.Sprint("three", len(known)+2))
			})
		}
	}
}
