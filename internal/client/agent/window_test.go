//go:build unix

package agent

import (
	"io"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type whenOf struct{ *site }

func (s whenOf) run(_ command, _ io.Writer, _ time.Duration, started, _ func()) error {
	started()
	return s.when()
}

func TestOnlyANewChangeWaitsForItsWindow(t *testing.T) {
	for _, confirmWithin := range []time.Duration{0, within} {
		atSite(t, confirmWithin, func(s *site) {
			var answer error
			s.when, s.checkTakes = func() error { return answer }, time.Second
			s.apply("a", "b")
			s.ends("b", "a, b", "2 applied")

			answer = notNow
			s.apply("invalid")
			s.ends("b", "", "3 failed check")
			s.apply("c")
			s.ends("b", "", "4 scheduled")
			s.edit("edited")
			s.run(time.Hour)
			s.ends("b", "b", "4 scheduled")
			s.apply("b") // This reverts what was never installed.
			s.ends("b", "", "5 applied")
			s.apply("a")
			s.ends("a", "a", "6 applied")
			s.apply("a", "b")
			s.ends("a", "", "8 scheduled")

			answer = exitStatus(127)
			s.run(time.Minute)
			s.ends("a", "", "8 failed when")
			answer = nil
			s.onHook = func() { answer = notNow }
			s.apply("fails")
			s.ends("a", "fails, fails, fails, a", "9 failed hook, back to 7")
		})
	}
}

func TestTheNewestOfManyScheduledVersionsIsInstalledSoonAfterTheWindowOpens(t *testing.T) {
	atSite(t, 0, func(s *site) {
		opens, runs := time.Now().Add(time.Hour), 0
		s.checkTakes = time.Second
		s.when = func() error {
			if runs++; runs <= 2*maxRevertedSkips {
				s.commit(string(rune('a' + runs)))
			}
			if time.Now().Before(opens) {
				return notNow
			}
			return nil
		}
		s.commit("a")
		s.run(time.Hour + maxWindowPause + 2*s.checkTakes)
		s.ends("q", "q", "17 applied")
	})
}

func TestOnlyExitStatus1MeansNotNow(t *testing.T) {
	for when, failure := range map[string]bool{`test "$LEDGERLOCK_VERSION" = 2`: false, "exit 2": true, "./no-such-program": true, "kill $$": true} {
		d := offline(t, "")
		d.When, d.state.schedules, d.whenRunner = when, true, new(runner)
		d.give(t, 1, "one")
		c := d.state.admission.candidate
		must.Equal(t, !exists(d.File) && c.delayed != failure && (c.failedStep == stepWhen) == failure, true)
	}
}
