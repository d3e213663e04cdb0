package pb

// GoesByDatagram reports whether a call is of a kind that a node takes from a datagram.
// One that may wait long for its turn, or that refers to what a connection keeps, is not.
func (r *Request) GoesByDatagram() bool {
	switch call := r.Call.(type) {
	case *Request_Ping, *Request_Prepare, *Request_Commit, *Request_Open, *Request_Resolve, *Request_Lookup:
		return r.CiphertextOf == 0
	case *Request_Read:
		return call.Read.GetLimit() <= 1 && r.TurnToken == 0
	}
	return false
}
