package quota

import (
	"slices"
	"time"
)

const (
	// maxLine bounds one client's line. A call that finds it full waits behind all of it, without a place.
	maxLine = 256
	// A call that has a place is asked to come back within maxPause, and loses the place if it stays away for keepPlace.
	maxPause, keepPlace = time.Second, 6 * time.Second
)

// line has a client's small calls that wait for its overdraft to be repaid, oldest first. The node holds no call: each is
// turned away until what has been repaid covers it and all those ahead of it. Otherwise the quickest to try again would always win.
type line []place

type place struct {
	call  uint64
	cost  float64
	until time.Duration
}

// join gives a call a place, or lets it keep the one that it has. It returns the cost of the calls ahead of it.
func (l *line) join(call uint64, cost float64, now time.Duration) (ahead float64) {
	*l = slices.DeleteFunc(*l, func(p place) bool { return p.call != call && p.until <= now })
	own := place{call, cost, now + keepPlace}
	for i, p := range *l {
		if p.call == call {
			(*l)[i] = own
			return ahead
		}
		ahead += p.cost
	}
	if len(*l) < maxLine {
		*l = append(*l, own)
	}
	return ahead
}

func (l *line) leave(call uint64) {
	if *l = slices.DeleteFunc(*l, func(p place) bool { return p.call == call }); len(*l) == 0 {
		*l = nil
	}
}
