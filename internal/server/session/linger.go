package session

import "time"

// A client that sends datagrams has no connection whose end would tell it that its node has stopped, and many networks drop ICMP's word.
// So a node that is about to stop says so in every reply, and goes on serving while such calls still come.

// maxLinger is in election time-outs. A fleet's quiet clients never stop coming.
const maxLinger = 10

// longestLingerUnit stands in for a longer election time-out, since whatever stops the node does not wait longer for that.
const longestLingerUnit = 300 * time.Millisecond

// Linger returns once a count of the calls that have come by datagram has stood still for a moment.
func (s *Set) Linger(calls func() uint64) {
	s.draining.Store(true)
	unit := min(s.Election, longestLingerUnit)
	for seen, end := uint64(0), s.Runtime.Elapsed()+maxLinger*unit; calls() != seen && s.Runtime.Elapsed() < end; {
		if seen = calls(); !s.Sleep(unit / 3) {
			return
		}
	}
}
