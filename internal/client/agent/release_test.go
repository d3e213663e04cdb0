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
