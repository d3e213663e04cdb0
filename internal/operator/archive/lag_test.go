package archive

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestAnUnansweredCallForNewsDoesNotMakeTheArchiveCurrent(t *testing.T) {
	s := &stint{tracks: map[uint64]*track{0: {waiting: true, current: time.Second, heard: time.Second}}}
	var broken error
	if current := s.current(14 * time.Second); current > time.Second {
		broken = fmt.Errorf("the leader was last heard at 1s, and the archive is called current to %v", current)
	}
	known.Issue(t, "archive-lag-takes-silence-for-no-news", broken)
}
