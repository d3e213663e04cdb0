//go:build unix

package agent

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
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
	})
}

func TestAnyoneMayWalkTheRecoveryFolderAndLearnsNothing(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.edit("secret")
		must.Do(os.Chmod(s.path(), 0o640))
		s.apply("fails")
		var found []string
		must.Do(fs.WalkDir(os.DirFS(s.agent.target.folder()), ".", func(path string, e fs.DirEntry, err error) error {
			found = append(found, fmt.Sprint(path, " ", must.Get(e.Info()).Mode()))
			return err
		}))
		s.expect("the folder", strings.Join(found, ", "), ". drwxr-xr-x, copy-1 -rw-r-----, record -rw-------")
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

func TestAFileThatChangedWhileNoAgentRanIsPutBackUnlessItMayHoldALaterVersion(t *testing.T) {
	for _, test := range []struct{ found, file, hooks string }{{noFile, "one", "one"}, {"edited", "one", "one"}, {"two", "two", ""}, {"invalid", "invalid", ""}} {
		atSite(t, 0, func(s *site) {
			s.checkTakes = time.Second
			s.apply("one")
			s.commit("two")
			s.commit("invalid")
			s.hooks = nil
			s.loseMirror()
			s.edit(test.found)
			if test.found == noFile {
				s.byHand(os.Remove(s.path()))
			}
			s.run(time.Minute)
			s.ends(test.file, test.hooks, "3 failed check")
		})
	}
}

func TestTheFileIsPutBackWhileACommandRuns(t *testing.T) {
	atSite(t, 0, func(s *site) {
		removeFor := func(at time.Duration) {
			s.after(at, func() { s.byHand(os.Remove(s.path())) })
			s.after(at+1100*time.Millisecond, func() { s.expect("the file", s.file(), "slow") })
		}
		removeFor(500 * time.Millisecond)
		s.apply("slow")
		s.ends("slow", "slow, slow", "1 applied") // The hook's last run is after the file's last change.
		s.checkTakes = 10 * time.Second
		removeFor(2 * time.Second)
		s.apply("new")
		s.ends("new", "new", "2 applied")
	})
}

func TestTheAgentStartsAfreshAfterAFlippedBitInItsRecord(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.apply("one")
		s.loseMirror()
		path := s.agent.records.file()
		s.byHand(os.WriteFile(path, bytes.Replace(must.Get(os.ReadFile(path)), []byte(`"version":1`), []byte(`"version":9`), 1), 0o600))
		s.run(time.Minute)
		s.ends("one", "one, one", "1 applied")
		s.expect("the log says so", strings.Contains(strings.Join(s.log, "\n"), "record is damaged"), true)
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
				s.locked(func() { s.linkCut = cuts })
			})
			if s.run(3 * time.Minute); cuts {
				s.ends("good", "good, new, good", "2 failed confirm, back to 1")
			} else {
				s.ends("new", "good, new", "2 applied")
				s.expect("what is left", s.litter(), "")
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
		s.expect("what is left", s.litter(), "")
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

func TestAnOutageThatEndsJustAfterGoingBackRejectsAGoodVersionOnlyForAnHour(t *testing.T) {
	for _, runs := range []time.Duration{70 * time.Minute, 12 * time.Minute} { // Restarts don't start the hour again.
		atSite(t, time.Minute, func(s *site) {
			s.apply("good")
			s.duringHook(func() { s.outage(62 * time.Second) })
			s.commit("new")
			s.run(5 * time.Minute)
			s.ends("good", "good, new, good", "2 failed confirm, back to 1")
			for range 75 * time.Minute / runs {
				s.run(runs)
			}
			s.ends("new", "new", "2 applied")
		})
	}
}

func TestAVersionThatCutsTheLinkIsTriedEverMoreRarelyAndStaysFailed(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.apply("good")
		s.commit("cuts soon")
		var hours []int
		began := time.Now()
		s.onHook = func() {
			if s.file() == "good" {
				return
			}
			hours = append(hours, int(time.Since(began).Hours()))
			s.after(2*time.Second, func() {
				s.locked(func() { s.expect("it has failed", s.outcome.Status == fleet.Failed, len(hours) > 1) })
			})
		}
		s.run(6 * time.Hour)
		s.expect("the hours of the trials", fmt.Sprint(hours), "[0 1 5]")
		s.expect("the pause", s.agent.state.left().Setback.Pause.Round(2*time.Hour), 16*time.Hour)
		s.ends("good", "good, cuts soon, good, cuts soon, good, cuts soon, good", "2 failed confirm, back to 1")
	})
}

// No word of the loss can reach the agent before it has gone back, so all that it can do is to say what it knows.
func TestACutOffAgentThatGoesBackToALostVersionSaysSo(t *testing.T) {
	atSite(t, within, func(s *site) {
		s.apply("kept", "lost")
		s.duringHook(func() { s.lose(1) })
		s.apply("cuts")
		s.ends("lost", "kept, lost, cuts, lost", "3 failed confirm, back to 2")
		s.expect("the report says that it is lost", s.outcome.KeepsLost, true)
		for _, phrase := range []string{"going back to version 2, which the cluster had when it was last reached", "may have lost version 2", "keeps version 2 until"} {
			s.expect("the log says: "+phrase, strings.Contains(strings.Join(s.log, "\n"), phrase), true)
		}
		s.apply("anew")
		s.ends("anew", "anew", "2 applied")
		s.expect("the report says that it is lost", s.outcome.KeepsLost, false)
	})
}

