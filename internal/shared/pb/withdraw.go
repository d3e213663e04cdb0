package pb

// BringsHistory reports whether the size of a request's reply can't be known beforehand.
// All such requests are safe to refuse, and their callers may withdraw them.
func (r *Request) BringsHistory() bool {
	return r.GetRead().GetLimit() > 0 || r.GetList() != nil || r.GetReadRecords() != nil
}

// Withdrawal tells a node that nobody waits any more for the answer to the request with a tag.
func Withdrawal(tag uint64) *Request {
	return &Request{Tag: tag, Call: &Request_Unwatch{Unwatch: new(Unwatch)}}
}
