package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// Each case sets the scene before the ID is minted, and returns the fault that comes before the hotfix.
func TestAClockThatCannotBeCorrectedLetsNoRolloutReplaceAHotfix(t *testing.T) {
	for name, prepare := range map[string]func(*regions) func(){
		"most clocks go back": func(r *regions) func() {
			return func() {
				r.a.Skew, r.b.Skew = -slightly, -slightly
				r.RunFor(time.Second)
			}
		},
		"one goes back, and a peer answers slowly": func(r *regions) func() {
			r.c.Delay = 6 * moment
			r.RunFor(time.Minute)
			return func() { r.a.Skew = -slightly }
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegions(t)
			fault := prepare(r)
			r.id = r.newID()
			us := r.newClientOf([]string{"a"}, pki.Identity{Role: pki.Client, Name: "us", Write: []string{"site/us/"}}, r.NewDisk("state"))
			r.commits(us, r.plan("new", "site/us/", "site/us/1"), 1)
			fault()
			r.newClientOf([]string{"a"}, adminID, r.NewDisk("state")).putTo("site/eu/2", "hotfix")
			r.RunFor(slightly)
			_, _ = r.eu.rollout(r.plan("new", "site/eu/")).wait() // It should refuse.
			var broken error
			if r.contentsOf("site/eu/2") != "hotfix" {
				broken = errors.New("the hotfix has been replaced")
			}
			known.Issue(t, "uncorrected-clock-overwrites-hotfix", broken)
		})
	}
}
