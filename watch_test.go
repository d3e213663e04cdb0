package ledgerlock

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// delayPages answers each watch with nothing, so that its client reads a page. Delay then says what becomes of that read.
func (s *stage) delayPages(delay func()) {
	s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
		if request.GetWatch() != nil || request.GetUnwatch() != nil {
			return new(pb.Reply)
		} else if request.GetRead().GetLimit() > 1 {
			delay()
		}
		return decide()
	}
}

func TestAWatchThatIsBehindGivesUpInAnOutage(t *testing.T) {
	for _, patience := range []time.Duration{3 * time.Second, 30 * time.Second} {
		play(t, func(s *stage) {
			c := s.client()
			s.put(c, "a")
			s.delayPages(func() {
				s.script = func(string, *pb.Request, func() *pb.Reply) *pb.Reply { return nil }
				s.sleep(time.Hour)
			})
			began, troubled := s.Now(), false
			for _, err := range c.Watch(s.ctx, object, Head{}, GiveUpAfter(patience), OnTrouble(func(error) { troubled = true })) {
				s.equal("it was out of touch", err != nil && strings.Contains(err.Error(), "out of touch"), true)
			}
			s.equal("it ended after", (s.Now() - began).Round(time.Second), patience)
			s.equal("it has reported trouble", troubled, true)
		})
	}
}

func TestAWatchWaitsForASlowPageWhileTheClusterAnswers(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		s.delayPages(func() { s.sleep(time.Minute) })
		for value, err := range c.Watch(s.ctx, object, Head{}, GiveUpAfter(3*time.Second)) {
			s.is(err, nil)
			s.equal("the contents", string(value.Contents), "a")
			break
		}
	})
}
