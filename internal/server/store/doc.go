// Package store holds one replica's state: a record of every verdict, refusal and new fence, the heads that follow from those, and its values.
//
// Changes gather in memory, in a memtable, and reach Pebble in bulk at a checkpoint. The log holds
// what has not reached it yet, so the store always reopens exactly as of one entry.
// The replica's goroutine makes all changes. Any goroutine may read.
//
// The files, by subject:
//
//	Rows       keys, applied, author, missing
//	Memory     store, memtables, memtable, records, objects, cache, values, fences, live
//	Writing    checkpoint, ingest, index, contents, pins
//	Reading    find, search_cache, list, scan, sequential_reads
//	Dropping   retention, collect, superseded, sweep
//	Upkeep     upkeep, evacuate, splitoff, purge
//	Copying    snapshot, split, import, size
//	Pebble     db, block_cache, compaction, and package pebblefs for its files
//	Damage     scrub, reading, suspect, mend, mend_records, placeholder, dropped, raw_tables, quarantine, readonly
//	Rebuilding lending, remake, patch, bitflip
//	Backups    check, assemble, spill, excerpt, and those that start with salvage_
package store
