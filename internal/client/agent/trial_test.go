//go:build unix

package agent

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func atSite(t *testing.T, confirmWithin time.Duration, script func(s *site)) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(t)
		s.confirmWithin = confirmWithin
		script(s)
	})
}

// duringHook does something during the hook's next run.
func (s *site) duringHook(do func()) { s.onHook = func() { s.onHook = func() {}; do() } }

const fiveFailures = "fails, fails, fails, fails, fails"

func TestAFirstVersionWithNoFileBeforeItIsTriedForEver(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.edit("")
		s.apply("fails")
		s.ends("fails", fiveFailures, "1 failed hook")
		s.apply("fails")
		s.ends("fails", "fails, "+fiveFailures, "2 failed hook")
	})
}

func TestTheFactorysFileIsKeptAgainstEditsOnceAFirstVersionHasFailed(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.edit("factory")
		s.apply("fails")
		s.hooks = nil
		s.edit("edited")
		s.after(10*time.Second, func() { s.holdAndEdit("edited again") })
		s.after(20*time.Second, s.release)
		s.run(time.Minute)
		s.apply("fails")
		s.ends("factory", "factory, factory, fails, fails, fails, factory", "2 failed hook, back to 0")
	})
}

func TestADeletionChangesNothingAboutGoingBack(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good", noFile)
		s.duringHook(func() { s.commit(noFile) })
		s.apply("fails")
		s.ends("good", "good, fails, fails, fails, good", "3 failed hook, back to 1")
		s.byHand(Retry(s.path())) // The rejected version is no longer the head.
		s.run(time.Minute)
		s.ends("good", "", "3 failed hook, back to 1")
	})
}

func TestARejectedVersionIsTriedAgainOnlyOnRequest(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good", "cuts")
		s.run(time.Minute)
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
		s.byHand(Retry(s.path()))
		s.run(time.Minute)
		s.ends("good", "cuts, good", "2 failed confirm, back to 1")
		s.apply("cuts")
		s.ends("good", "cuts, good", "3 failed confirm, back to 1")

		s.lose(2) // The version that was rejected first is the head again.
		s.run(time.Minute)
		s.ends("good", "", "3 failed confirm, back to 1")
	})
}

func TestTheGoodVersionIsPutBackWhileTheHeadIsRejected(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good", "fails")
		s.hooks = nil
		for _, offline := range []func(){func() { s.byHand(os.Remove(s.path())) }, func() { s.edit("fails") }} {
			s.outage(time.Minute)
			offline()
			s.run(time.Minute)
			s.ends("good", "good", "2 failed hook, back to 1")
		}
		s.edit("edited")
		s.run(time.Minute)
		s.ends("good", "good", "2 failed hook, back to 1")
	})
}

func TestAnAgentNeverGoesBackToALostVersion(t *testing.T) {
	for name, lose := range map[string]func(*site){
		"before the trial": func(s *site) { s.lose(1); s.commit("skipped"); s.commit("cuts, fails") },
		"during the trial": func(s *site) {
			s.commit("fails")
			s.duringHook(func() { s.lose(1); s.duringHook(func() { s.outage(time.Hour) }) })
		},
		"while no agent runs": func(s *site) { s.commit("fails"); s.run(2 * time.Second); s.lose(1) },
		"and is not accepted": func(s *site) { s.commit("fails"); s.run(2 * time.Second); s.halted = true },
	} {
		t.Run("the loss comes "+name, func(t *testing.T) {
			atSite(t, 0, func(s *site) {
				s.apply("kept", "lost")
				lose(s)
				s.run(time.Minute)
				s.run(time.Minute)
				want := "kept"
				if s.halted { // The cluster can't say which versions it has.
					want = "fails"
				}
				s.expect("the file", s.file(), want)
				s.expect("the hook's runs on the lost version", s.runs["LEDGERLOCK_VERSION=2"], 1)
			})
		})
	}
	t.Run("a version that has come through is good", func(t *testing.T) {
		atSite(t, within, func(s *site) {
			s.apply("kept")
			s.lose(1)
			s.commit("skipped")
			s.apply("cuts")
			s.ends("kept", "kept, cuts, kept", "3 failed confirm, back to 1")
			s.duringHook(func() { s.lose(1) })
			s.apply("fails")
			s.ends("kept", "fails, fails, fails, kept", "4 failed hook, back to 1")
		})
	})
}

func TestRestartsCannotPutOffGoingBack(t *testing.T) {
	atSite(t, time.Hour, func(s *site) {
		s.apply("good")
		s.commit("cuts")
		for range maxTries + 2 { // The last two test the link at once, for less long each time.
			s.run(2 * time.Second)
		}
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
	})
}

