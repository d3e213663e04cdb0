package agent

import (
	"os"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNothingIsWrittenOrStartedOnceAHoldHasReturned(t *testing.T) {
	defer func() { locksBytes = true }()
	for _, locksBytes = range []bool{true, false} { // The second is the way of other systems.
		holdAtEachMoment(t)
	}
}

func holdAtEachMoment(t *testing.T) {
	for at, reached := 1, true; reached; at++ {
		atSite(t, 0, func(s *site) {
			s.apply("good")
			returned, runs := make(chan error, 1), -1
			editOnceHeld := func() {
				select {
				case err := <-returned:
					must.Do(err)
					must.Do(os.WriteFile(s.path(), []byte("edited"), 0o600))
					runs = s.starts
				case <-time.After(2 * holdPoll): // Each step is this slow.
				}
			}
			s.moments, s.onMoment = 0, func() {
				if s.moments == at {
					go func() { returned <- Hold(s.path()) }()
				}
				editOnceHeld()
			}
			s.apply("new")
			if reached = s.moments >= at; !reached {
				return
			}
			editOnceHeld()
			s.expect("the file", s.file(), "edited")
			s.expect("the hook's runs", s.starts, runs)
			s.expect("the failed runs", s.agent.state.Runs, 0)
			s.expect("the report", s.reported(), "2 held")
			must.Get(Release(s.path()))
			s.run(time.Minute)
			s.expect("the report", s.reported(), "2 applied")
		})
	}
}
