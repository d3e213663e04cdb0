package session

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestThoseWhoWouldFindNoRoomComeAfterTheTestOfDeadConnections(t *testing.T) {
	const now, interval, room = time.Hour, 10 * time.Millisecond, 50
	var a appointments
	var last time.Duration
	for i := range 1000 {
		short, after := a.awaitRoom(now, interval, room), a.next(now, interval)
		must.Equal(t, short, i >= room)
		must.Equal(t, after > testTime, short)
		if i > room {
			must.Equal(t, after-last, interval)
		}
		last = after
	}
}
