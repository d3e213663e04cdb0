// Package fetch has the new nodes of a restore read their own shards from its source, side by side. See journal/restoring-in-parallel.md.
//
// Such a node's folder has no map, so it can't run a replica, or reach an anchor. It only listens for the restore's command, which:
//
//  1. gives it an order, which determines its stores;
//  2. answers its questions about the source, with lists of names and with links that expire;
//  3. compares the results of each shard's nodes;
//  4. ends the old cluster (package deploy);
//  5. binds it to its own map, against commands that run from copies of its directory (claim.go);
//  6. gives it the map, with which it starts as any node does.
//
// Invariants:
//   - A node's file of results exists only while its stores are those of the order that the file names, verified and durable.
//   - When a node saves its map, it has either the stores of that map's order, or none.
//   - No replica opens a store until the map has come for it, so a disk that goes back to before then holds nothing that counts.
//   - Every call may be repeated, on a new connection, after either end has been killed.
//
// All of it runs on a host.Runtime, and so in the simulator.
package fetch
