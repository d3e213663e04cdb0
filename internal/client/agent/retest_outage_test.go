//go:build unix

package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

func TestAnAppliedVersionReturnsThoughAFailingOneCameInTheOutage(t *testing.T) {
	for _, later := range [][]string{{"fails"}, {"cuts"}, {"invalid"}, {"late"}, {"fails", "fails too"}, {"cuts", "invalid"}} {
		for _, restart := range []time.Duration{time.Second, 345 * time.Second} {
			t.Run(fmt.Sprint(later, restart), func(t *testing.T) {
				t.Parallel()
				settledSite(t, func(s *site) {
					s.checkTakes = time.Second
					s.onHook = func() {
						if file := s.file(); file != "cuts" {
							s.locked(func() { s.linkCut, s.sparedUntil = file == "late", time.Now().Add(20*time.Second) })
						}
					}
					s.commit("new")
					s.after(30*time.Second, func() { s.outage(5 * time.Minute) })
					for i, contents := range later {
						s.after(5*time.Minute+time.Duration(i)*34*time.Second, func() { s.commit(contents) })
					}
					s.run(restart)
					s.run(20 * time.Minute)
					s.expect("the end", fmt.Sprint(s.file(), s.applied(), s.outcome.Version, s.outcome.Status), fmt.Sprint("new", 2, len(s.chain), fleet.Failed))
				})
			})
		}
	}
}

func TestAnAppliedVersionThatWasRejectedDoesNotReturn(t *testing.T) {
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
			s.ends("new", "good, new, good, new", "2 applied")
		})
	}
}

func TestAnAppliedVersionThatWasRevertedDoesNotReturn(t *testing.T) {
	atSite(t, time.Minute, func(s *site) {
		s.commit("invalid") // There is no check yet.
		s.run(2 * time.Minute)
		s.checkTakes = time.Second
		s.commit("new")
		s.after(30*time.Second, func() { s.outage(5 * time.Minute) })
		s.after(5*time.Minute, func() { s.commit("invalid") })
		s.run(15 * time.Minute)
		s.expect("the file", s.file(), "invalid")
	})
}