func TestAJumpOfTheClockDoesNotEndATrial(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.outage(time.Hour) })
		s.commit("new")
		s.run(30 * time.Second)
		time.Sleep(20 * 365 * 24 * time.Hour)
		s.outage(30 * time.Second)
		s.confirmWithin = 0 // The trial goes on even without its flag.
		s.run(2 * time.Minute)
		s.ends("new", "good, new", "2 applied")
	})
}

func TestALinkThatWorksWithAnotherFileConfirmsNothing(t *testing.T) {
	mend := func(s *site) {
		must.Do(os.WriteFile(s.path(), []byte("mended"), 0o600))
		s.locked(func() { s.linkCut = false })
	}
	for _, stopped := range []bool{false, true} {
		atSite(t, within, func(s *site) {
			s.apply("good")
			s.onHook = func() {
				s.expect("it was confirmed before its hook", s.agent.state.trial() == nil && s.file() == "cuts", false)
			}
			if s.commit("cuts"); stopped {
				s.run(2 * time.Second)
				mend(s)
			} else {
				time.AfterFunc(1500*time.Millisecond, func() { mend(s) })
			}
			s.run(time.Minute)
			s.ends("good", "good, cuts, cuts, good", "2 failed confirm, back to 1")
		})
	}
}

func TestAChangeThatCutsTheLinkJustAfterItsHookIsNotConfirmed(t *testing.T) {
	atSite(t, time.Second, func(s *site) {
		s.apply("good", "cuts soon")
		s.ends("good", "good, cuts soon, good", "2 failed confirm, back to 1")
	})
}

func TestATrialThatHasLostItsFileAndItsLinkGoesBack(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.commit("cuts")
		s.run(2 * time.Second)
		s.byHand(os.Remove(s.path()))
		s.run(time.Minute)
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
	})
}

func TestAnEditAfterAPowerCutDoesNotHideAVersionThatWasWritten(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.commit("cuts")
		s.onInstall = func(Version) { panic(losesBytes) }
		s.expect("the agent has lasted", s.boot(time.Minute), false)
		s.onInstall, s.linkCut = func(Version) {}, true // The appliance has booted with that version.
		s.edit("edited")
		s.run(time.Minute)
		s.ends("good", "good, good", "2 failed confirm, back to 1")
	})
}

func TestAPostponedVersionGivesWayToANewerOne(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.outage(3 * within); s.commit("newer") })
		s.commit("new")
		s.run(time.Minute)
		s.ends("newer", "good, new, good, newer", "3 applied")
	})
}

func TestGoingBackAfterARestore(t *testing.T) {
	for _, test := range []struct{ restored, file, report string }{
		{"etc state", "one", "3 failed hook, back to 1"},
		{"etc", "two", "3 failed hook, back to 2"},
		{"state", "two", "3 failed hook, back to 2"},
	} {
		atSite(t, 0, func(s *site) {
			s.apply("one")
			restore := map[string]func(){"etc": s.snapshot("etc"), "state": s.snapshot("state")}
			s.apply("two", "fails")
			for folder := range strings.FieldsSeq(test.restored) {
				restore[folder]()
			}
			s.run(time.Minute)
			s.expect("the file", s.file(), test.file)
			s.expect("the report", s.reported(), test.report)
		})
	}
}

func TestADamagedCopyIsNeverInstalled(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good")
		s.commit("fails")
		s.run(2 * time.Second)
		s.byHand(os.WriteFile(s.agent.target.folder()+"/copy-1", []byte("goad"), 0o600))
		s.run(time.Minute)
		s.ends("good", "good, fails, fails, fails, good", "2 failed hook, back to 1")
	})
}

func TestAHeldFileIsLeftAloneEvenDuringATrial(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.byHand(Hold(s.path())); s.edit("mended") })
		s.apply("cuts")
		s.linkCut = false
		s.apply("newer")
		s.ends("mended", "good, cuts", "3 held")
		must.Equal(t, must.Get(Release(s.path())), true)
		s.run(time.Minute)
		s.ends("newer", "newer", "3 applied")
	})
}

func TestARestartJustAfterTheHookConfirmsNothingEarly(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.commit("cuts soon")
		s.run(time.Second)
		s.run(time.Minute)
		s.ends("good", "good, cuts soon, good", "2 failed confirm, back to 1")
	})
}

func TestARecordFromAnEarlierTrialDoesNotUndoLaterVersions(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("one")
		s.commit("two")
		s.run(2 * time.Second)
		restore := s.snapshot("state")
		s.apply("three", "four")
		restore()
		s.loseMirror()
		s.hooks = nil
		s.apply("fails")
		s.ends("four", "fails, fails, fails, four", "5 failed hook, back to 0")
	})
}

