package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestAnAppliedVersionReturnsThoughAFailingOneCameInTheOutage(t *testing.T) {
	var broken error
	settledSite(t, func(s *site) {
		s.commit("new")
		s.after(30*time.Second, func() { s.outage(5 * time.Minute) })
		s.after(5*time.Minute, func() { s.commit("fails") })
		s.run(15 * time.Minute)
		if s.file() != "new" {
			broken = fmt.Errorf("the file holds %q", s.file())
		}
	})
	known.Issue(t, "failed-change-after-outage-goes-back-two", broken)
}
