package pb

import "time"

// BringsHistory reports whether the size of a request's reply can't be known beforehand.
// All such requests are safe to refuse.
func (r *Request) BringsHistory() bool {
	return r.GetRead().GetLimit() > 0 || r.GetList() != nil || r.GetReadRecords() != nil && r.Waits() == 0
}

// Waits returns how long a shard may hold a request that waits for new records, or 0 for any other.
func (r *Request) Waits() time.Duration {
	return min(time.Duration(r.GetReadRecords().GetWaitMs())*time.Millisecond, time.Minute)
}

// Withdrawable reports whether a node takes notice when the caller of a request gives up.
func (r *Request) Withdrawable() bool { return r.BringsHistory() || r.Waits() > 0 }

// Withdrawal tells a node that nobody waits any more for the answer to the request with a tag.
func Withdrawal(tag uint64) *Request {
	return &Request{Tag: tag, Call: &Request_Unwatch{Unwatch: new(Unwatch)}}
}
