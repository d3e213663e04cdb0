package session

// A client that sends datagrams has no connection whose end would tell it that its node has stopped, and many networks drop ICMP's word.
// So a node that is about to stop says so in every reply, and goes on serving while such calls still come.

// maxLinger is in election time-outs. A fleet's quiet clients never stop coming.
const maxLinger = 10

// Linger returns once a count of the calls that have come by datagram has stood still for a moment.
func (s *Set) Linger(calls func() uint64) {
	s.draining.Store(true)
	for seen, end := uint64(0), s.Runtime.Elapsed()+maxLinger*s.Election; calls() != seen && s.Runtime.Elapsed() < end; {
		if seen = calls(); !s.Sleep(s.Election / 3) {
			return
		}
	}
}
