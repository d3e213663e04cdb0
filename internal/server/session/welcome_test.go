package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// welcomed counts those of an endless crowd that are asked to connect in a minute, if each takes some time to come.
func welcomed(perSecond, room int, handshake time.Duration) (n int) {
	var w welcomes
	comes := map[time.Duration]string{}
	for now := time.Hour; now < time.Hour+time.Minute; now += time.Millisecond {
		if name, ok := comes[now]; ok {
			w.arrive(name)
		}
		name := fmt.Sprint(now)
		if w.add(welcome{name, uint64(now), now + welcomeLasts}, now, perSecond, room) {
			comes[now+handshake] = name
			n++
		}
	}
	return n
}

func TestWatchersAreWelcomedAtThePaceOfTheProcessorsOrTheNetwork(t *testing.T) {
	const perSecond, room = 1600, 10_000
	must.Equal(t, welcomed(perSecond, room, 10*time.Millisecond), mostAtOnce+60*perSecond/welcomeShare-1)
	must.Equal(t, welcomed(perSecond, room, 2*time.Second), 30*mostAtOnce)
	must.Equal(t, welcomed(perSecond, room, time.Hour), 20*mostAtOnce)
	must.Equal(t, welcomed(perSecond, 5, 2*time.Second), 30*5)
	must.Equal(t, welcomed(perSecond, 0, time.Millisecond), 0)
}

func TestAllTheWatchesOfAClientShareOneWelcome(t *testing.T) {
	var w welcomes
	add := func(lease uint64) bool {
		return w.add(welcome{"a", lease, time.Hour + welcomeLasts}, time.Hour, 1, 100)
	}
	must.Equal(t, fmt.Sprint(add(1), add(1), add(2)), "true true false")
}
