// Package peer is a node's connections to another node: one for Raft's messages (raftframe.go), and one for
// the calls that it forwards (forward.go). It dials, pings and gives up a silent peer, but leaves it to its Handler
// what a reply or a lost call means.
//
// Any goroutine may use a Peer. Each of its links has a goroutine that dials and then reads, and that calls the Handler.
// A forwarded call belongs to the Peer until the Handler gets it, or CheckSilence or TakeBack returns it.
package peer
