//go:build unix

package agent

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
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

func TestAScheduledVersionThatIsLostLeavesTheReport(t *testing.T) {
	for _, whileRunning := range []bool{true, false} {
		atSite(t, 0, func(s *site) {
			s.when = func() error { return nil }
			s.apply("a")
			s.when = func() error { return notNow }
			s.apply("b")
			s.ends("a", "a", "2 scheduled")
			if whileRunning {
				s.after(10*time.Second, func() { s.lose(1) })
			} else {
				s.lose(1)
			}
			s.run(time.Minute)
			s.ends("a", "", "1 applied")
		})
	}
}

func TestAScheduledVersionIsNotInstalledWhileTheClusterIsOutOfReach(t *testing.T) {
	atSite(t, 0, func(s *site) {
		s.when = func() error { return nil }
		s.apply("a")
		opens := time.Now().Add(time.Minute)
		s.when = func() error { return map[bool]error{true: notNow}[time.Now().Before(opens)] }
		s.commit("b")
		s.after(30*time.Second, func() { s.outage(time.Hour); s.commit("a") })
		s.run(2 * time.Hour)
		s.ends("a", "a", "3 applied")
	})
}

func TestTheHeadStaysInTheFileAndIsKeptWhateverBecomesOfTheRecord(t *testing.T) {
	for _, hasMirror := range []bool{true, false} {
		for _, isRestored := range []bool{true, false} {
			atSite(t, 0, func(s *site) {
				s.when = func() error { return nil }
				s.apply("a")
				restore := s.snapshot("state")
				s.apply("b")
				s.when = func() error { return notNow }
				s.byHand(os.RemoveAll(s.root + "/state"))
				if isRestored {
					restore()
				}
				if !hasMirror {
					s.loseMirror()
				}
				s.onInstall = func(v Version) { s.expect("the version that is written", int(v.Version), 2) }
				s.after(30*time.Second, func() { s.edit("edited") })
				s.run(time.Minute)
				s.expect("the file", s.file(), "b")
				s.expect("the report", s.reported(), "2 applied")
			})
		}
	}
}

func TestAChangeThatWasRevertedWaitsForAWindowThatCameSince(t *testing.T) {
	for _, isFrom06 := range []bool{false, true} {
		atSite(t, 0, func(s *site) {
			s.apply("a", "b", "a")
			if isFrom06 {
				r, _, err := s.agent.records.load()
				for i := range r.Versions {
					r.Versions[i].Replaced, r.Versions[i].Reverts = ledgerlock.Hash{}, false
				}
				s.byHand(errors.Join(err, s.agent.records.save(saveRecord{record: r}, nil).err))
			}
			s.when = func() error { return notNow }
			s.apply("b")
			s.ends("a", "a, b, a", "4 scheduled")
		})
	}
}

func TestTheRevertOfAFinalChangeNeedsNoWindow(t *testing.T) {
	var r record
	for i, final := range []bool{false, true} {
		r.Next = entry{Contents: ledgerlock.Hash{byte(i + 1)}, Status: onTrial, Rank: approval.Rank{Policy: 1, Date: int64(i)}, Final: final}
		r.Next.Head = ledgerlock.Head{Version: ledgerlock.Version(i + 1), Hash: r.Next.Contents}
		r.Next.Replaced, r.Next.Reverts = r.changeTo(r.Next.Contents)
		r.beginTrial()
		r.pass()
	}
	must.Equal(t, len(r.Versions), 1)
	must.Equal(t, r.undoesLastChange(ledgerlock.Hash{1}), true)
}
