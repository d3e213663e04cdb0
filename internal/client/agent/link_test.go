//go:build unix

package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// cutLate has the link cut some time from now, for as long as the hook's last run was on contents that say "late".
func (s *site) cutLate(d time.Duration) {
	at := time.Now().Add(d)
	s.onHook = func() { s.locked(func() { s.linkCut, s.sparedUntil = strings.Contains(s.file(), "late"), at }) }
}

// settledSite has applied "good", which has passed its last test of the link.
func settledSite(t *testing.T, script func(s *site)) {
	atSite(t, time.Minute, func(s *site) {
		s.commit("good")
		s.run(2 * time.Minute)
		script(s)
	})
}

func TestANewerVersionLetsATrialEndFirst(t *testing.T) {
	for bad, step := range map[string]string{"fails": "hook", "cuts": "confirm"} {
		settledSite(t, func(s *site) {
			s.commit("new")
			s.after(10*time.Second, func() { s.commit(bad) })
			s.run(10 * time.Minute)
			s.expect("the end", s.file()+": "+s.reported(), fmt.Sprint("new: 3 failed ", step, ", back to 2"))
			s.expect("the copies", len(s.agent.target.listCopies()), 1)
		})
	}
}

func TestARestartDoesNotCallOffTheLastTest(t *testing.T) {
	for _, restart := range []time.Duration{10 * time.Second, 50 * time.Second, 80 * time.Second} {
		settledSite(t, func(s *site) {
			s.cutLate(30 * time.Second)
			s.commit("late")
			s.run(restart)
			s.run(5 * time.Minute)
			s.ends("good", "good, late, good", "2 failed confirm, back to 1")
		})
	}
}

func TestAWatchdogCannotPutOffGoingBackFromALateCut(t *testing.T) {
	settledSite(t, func(s *site) {
		s.cutLate(10 * time.Second)
		s.commit("late")
		for range maxTries + 2 {
			s.run(30 * time.Second)
		}
		s.ends("good", "good, late, good", "2 failed confirm, back to 1")
	})
}

func TestNewerVersionsDoNotCallOffTheLastTest(t *testing.T) {
	for _, newer := range [][]string{{"late too"}, {"fails"}, {"late too", "late again"}} {
		for _, cut := range []time.Duration{12 * time.Second, 50 * time.Second} {
			settledSite(t, func(s *site) {
				s.cutLate(cut)
				s.commit("late")
				for i, contents := range newer {
					s.after(time.Duration(i+1)*10*time.Second, func() { s.commit(contents) })
				}
				s.run(20 * time.Minute)
				s.expect("the end", fmt.Sprint(s.file(), s.applied(), s.outcome.Version, s.outcome.RolledBack), fmt.Sprint("good", 1, len(s.chain), true))
			})
		}
	}
}

func TestARevertDoesNotWaitForATrialToEnd(t *testing.T) {
	settledSite(t, func(s *site) {
		s.commit("new")
		s.after(10*time.Second, func() { s.commit("good") })
		s.run(12 * time.Second)
		s.ends("good", "good, new, good", "3 confirming")
	})
}

func TestAnApplianceThatNeverStaysUpForAWholeTrialStillGetsNewVersions(t *testing.T) {
	settledSite(t, func(s *site) {
		for _, contents := range []string{"new", "newer"} {
			s.commit(contents)
			s.run(30 * time.Second)
		}
		s.ends("newer", "good, new, newer", "3 confirming")
	})
}

func TestAFirstVersionThatCutsTheLinkLateIsTakenBackToo(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.cutLate(30 * time.Second)
		s.commit("late")
		s.run(5 * time.Minute)
		s.ends(noFile, "late, "+noFile, "1 failed confirm, back to 0")
	})
}

func TestARepairBeforeTheLastTestMakesNoVersionGood(t *testing.T) {
	for _, edit := range []string{"late", "mended"} {
		settledSite(t, func(s *site) {
			s.onHook = func() {
				s.locked(func() { s.linkCut, s.sparedUntil = s.file() == "late", time.Now().Add(20*time.Second) })
			}
			s.commit("late")
			s.after(30*time.Second, func() { s.holdAndEdit(edit); s.locked(func() { s.linkCut = false }) })
			s.after(2*time.Minute, s.release)
			s.run(10 * time.Minute)
			s.ends("good", "good, late, late, good", "2 failed confirm, back to 1")
		})
	}
}

func TestAVersionIsAppliedOnlyOnceItPassesALastTest(t *testing.T) {
	settledSite(t, func(s *site) {
		s.commit("new")
		s.after(30*time.Second, func() { s.outage(2 * time.Minute) })
		var reports []string
		for _, at := range []int{20, 160, 240, 300} {
			s.after(time.Duration(at)*time.Second, func() { s.locked(func() { reports = append(reports, s.file()+": "+s.reported()) }) })
		}
		s.run(10 * time.Minute)
		s.expect("the reports", strings.Join(reports, ", "), "new: 2 confirming, good: 2 confirming, new: 2 confirming, new: 2 applied")
	})
}

func TestAHoldHidesNoVersionThatTheAgentHasLeft(t *testing.T) {
	for _, secondTrial := range []bool{false, true} {
		settledSite(t, func(s *site) {
			s.after(10*time.Second, func() { s.duringHook(func() { s.outage(4 * time.Minute) }); s.commit("cuts") })
			holdAt, file := 200*time.Second, "good"
			if secondTrial {
				holdAt, file = 270*time.Second, "cuts"
			}
			s.after(holdAt, func() { s.byHand(Hold(s.path())); s.locked(func() { s.linkCut = false }) })
			s.run(6 * time.Minute)
			s.expect("the end", s.file()+": "+s.reported(), fmt.Sprint(file, ": ", len(s.chain), " failed confirm"))
		})
	}
}
