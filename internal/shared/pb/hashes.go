package pb

// FirstHash returns the hash whose shard answers a request, if that is about a range of hashes.
func (r *Request) FirstHash() (_ uint64, ok bool) {
	switch call := r.Call.(type) {
	case *Request_List:
		return call.List.GetFirst(), true
	case *Request_ReadRecords:
		return call.ReadRecords.GetFrom().GetFirst(), true
	}
	return 0, false
}

// IsBan reports whether a request is such a List.
func (r *Request) IsBan() bool { return len(r.GetList().GetBan()) > 0 }
