// Package watch holds clients' watches until their objects' heads move.
//
// A watch is held by the node that its client is connected to, and is answered once. So no queue grows behind
// a slow watcher, and a change of leader costs watchers nothing. A client without a connection has a lease in its place (leases.go).
//
// Watches for the same thing form a group (hub.go). A feed tells a shard's leader of this node's groups (feed.go),
// and the leader's registry reports those whose heads have moved (registry.go). The node then makes one ordinary read
// for the whole group, so nothing reaches a watcher that a reader could not see.
//
// Who owns what:
//   - A node has one Hub. Its lock guards every group, watcher, lease and feed, and what it keeps in each Conn and Count.
//   - Each shard has one Registry, with a lock of its own. The two sides meet only through routed Follow calls.
package watch
