package pebblefs

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block fails its checksum, Pebble computes that up to 327,680 times more, to name a flipped bit in its error. No option
// stops it, and each look-up does it anew. That takes half a second for a block of 32 KiB, and many seconds for one of 1 MiB.
// So blocks are checked as they are read, before Pebble sees them. It reads a local table one whole block at a time.

// smallestChecked is a size in bytes above that of a table's footer, which is the only read that is not of a block.
const smallestChecked = 256

// Open checks the blocks of a table.
func (fs bufferedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	return checkedTable{f, name}, nil
}

type checkedTable struct {
	vfs.File
	name string
}

func (t checkedTable) ReadAt(b []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(b, offset)
	if err != nil || n < smallestChecked {
		return n, err
	}
	sum, end := block.Checksummer{Type: block.ChecksumTypeCRC32c}, n-block.TrailerLen
	if sum.Checksum(b[:end], b[end]) != binary.LittleEndian.Uint32(b[end+1:]) {
		return 0, fmt.Errorf("%w: a block of %s, at offset %d, fails its checksum", pebble.ErrCorruption, t.name, offset)
	}
	return n, nil
}
