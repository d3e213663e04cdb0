package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Old rows are rarely read, so damage could gather on every replica before any is noticed. A scrub reads them all.
// Damaged contents are mended one by one, with a peer's (mend.go). Damage within Pebble takes a new store.
//
// Commits may add rows faster than a scrub reads them. So when it comes to a kind of row, it notes the last one, and leaves any
// beyond that to the next scrub.

// scrubPlace is where a scrub goes on.
type scrubPlace struct {
	key []byte
	// limit is the last key to read of its kind. It counts only while the scrub is among those rows.
	limit []byte
}

// passes reports whether a key is beyond the limit of its kind, and sets that limit if the key is the first of a kind.
func (at *scrubPlace) passes(p *pebble.DB, key []byte) bool {
	if len(at.limit) == 0 || at.limit[0] != key[0] {
		at.limit = lastKeyOf(p, key[0])
	}
	return at.limit != nil && bytes.Compare(key, at.limit) > 0
}

// lastKeyOf returns the last key of a kind of row, or nil if that can't be read.
func lastKeyOf(p *pebble.DB, kind byte) []byte {
	rows, err := p.NewIter(&pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}})
	if err != nil {
		return nil
	}
	defer rows.Close()
	if !rows.Last() {
		return nil
	}
	return bytes.Clone(rows.Key())
}

// scrubber is where a scrub has got to.
type scrubber struct {
	db  *db
	log *wal.Pins

	scrubbed   atomic.Pointer[scrubPlace] // This is nil until the scrub has begun.
	unreadable []byte                     // The last step met an I/O error after this key. Otherwise it is nil.
}

// Scrubbed is the outcome of one step of a scrub.
type Scrubbed struct {
	Bytes    int
	Damaged  []Chunk
	Finished bool // The scrub has reached the end, and its next step starts again.
}

// Scrub reads about size bytes, from where it left off. After damage in Pebble it goes on with the next kind of row.
// After any other error it keeps its place, so the next step tries the same row again. Only one goroutine may call it.
func (s *scrubber) Scrub(size int) (step Scrubbed, err error) {
	err = s.db.use(func(p *pebble.DB) error {
		place, err := s.place(p)
		if err != nil {
			return err
		}
		at := place.key
		finished := true
		err = classify(scan(p, slices.Clone(at), nil, func(key, row []byte) error {
			if at = append(at[:0], key...); step.Bytes >= size {
				finished = false
				return errStop
			}
			if place.passes(p, key) {
				at, finished = []byte{key[0] + 1}, false
				return errStop
			}
			step.Bytes += len(key) + len(row)
			err := s.checkContents(key, row, func(_ position, request []byte) { step.Bytes += len(request) })
			if damage, ok := errors.AsType[*ContentsError](err); ok {
				step.Damaged, step.Bytes, err = append(step.Damaged, damage.Chunk), step.Bytes+size/16, nil
			}
			return err
		}))
		if !host.Damaged(err) {
			s.unreadable = nil
		} else if bytes.Equal(at, s.unreadable) { // Twice in a row, that is a bad sector.
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		} else {
			s.unreadable = at
		}
		switch damaged := errors.Is(err, ErrCorrupt); {
		case damaged && at[0] < versionRow:
			at = []byte{at[0] + 1}
		case damaged, err == nil && finished:
			at, place.limit, step.Finished = nil, nil, true
		}
		s.scrubbed.Store(&scrubPlace{at, place.limit})
		if err == nil && step.Finished {
			return s.db.scrubManifest()
		}
		return err
	})
	return step, err
}

// scrubManifest finds damage that would otherwise show only at the next start, which all replicas may share.
func (d *db) scrubManifest() error {
	names, err := d.sparing.List(d.dir)
	if err != nil || !pebblefs.HasManifestMarker(names) { // A listing can miss a marker that is being moved.
		return err
	}
	return pebblefs.CheckManifest(d.sparing, d.dir, names)
}

// place returns where the scrub goes on, with a key that the caller may change.
func (s *scrubber) place(p *pebble.DB) (at scrubPlace, err error) {
	if known := s.scrubbed.Load(); known != nil {
		at = scrubPlace{slices.Clone(known.key), known.limit}
	} else {
		at.key, err = get(p, []byte{scrubRow})
		at.limit, _ = get(p, []byte{scrubLimitRow}) // Without it the scrub sets a new one.
	}
	if IsDamage(err) {
		err = nil // A scrub from the start will meet that too.
	}
	if len(at.key) == 0 {
		at = scrubPlace{key: []byte{appliedRow}}
	}
	return at, err
}

// checkContents reads what a row points to, and fails if that is damaged, or if the row is a placeholder.
func (s *scrubber) checkContents(key, row []byte, visit func(position, []byte)) error {
	switch {
	case key[0] == pointersRow:
		return readPointed(s.log, key, row, everything, visit)
	case key[0] == contentsRow && isPlaceholder(row):
		return lostAt(positionIn(key))
	}
	return nil
}

func (s *scrubber) saveScrub(b *pebble.Batch) {
	if at := s.scrubbed.Load(); at != nil {
		_ = b.Set([]byte{scrubRow}, at.key, nil)
		_ = b.Set([]byte{scrubLimitRow}, at.limit, nil)
	}
}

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
	noted, err := pebblefs.ReadFile(d.sparing, d.sparing.PathJoin(d.dir, notedFile))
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
