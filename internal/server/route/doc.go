// Package route brings each call to the node that leads its shard.
//
// It keeps the map, made ready for routing (layout.go), and a guess at each group's leader (group.go). A call goes to
// this node's own replica, or is forwarded, or is parked until a leader is known (router.go, forward.go).
// It goes round a broken link through a third node (relay.go).
// All of that is policy: package peer has the connections, and the replicas are behind Local and Batch.
//
// A node has one Router, which any goroutine may use. Routing takes no lock: a layout is replaced whole, and each hint
// is an atomic whose wrong value only costs time. Parked calls belong to the goroutine of Run.
package route
