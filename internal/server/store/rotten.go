package store

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// When a block fails its checksum, Pebble computes that 327,680 times more, to name a flipped bit in its error. No option
// stops it. For a block of 1 MiB that takes many seconds, in which the store can be neither collected nor closed.
// So large blocks are checked as they are read, before Pebble sees them. It reads a local table one whole block at a time.

// largeBlock is the size in bytes at which Pebble's search takes about half a second.
const largeBlock = 32 << 10

// Open checks the large blocks of a table.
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
	if err != nil || n < largeBlock {
		return n, err
	}
	sum, end := block.Checksummer{Type: block.ChecksumTypeCRC32c}, n-block.TrailerLen
	if sum.Checksum(b[:end], b[end]) != binary.LittleEndian.Uint32(b[end+1:]) {
		return 0, fmt.Errorf("%w: a large block of %s, at offset %d, fails its checksum", pebble.ErrCorruption, t.name, offset)
	}
	return n, nil
}
