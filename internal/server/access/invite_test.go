package access

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestInvitationsStopAtTheRoomThatIsLeft(t *testing.T) {
	const interval = 100 * time.Millisecond
	invited := func(room int) (count int) {
		var i invitations
		for range 100 {
			if _, ok := i.next(time.Hour, interval, room); ok {
				count++
			}
		}
		return count
	}
	must.Equal(t, invited(0), 0)
	must.Equal(t, invited(-5), 0)
	must.Equal(t, invited(10) > 0 && invited(10) <= 10, true)
	must.Equal(t, invited(1000), int((latestMove-soonestMove)/interval)+1)
}
