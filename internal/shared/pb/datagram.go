package pb

import "time"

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

// A client renews the lease of its watches within RenewLeaseWithin, since many NATs forget a flow after 30 s. It keeps up to MaxLeased in it.
const (
	RenewLeaseWithin = 28 * time.Second
	MaxLeased        = 8
)

// StandIn returns the watch that a datagram's read or ping stands in for, or nil.
func (r *Request) StandIn() *Watch {
	if ping := r.GetPing(); ping != nil {
		return ping.StandsFor
	}
	return r.GetRead().GetStandsFor()
}
