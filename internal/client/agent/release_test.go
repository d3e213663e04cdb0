//go:build unix

package agent

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAgentWithdrawsItsHoldBeforeItTakesAChangeThatCutsItOff(t *testing.T) {
	for running, hooks := range map[bool]string{false: "good, cuts", true: "cuts"} { // A new process has yet to hear of the head.
		atSite(t, 0, func(s *site) {
			s.apply("good")
			s.byHand(Hold(s.path()))
			s.apply("cuts")
			s.ends("good", "good", "2 held")
			if release := func() { must.Get(Release(s.path())) }; running {
				time.AfterFunc(10*time.Second, release)
			} else {
				release()
			}
			s.run(time.Minute)
			s.ends("cuts", hooks, "2 confirming")
		})
	}
}

func TestAHoldDoesNotEraseAFailure(t *testing.T) {
	atSite(t, 0, func(s *site) { // Only the report knows of this one.
		s.checkTakes = time.Second
		s.apply("good", "invalid")
		s.byHand(Hold(s.path()))
		s.run(time.Minute)
		s.ends("good", "good", "2 failed check")
	})
	atSite(t, 0, func(s *site) {
		s.edit("")
		s.apply("fails")
		s.byHand(Hold(s.path()))
		s.run(time.Minute)
		s.ends("fails", fiveFailures, "1 failed hook")
		s.expect("the report shows the hold", bytes.Contains(s.report, []byte(`"status":"held"`)), true)
		s.release()
		s.run(time.Minute)
		s.expect("the report shows the hold", bytes.Contains(s.report, []byte(`"status":"held"`)), false)
	})
}

func TestAHoldHidesNoTryThatEndedWithTheAgent(t *testing.T) {
	for _, former := range []string{"good", ""} {
		atSite(t, 0, func(s *site) {
			s.edit(former)
			s.commit("reboots")
			s.expect("the agent has lasted", s.boot(time.Minute), false)
			s.holdAndEdit("mended")
			s.run(time.Minute)
			s.expect("the report", s.reported(), "1 failed hook")
		})
	}
	settledSite(t, func(s *site) {
		s.commit("cuts")
		s.run(20 * time.Second)
		s.holdAndEdit("mended")
		s.linkCut = false
		s.run(time.Minute)
		s.expect("the report", s.reported(), "2 failed confirm")
	})
}

// The change may have cut the link already, and that may be why the technician has come. A wave would excuse "held".
func TestAHoldLeavesAnUnfinishedTrialConfirming(t *testing.T) {
	for _, holdAt := range []time.Duration{2 * time.Second, 50 * time.Second} {
		settledSite(t, func(s *site) {
			s.cutLate(10 * time.Second)
			s.commit("late")
			s.after(holdAt, func() { s.holdAndEdit("mended"); s.locked(func() { s.linkCut = false }) })
			for range 2 { // The wait that the hold has ended is no failure after a restart either.
				s.run(time.Minute)
				s.expect("the report", s.reported(), "2 confirming")
				s.expect("the report names the hold", strings.Contains(s.outcome.Error, "is held"), true)
			}
		})
	}
}
