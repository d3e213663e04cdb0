// Package node wires a node together (node.go). Its other files fall into six parts.
//
// A request's way:
//
//	serve.go, handler.go, permit.go, revoked.go   its connection, and whether the caller may make it
//	call.go, router.go, forward.go    on to the node that leads its shard
//	group.go                          admitted and proposed
//	machine.go                        decided, once its entry is committed
//	readers.go, recent.go, list.go    completed from the store
//
// Watches: watch.go, feed.go and board.go. Other news for clients: notices.go.
//
// Other nodes: peer.go and raftframe.go carry Raft, leader.go guesses who leads, pace.go says how long to wait for them,
// and transfer.go and seed.go bring a replica its state.
//
// The map: layout.go, mapfile.go and gossip.go know it, hosting.go and split.go follow it, and steer.go changes it.
// supervise.go keeps one replica's failure from the others.
//
// Each name's share of the node: quota.go. The cluster's time: timekeeping.go.
//
// Upkeep: retain.go, space.go, scrub.go and rootkeys.go. Before and after a restore: salvage.go and dating.go.
//
// Operators: admin.go, status.go, inquiry.go, halt.go, figures.go and monitor.go.
package node
