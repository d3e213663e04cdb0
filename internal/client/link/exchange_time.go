package link

import "time"

// ExchangeTime is a generous estimate of the network's part in some round trips that carry so many bytes.
func (p *Pool) ExchangeTime(roundTrips, size int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Duration(roundTrips)*p.timing.roundTrip + p.timing.transfer(size)
}