func TestAHeldAgentReportsWhatItLastApplied(t *testing.T) {
	for _, offline := range []time.Duration{0, 40 * time.Second} {
		atSite(t, 0, func(s *site) {
			s.apply("one")
			s.duringHook(func() { s.outage(offline) })
			s.apply("two")
			s.byHand(Hold(s.path()))
			for range 10 {
				s.apply("newer")
				s.expect("the last applied version", fleet.LastApplied(fleet.ParseReport(s.report, "config")), ledgerlock.Version(2))
			}
			must.Get(Release(s.path()))
			s.run(time.Minute)
			s.expect("the last applied version", fleet.LastApplied(fleet.ParseReport(s.report, "config")), ledgerlock.Version(12))
		})
	}
}

func TestAVersionThatFillsTheDiskIsTakenBack(t *testing.T) {
	for bad, report := range map[string]string{"fails": "2 failed hook, back to 1", "cuts": "2 failed confirm, back to 1"} {
		for _, restarts := range []bool{false, true} {
			atSite(t, within, func(s *site) {
				s.apply("good")
				must.Do(os.Chmod(s.path(), 0o640))
				s.duringHook(func() { s.disk.full = true })
				if s.commit(bad); restarts {
					s.run(500 * time.Millisecond)
				}
				s.run(time.Minute)
				s.ends("good", "good, "+bad+", good", report)
				s.expect("the mode", must.Get(os.Stat(s.path())).Mode(), os.FileMode(0o640))
				s.run(time.Minute)
				s.expect("the file", s.file(), "good")
				s.disk.full = false
				s.apply("mended")
				s.ends("mended", "mended", "3 applied")
			})
		}
	}
}

func TestTheGoodVersionsHookRunsOnAFullDiskThoughTheAgentWasKilledBeforeIt(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("good")
		s.duringHook(func() { s.disk.full = true })
		s.onInstall = func(v Version) {
			if v.Version == 1 {
				s.onInstall = func(Version) {}
				panic(killed)
			}
		}
		s.edits = true // Going back uses up the copy.
		s.apply("cuts")
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
	})
}

func TestOnlyARevertIsInstalledOnceNewConnectionsFail(t *testing.T) {
	for _, test := range []struct{ next, file, hooks, report string }{
		{"good", "good", "good, blocks, blocks too, good", "4 applied"},
		{"factory", "factory", "good, blocks, blocks too, factory", "4 applied"},
		{"untried", "blocks too", "good, blocks, blocks too", "3 applied"},
		{"blocks", "blocks too", "good, blocks, blocks too, blocks, blocks too", "4 confirming"},
	} {
		atSite(t, within, func(s *site) {
			s.edit("factory")
			for i, contents := range []string{"good", "blocks", "blocks too", test.next} {
				time.AfterFunc(time.Duration(i)*time.Minute, func() {
					s.locked(func() { s.dialsFail = i == 3 })
					s.commit(contents)
				})
			}
			s.run(6 * time.Minute)
			s.ends(test.file, test.hooks, test.report)
		})
	}
}

func TestAStateDirectoryThatIsRemovedDuringACutIsWrittenAgain(t *testing.T) {
	atSite(t, time.Hour, func(s *site) {
		s.apply("good")
		s.commit("cuts")
		time.AfterFunc(1500*time.Millisecond, func() { must.Do(os.RemoveAll(s.root + "/state")) })
		s.run(5 * time.Second)
		s.confirmWithin = within
		s.run(time.Minute)
		s.ends("good", "good, cuts, good", "2 failed confirm, back to 1")
	})
}

func TestAnAdoptedFileIsTheWayBackFromALaterVersion(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.edit("working")
		s.commit("working")
		s.run(10 * time.Second)
		s.apply("fails")
		s.ends("working", "working, fails, fails, fails, working", "2 failed hook, back to 0")
	})
}

func TestAFileThatCouldNotBePutBackIsNotReplaced(t *testing.T) {
	atSite(t, 0, func(s *site) {
		large := strings.Repeat("x", ledgerlock.MaxContents+1)
		s.edit(large)
		s.apply("fails")
		s.expect("the file is kept", s.file() == large, true)
		s.expect("the report", s.reported(), "1 failed write")
	})
}

func TestTheHookRunsAfterEveryHold(t *testing.T) {
	for _, whileRunning := range []bool{true, false} {
		atSite(t, 0, func(s *site) {
			s.apply("good")
			s.byHand(Hold(s.path()))
			if whileRunning {
				s.run(5 * time.Second)
			}
			s.release()
			s.run(time.Minute)
			s.ends("good", "good, good", "1 applied")
		})
	}
}

func TestAFileThatIsLostWhileItsObjectIsDeletedIsPutBack(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("good", noFile)
		s.byHand(os.Remove(s.path()))
		s.run(time.Minute)
		s.ends("good", "good, good", "1 applied")
	})
}
