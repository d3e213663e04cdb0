package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An archive has no heads, so its reader remakes them from the records. If they are too many for memory, it remakes them
// from one stretch of records at a time, and a temporary database joins the stretches of each object.

// SpillAfter is how many heads all the Assemblers of one reading should hold. So many take about 65 MB.
const SpillAfter = 1 << 18

// partialHead is what some consecutive records say of an object. If none of them is a link of its chain, headAt is 0.
type partialHead struct {
	remade
	flags byte
}

const (
	// lacksContents says that the last link is a receipt that came without its contents.
	lacksContents = 1 << iota
	// tellsDeleted says that one of the records has set Deleted.
	tellsDeleted
)

func (h *partialHead) follow(r *Found) {
	if h.remade.follow(r); r.isLink() {
		h.flags = tellsDeleted
	} else if r.Kind == proof.State {
		h.flags |= tellsDeleted
	}
}

// after adds what only the records before its own say.
func (h partialHead) after(earlier partialHead) partialHead {
	if earlier.highestID.Compare(h.highestID) > 0 {
		h.highestID = earlier.highestID
	}
	if h.flags&tellsDeleted == 0 {
		h.Deleted = earlier.Deleted
	}
	if h.headAt == 0 {
		h.headAt, h.flags = earlier.headAt, h.flags|earlier.flags
		h.setLivePart(earlier.livePart())
	}
	return h
}

// encode appends the flags, and the object's row.
func (h *partialHead) encode(b []byte) []byte {
	return h.appendTo(binary.AppendUvarint(append(b, h.flags), h.modified))
}

func parsePartialHead(b []byte) (h partialHead, err error) {
	h.flags, h.modified = b[0], modifiedIn(b[1:])
	h.Object, err = parseObject("", namedValue(b[1:]))
	return h, err
}

// headMerger is a pebble.ValueMerger.
type headMerger struct{ partialHead }

func (m *headMerger) MergeNewer(value []byte) error {
	newer, err := parsePartialHead(value)
	m.partialHead = newer.after(m.partialHead)
	return err
}

func (m *headMerger) MergeOlder(value []byte) error {
	older, err := parsePartialHead(value)
	m.partialHead = m.after(older)
	return err
}

func (m *headMerger) Finish(bool) ([]byte, io.Closer, error) { return m.encode(nil), nil, nil }

// Spill is the temporary database. It makes no file until it is first used. Assemblers may share it side by side.
type Spill struct {
	limit int

	mu     sync.Mutex
	dir    string
	remove func() // This is set with dir.
	db     *db
}

// NewSpill returns one whose Assemblers hold about so many heads in all.
func NewSpill(limit int) *Spill { return &Spill{limit: limit} }

func (s *Spill) open() (err error) {
	if s.dir == "" {
		if s.dir, s.remove, err = host.MakeScratch(os.TempDir(), "ledgerlock-heads-"); err != nil {
			return err
		}
	}
	s.db, err = openDB(Config{FS: vfs.Default, Dir: s.dir, Logger: slog.Default(), Tune: func(o *pebble.Options) {
		o.LBaseMaxBytes, o.L0CompactionThreshold = 1<<40, 32 // It is read only once, at the end, so it should be rewritten seldom.
		o.Merger = &pebble.Merger{Name: "heads", Merge: func(_, value []byte) (pebble.ValueMerger, error) {
			h, err := parsePartialHead(value)
			return &headMerger{h}, err
		}}
	}})
	return err
}

// spillPrefix starts the keys of the Assembler whose range begins with a hash. A head's own key follows.
func spillPrefix(first uint64) []byte { return binary.BigEndian.AppendUint64([]byte{objectRow}, first) }

func (s *Spill) write(first uint64, heads map[string]*partialHead) (err error) {
	prefix, keys := spillPrefix(first), slices.Sorted(maps.Keys(heads))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.db == nil {
		err = s.open()
	}
	var key, value []byte
	for some := range slices.Chunk(keys, 8192) { // Pebble would give a large batch a table of its own.
		if err != nil {
			break
		}
		err = s.db.write(0, false, func(_ *pebble.DB, b *pebble.Batch) error {
			for _, name := range some {
				key, value = append(append(key[:0], prefix...), name...), heads[name].encode(value[:0])
				_ = b.Merge(key, value, nil) // It fails only on an indexed batch.
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("keeping the objects' heads in a temporary directory, which TMPDIR chooses: %w", err)
	}
	return nil
}

// read visits the heads of one Assembler, by rising key. It returns an error of visit as it is.
func (s *Spill) read(first uint64, visit func(key string, h *partialHead) error) (result error) {
	prefix := spillPrefix(first)
	err := s.db.use(func(p *pebble.DB) error {
		return scan(p, prefix, append(spillPrefix(first), objectRow+1), func(key, value []byte) error {
			h, err := parsePartialHead(value)
			if err != nil {
				return err
			} else if result = visit(string(key[len(prefix):]), &h); result != nil {
				return errStop
			}
			return nil
		})
	})
	return errors.Join(err, result)
}

// Close removes its files.
func (s *Spill) Close() {
	if s.db != nil {
		_ = s.db.close() // Nothing in it is wanted any more.
	}
	if s.dir != "" {
		s.remove()
	}
}
