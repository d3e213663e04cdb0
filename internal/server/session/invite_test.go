package session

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

func TestUninvitedCrowdStopsInvitationsUntilItHasPassed(t *testing.T) {
	const interval = 10 * time.Millisecond
	var i invitations
	now, invited := time.Hour, 0
	for ; now < time.Hour+10*time.Second; now += interval / 4 {
		i.displace(now, interval)
		if _, ok := i.next(now, interval, 1000); ok {
			invited++
		}
	}
	must.Equal(t, invited < int(latestMove/interval), true)
	_, ok := i.next(now+maxInvitationPause+interval, interval, 1000)
	must.Equal(t, ok, true)
}
