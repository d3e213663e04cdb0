// Package store holds one replica's state: a record of every verdict, refusal and new fence, the heads that follow from those, and its values.
//
// Changes gather in memory, in a table, and reach Pebble in bulk at a checkpoint. The log holds
// what has not reached it yet, so the store always reopens exactly as of one entry.
// The replica's goroutine makes all changes. Any goroutine may read.
//
// The files, by subject:
//
//	Rows       keys, applied, author, missing
//	Memory     store, table, records, objects, cache, values, fences, live, live_authors
//	Writing    checkpoint, ingest, index, contents, pins
//	Reading    find, searched, list, scan, nearby
//	Dropping   collect, superseded, sweep, splitoff
//	Copying    snapshot, split, import, size
//	Pebble     db, memtables, buffer, compaction, full, blockcheck, sector, manifest, manifestcopy, mended, unlisted
//	Damage     scrub, mend, lost, dropped, noted, hidden, aside, readonly
//	Rebuilding lending, borrow, remake, patch, correct, correct_records
//	Backups    check, excerpt, scavenge, passed_over, bridge, refill, holes
package store
