// Package pebblefs has the file systems that stand between Pebble and a store's disk. They know
// Pebble's files, and nothing of the rows in them. They keep Pebble from taking damage for an earlier
// state, from deleting what may be a last copy, and from ending the process when the disk is full.
package pebblefs

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// FormatVersion is the version of Pebble's files that stores use.
	FormatVersion = pebble.FormatValueSeparation
	// CompactionCategory marks the files that a compaction creates.
	CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// ErrCorrupt means that a store's files are damaged.
var ErrCorrupt = errors.New("the state store is damaged")

func corrupt(what string) error { return fmt.Errorf("%w: %s", ErrCorrupt, what) }

// Guarded reports bad sectors as damage, hides the saved options, and keeps a copy of each manifest.
func Guarded(files vfs.FS) vfs.FS { return sectorFS{optionlessFS{copyingFS{files}}} }

// Buffered gathers the writes to new tables, and checks each block that is read.
func Buffered(files vfs.FS) vfs.FS { return bufferedFS{files} }
