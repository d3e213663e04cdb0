// Package archive keeps a copy of a cluster current in a store of objects, and reads it back. See journal/archive.md.
//
// An archive is a series of bases. A base is a chain of segments, which starts with the first record of every shard and goes on
// as the cluster does. A segment holds pages as nodes have signed them: the records and values of all shards, the map and the access log.
// A node also signs its header, which has its name and the hashes of its body and of the header before.
// If the pages are many, most are in annexes: objects of their own, whose hashes the header has too.
//
// Invariants:
//   - Segment n+1 is created only once segment n exists, and only if absent. So a base has no gap and no fork, whoever writes it.
//   - Each page starts where the last page of its range has ended.
//   - At the end of each segment, the base has the map and the access log that any node had when it signed one of its pages.
//   - A base is ready once each range has a cut, at which its state is whole, and it has all that the base before it has.
//
// The files, by subject:
//
//	Format     names, segment, annex, state, tip
//	Reading    open, layers, read, pipeline, spans, access
//	Writing    follower, writer, rounds, piles, ahead, calls, handover, retention, audit, read_back, last_copy, status, metrics
//
// All of it runs on a host.Runtime, and so in the simulator.
package archive
