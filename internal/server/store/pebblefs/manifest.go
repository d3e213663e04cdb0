package pebblefs

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's manifest lists a store's tables, and two empty files, its markers, name the manifest and the format.
// Pebble takes a bad record anywhere in the manifest for a torn end, and a missing marker for a new database. Either way
// it would go on without intact tables. So a store with such damage is not opened for writing, and its replica copies a peer's.
//
// If no peer can help, the store is still read as well as it can be, with nothing changed on the disk.

const (
	manifestPrefix = "MANIFEST-"
	manifestMarker = "marker.manifest."
	formatMarker   = "marker.format-version."
)

// A manifest is a row of blocks, each a row of pieces of records. A piece has a checksum, a length, a type and its bytes.
const (
	manifestBlock = 32 << 10
	pieceHeader   = 7
	// These are the types of a piece.
	wholePiece, firstPiece, lastPiece = 1, 2, 4
)

func IsTable(name string) bool {
	return strings.HasSuffix(name, ".sst") && !strings.HasPrefix(name, keptPrefix)
}

// lastWith returns the last of the names with a prefix, or "". Pebble pads the numbers in them to six digits.
func lastWith(names []string, prefix string) (last string) {
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && (len(name) > len(last) || len(name) == len(last) && name > last) {
			last = name
		}
	}
	return last
}

// HasManifestMarker reports whether the files of a directory name its manifest.
func HasManifestMarker(names []string) bool { return lastWith(names, manifestMarker) != "" }

// ErrShorterThanCopy is damage, unless a running directory was copied. Only the tables can tell.
var ErrShorterThanCopy = corrupt("its manifest is shorter than its copy")

// CheckManifest fails if Pebble would take damage to the files of a directory for an earlier state.
func CheckManifest(files vfs.FS, dir string, names []string) error {
	marker := lastWith(names, manifestMarker)
	if marker == "" {
		if slices.ContainsFunc(names, IsTable) {
			return corrupt("it has tables, and no marker that names its manifest")
		}
		return nil
	}
	name := marker[strings.LastIndexByte(marker, '.')+1:]
	m, err := readManifest(files, files.PathJoin(dir, name))
	if errors.Is(err, fs.ErrNotExist) { // Pebble reports that at an open. In a running store it has just begun another.
		return nil
	}
	if _, damaged := mendManifest(m.data); damaged || m.filled {
		return corrupt(name + " has a damaged record")
	}
	if m.longer != nil {
		return ErrShorterThanCopy
	}
	return err
}

func ReadFile(files vfs.FS, path string) ([]byte, error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// mendManifest undoes a flipped bit in any piece, and counts the records that can then be read. A torn end is not damage.
// No record follows one, since each is synced before the next is written.
func mendManifest(data []byte) (records int, damaged bool) {
	for at := 0; at+pieceHeader <= len(data); {
		rest := restOfBlock(data, at)
		if len(rest) < pieceHeader { // This is padding.
			at += len(rest)
			continue
		}
		if intactPiece(rest) == nil {
			if !unflip(rest) {
				return records, damaged || recordFollows(data, at)
			}
			damaged = true
		}
		piece := intactPiece(rest)
		if at += len(piece); pieceType(piece) == wholePiece || pieceType(piece) == lastPiece {
			records++
		}
	}
	return records, damaged
}

func restOfBlock(data []byte, at int) []byte {
	return data[at:min(len(data), (at/manifestBlock+1)*manifestBlock)]
}

func pieceType(piece []byte) byte { return piece[pieceHeader-1] }

// pieceAt returns the piece that starts some bytes, with the difference between its checksum and the one that it should have.
func pieceAt(b []byte) (piece []byte, difference uint32) {
	if len(b) < pieceHeader || pieceType(b) < wholePiece || pieceType(b) > lastPiece {
		return nil, 0
	}
	end := pieceHeader + int(binary.LittleEndian.Uint16(b[4:]))
	if end > len(b) {
		return nil, 0
	}
	return b[:end], ChecksumDifference(b[pieceHeader-1:end], binary.LittleEndian.Uint32(b))
}

func intactPiece(b []byte) []byte {
	if piece, difference := pieceAt(b); difference == 0 {
		return piece
	}
	return nil
}

// unflip makes the piece that starts some bytes intact, if changing one bit does that. For pieces of this size,
// a CRC-32C tells every flipped bit from every other, and from any two.
func unflip(b []byte) bool {
	for bit := range 8 * pieceHeader {
		if b[bit/8] ^= 1 << (bit % 8); intactPiece(b) != nil {
			return true
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	piece, difference := pieceAt(b)
	return piece != nil && UnflipBy(piece[pieceHeader:], difference)
}

// recordFollows reports whether a record starts anywhere after a bad piece, whose length may be what is damaged.
func recordFollows(data []byte, bad int) bool {
	for at := bad + 1; at < len(data); at++ {
		if piece := intactPiece(restOfBlock(data, at)); piece != nil && pieceType(piece) <= firstPiece {
			return true
		}
	}
	return false
}

// optionlessFS shows Pebble an empty file in place of the options that it saved at the last open. They come from the code,
// and that file has no checksum, so checking them could only refuse an intact store.
type optionlessFS struct{ vfs.FS }

func (o optionlessFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(o.PathBase(path), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	return o.FS.Open(path, opts...)
}