func TestAnApplianceGoesBackToALostVersionRatherThanStayCutOff(t *testing.T) {
	for _, bad := range []string{"cuts", "cuts, fails"} {
		for name, prepare := range map[string]func(*site){
			"no good version has outlasted the loss": func(s *site) { s.apply("lost"); s.lose(0) },
			"the cluster has not said which has": func(s *site) {
				s.apply("kept", "lost")
				s.duringHook(func() { s.locked(func() { s.withdrawals++ }) })
			},
			"the agent has no record": func(s *site) { s.edit("lost"); s.lose(0) },
		} {
			atSite(t, within, func(s *site) {
				prepare(s)
				s.apply(bad)
				s.expect(name+": the file", s.file(), "lost")
				s.expect(name+": it has gone back", s.outcome.RolledBack, true)
				s.expect(name+": the report says that it is lost", s.outcome.KeepsLost, s.epoch > 1)
			})
		}
	}
}

// This is the limit of --confirm-within: going back here would change a whole fleet in each outage.
func TestAnAppliedVersionIsNeverTakenBack(t *testing.T) {
	for _, head := range []string{"fails", "invalid", "cuts"} {
		settledSite(t, func(s *site) {
			s.checkTakes = time.Second
			s.commit("new")
			s.runUntilQuiet(func() bool { return s.reported() == "2 applied" })
			s.outage(5 * time.Minute)
			s.commit(head)
			s.onInstall = func(v Version) { s.expect("it has gone back too far", v.Version < 2, false) }
			s.run(15 * time.Minute)
			s.expect("the end", fmt.Sprint(s.file(), s.applied(), s.outcome.Status), fmt.Sprint("new", 2, fleet.Failed))
		})
	}
}

func TestARevertedVersionDoesNotReturnWhenALaterOneFails(t *testing.T) {
	for _, later := range [][]string{{"good", "invalid"}, {"good", "fails"}, {"good", "other", "fails"}} {
		settledSite(t, func(s *site) {
			s.checkTakes = time.Second
			s.commit("new")
			s.after(30*time.Second, func() { s.outage(5 * time.Minute) })
			s.after(5*time.Minute, func() {
				for _, contents := range later {
					s.commit(contents)
				}
			})
			s.run(15 * time.Minute)
			s.expect("the file", s.file(), "good")
			s.expect("the runs on the reverted version", s.runs["LEDGERLOCK_VERSION=2"], 1)
		})
	}
}

func TestALinkThatReturnsWhileTheAgentIsNotLookingRejectsNothing(t *testing.T) {
	for _, held := range []bool{true, false} {
		settledSite(t, func(s *site) {
			s.duringHook(func() { s.outage(2 * time.Minute) })
			s.commit("new")
			if held {
				s.after(65*time.Second, func() { s.byHand(Hold(s.path())) })
				s.after(3*time.Minute, s.release)
			} else {
				s.run(65 * time.Second)
				time.Sleep(2 * time.Minute)
			}
			s.run(10 * time.Minute)
			s.ends("new", map[bool]string{true: "good, new, good, good, new", false: "good, new, good, new"}[held], "2 applied")
		})
	}
}

func TestARejectedVersionDoesNotReturnWhenALaterOneFails(t *testing.T) {
	settledSite(t, func(s *site) {
		s.onHook = func() {
			s.locked(func() { s.linkCut, s.sparedUntil = s.file() != "good", time.Now().Add(20*time.Second) })
		}
		s.commit("late")
		s.after(5*time.Minute, func() { s.commit("late too") })
		s.run(20 * time.Minute)
		s.ends("good", "good, late, good, late too, good", "3 failed confirm, back to 1")
	})
}

func TestAFloorAndAPolicyOutlastTheStateDirectory(t *testing.T) {
	trust := approval.Memory{Roots: ledgerlock.Hash{1}, Rule: approval.Rule{Policy: 2, Need: 1, Keys: "a"}, Floor: approval.Rank{Policy: 2, Date: 7}}
	for _, versions := range [][]string{nil, {"good"}} {
		atSite(t, 0, func(s *site) {
			s.run(time.Second)
			s.apply(versions...)
			r := s.agent.state.record
			r.Trust = trust
			s.byHand(s.agent.records.save(saveRecord{record: r, isCurrent: true}, nil).err)
			for _, lose := range []func() error{
				func() error { return nil },
				func() error { return os.RemoveAll(s.root + "/state") },
				func() error { return os.WriteFile(s.agent.records.file(), []byte("damaged"), 0o600) },
				func() error { return os.RemoveAll(s.agent.target.folder()) },
				func() error { return os.RemoveAll(s.root + "/state") },
			} {
				s.byHand(lose())
				s.run(time.Minute) // This agent has no roots, and forgets nothing for that.
				s.expect("what it remembers", s.agent.state.Trust, trust)
			}
		})
	}
}

func TestAMirrorThatIsRemovedIsWrittenAgain(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.after(10*time.Second, s.loseMirror)
		s.apply("good")
		s.expect("the mirror's version", int(s.agent.target.loadMirror().Version), 1)
	})
}

func TestARecordThatIsNewerThanItsMirrorIsBelieved(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.checkTakes = time.Second
		s.apply("good")
		restore := s.snapshot("etc")
		s.apply("fixed", "invalid")
		restore()
		s.edit("invalid")
		s.run(time.Minute)
		s.ends("fixed", "good, fixed, fixed", "3 failed check")
	})
}
