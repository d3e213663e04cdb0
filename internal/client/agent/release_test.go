//go:build unix

package agent

import (
	"bytes"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAgentWithdrawsItsHoldBeforeItTakesAChangeThatCutsItOff(t *testing.T) {
	for _, running := range []bool{false, true} {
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
			s.ends("cuts", "cuts", "2 confirming")
		})
	}
}

func TestAHoldDoesNotEraseAFailure(t *testing.T) {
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
	for contents, stop := range map[string]time.Duration{"cuts": 20 * time.Second, "late": 50 * time.Second} {
		settledSite(t, func(s *site) {
			if contents == "late" {
				s.cutLate(10 * time.Second)
			}
			s.commit(contents)
			s.run(stop)
			s.holdAndEdit("mended")
			s.linkCut = false
			s.run(time.Minute)
			s.expect("the report", s.reported(), "2 failed confirm")
		})
	}
}

func TestAWaitThatAHoldHasEndedIsNoFailureAfterARestart(t *testing.T) {
	settledSite(t, func(s *site) {
		s.commit("new")
		s.after(2*time.Second, func() { s.byHand(Hold(s.path())) })
		s.run(time.Minute)
		s.run(time.Minute)
		s.expect("the report", s.reported(), "2 held")
	})
}
