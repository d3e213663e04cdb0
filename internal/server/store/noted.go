package store

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// notedFile lists the chunks that were last known to have damaged contents, as positions. It is only a hint where to look,
// so it has no checksum. A store without such damage has no such file.
const notedFile = "UNMENDED"

// NotedDamage returns what NoteDamage was last given.
func (s *Store) NotedDamage() (chunks []Chunk, err error) {
	noted, err := s.db.readNoted()
	for ; len(noted) >= 8; noted = noted[8:] {
		if chunk := Chunk(positionIn(noted[:8]).chunk()); s.Holds(chunk) {
			chunks = append(chunks, chunk)
		}
	}
	return chunks, err
}

func (d *db) readNoted() ([]byte, error) {
	noted, err := readFile(d.sparing, d.sparing.PathJoin(d.dir, notedFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return nil, nil
	}
	return noted, err
}

// NoteDamage saves a list of chunks for the next start, unless that has been saved already.
func (s *Store) NoteDamage(chunks []Chunk) (err error) {
	var list []byte
	for _, chunk := range slices.Sorted(slices.Values(chunks)) {
		list = position(chunk).appendTo(list)
	}
	closed := s.db.lookUp(func(*pebble.DB) error { // While the store is open, nobody moves its directory.
		if noted, failure := s.db.readNoted(); failure != nil || !bytes.Equal(noted, list) {
			err = s.db.writeNoted(list) // An error here says nothing of the store.
		}
		return nil
	})
	return errors.Join(closed, err)
}

func (d *db) writeNoted(list []byte) error {
	files, path := d.sparing, d.sparing.PathJoin(d.dir, notedFile)
	if len(list) == 0 {
		return errors.Join(files.Remove(path), syncDir(files, d.dir))
	}
	f, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(list)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = files.Rename(path+".new", path)
	}
	return errors.Join(err, syncDir(files, d.dir))
}
