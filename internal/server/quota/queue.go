package quota

import (
	"slices"
	"time"
)

const (
	// maxQueue bounds one client's queue. A call that finds it full waits behind all of it, without a place.
	maxQueue = 256
	// A call that has a place is asked to come back within maxPause, and loses the place if it stays away for keepPlace.
	maxPause, keepPlace = time.Second, 6 * time.Second
)

// waitQueue has a client's small calls that wait for its overdraft to be repaid, oldest first. The node holds no call: each is
// turned away until what has been repaid covers it and all those ahead of it. Otherwise the quickest to try again would always win.
type waitQueue []place

type place struct {
	call  uint64
	cost  float64
	until time.Duration
}

// join gives a call a place, or lets it keep the one that it has. It returns the cost of the calls ahead of it.
func (q *waitQueue) join(call uint64, cost float64, now time.Duration) (ahead float64) {
	*q = slices.DeleteFunc(*q, func(p place) bool { return p.call != call && p.until <= now })
	own := place{call, cost, now + keepPlace}
	for i, p := range *q {
		if p.call == call {
			(*q)[i] = own
			return ahead
		}
		ahead += p.cost
	}
	if len(*q) < maxQueue {
		*q = append(*q, own)
	}
	return ahead
}

func (q *waitQueue) leave(call uint64) {
	if *q = slices.DeleteFunc(*q, func(p place) bool { return p.call == call }); len(*q) == 0 {
		*q = nil
	}
}
