// Package store holds one replica's state: its objects, and a record of every verdict and refusal.
//
// Changes gather in memory, in a table, and reach Pebble in bulk at a checkpoint. The log holds
// what has not reached it yet, so the store always reopens exactly as of one entry.
// The replica's goroutine makes all changes. Any goroutine may read.
//
//	keys.go, db.go, buffer.go            the rows, and Pebble under them
//	manifest.go, unlisted.go, sector.go  damage to Pebble's own files, and bad sectors
//	manifestcopy.go, mended.go           a second copy of Pebble's list of tables, and reading a store whose list is damaged
//	compaction.go                        pacing Pebble's compactions
//	full.go                              waiting for room on a full disk
//	objects.go, cache.go, cached.go      the objects in memory
//	store.go, table.go, records.go       changes in memory
//	values.go                            the state machine's values, which are written twice
//	author.go                            a record's author
//	live.go                              the live bytes of each author
//	index.go                             finding records by ID and by version
//	checkpoint.go, ingest.go             how they reach the disk
//	contents.go, pins.go                 contents that stay in the log
//	find.go, list.go                     look-ups
//	collect.go, sweep.go                 dropping records, and contents
//	snapshot.go, split.go, import.go     sending rows to another store, and taking them
//	scrub.go, mend.go, lost.go           finding damage, mending contents, and going on without them
//	dropped.go, noted.go                 damaged contents that peers have dropped, and those to look for after a start
//	aside.go, readonly.go                damaged stores, and reading them
//	patch.go, forward.go                 filling their gaps from a peer's
//	unflip.go, hidden.go                 undoing a flipped bit if that is confirmed, and contents below a damaged table
//	unflip_records.go                    a flipped bit in a receipt
//	scavenge.go, bridge.go, missing.go   going past damaged records, and the versions that they took
//	check.go, excerpt.go, refill.go      verifying a backup's rows, reading one object of it, and filling its holes
package store
