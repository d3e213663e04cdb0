// Package hosting starts, supervises and deletes a node's replicas as the map says, and looks after their disk.
//
// The anchored record, not the disk, says which replicas there are: one starts only once its creation is anchored,
// and its files go only once its deletion is (host.go, keep.go). One replica's failure leaves the others running
// (supervise.go). A replica's state comes and goes by a transfer (transfer.go), from a backup (seed.go), or by a salvage
// (salvage.go). The disk is measured (space.go) and scrubbed (scrub.go), and holds a copy of the map (mapfile.go).
//
// A node has one Host. The list of replicas belongs to the goroutine of Run, and each replica has a goroutine that supervises it.
// Everyone else finds a replica through its shard.Shard.
package hosting
