package session

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestThoseWhoWouldFindNoRoomComeAfterTheTestOfDeadConnections(t *testing.T) {
	const now, perSecond, room = time.Hour, 100, 50
	var a appointments
	var last time.Duration
	for i := range 1000 {
		after, short := a.next(now, perSecond, room), i >= room
		must.Equal(t, a.takeTest(now+testAfter-1), false)
		must.Equal(t, a.takeTest(now+testAfter), short)
		must.Equal(t, a.takeTest(now+testAfter), false)
		must.Equal(t, after > testAfter+testTime, short)
		if i > room && last > headsFirstFor {
			must.Equal(t, after-last, time.Second/perSecond)
		}
		last = after
	}
}

func TestAClientKeepsItsRoomUntilItHasConnected(t *testing.T) {
	const perSecond, room = 100, 3
	for name, tc := range map[string]struct {
		arrivals int
		later    time.Duration
		short    bool
	}{
		"all are in their handshakes": {later: 2 * time.Second, short: true},
		"one has come and gone":       {arrivals: 1, later: 2 * time.Second},
		"none ever comes":             {later: 2 * latestArrival},
	} {
		t.Run(name, func(t *testing.T) {
			var a appointments
			for range room {
				a.next(time.Hour, perSecond, room)
			}
			for range tc.arrivals {
				a.arrive()
			}
			must.Equal(t, a.next(time.Hour+tc.later, perSecond, room) > testTime, tc.short)
		})
	}
}

func TestACrowdsHandshakesLeaveItsFirstSecondsToItsCalls(t *testing.T) {
	const perSecond, crowd = 1600, 20_000
	var a appointments
	for _, now := range []time.Duration{0, time.Hour} {
		var atOnce, early int
		var last time.Duration
		for range crowd {
			switch last = a.next(now, perSecond, 10*crowd); {
			case last == 0:
				atOnce++
			case last <= headsFirstFor:
				early++
			}
		}
		must.Equal(t, atOnce, mostAtOnce)
		must.Equal(t, early, int(headsFirstFor.Seconds())*perSecond/headsFirstShare)
		must.Equal(t, last, headsFirstFor+time.Duration(crowd-atOnce-early)*time.Second/perSecond)
	}
}
