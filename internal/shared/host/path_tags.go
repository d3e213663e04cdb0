package host

import (
	"errors"
	"hash/fnv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Only Linux lets any process lock the root directory (numbers_linux.go). Elsewhere a path's tag is a locked number in a file in the
// user's cache directory. From the top, the number has the hash of one of the path's names, the tag, and a random slot,
// since several processes may show one tag.

const (
	tagBits, slotBits = 24, 10
	tagsFile          = "paths"
	// maxPathTags bounds the work that the locks of other programs can cause.
	maxPathTags = 64
	// A search keeps others from locking for a moment, so they try again, for up to tagPatience.
	tagPatience = time.Second
)

func hashOf(text string) uint64 {
	h := fnv.New64a()
	_, _ = io.WriteString(h, text) // A hash takes everything.
	return h.Sum64()
}

// spellings returns the directory's path as it is spelled, and without links if that differs.
func (d osDir) spellings() []string {
	path, err := filepath.Abs(string(d))
	if err != nil {
		return nil
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil && resolved != path {
		return []string{path, resolved}
	}
	return []string{path}
}

// firstNumbers returns the lowest number for each of those. Such systems mostly ignore a name's case.
func (d osDir) firstNumbers() (numbers []uint64) {
	for _, name := range d.spellings() {
		numbers = append(numbers, hashOf(strings.ToLower(name))<<(tagBits+slotBits))
	}
	return slices.Compact(numbers)
}

func tagsDir() (osDir, error) {
	cache, err := os.UserCacheDir()
	return osDir(filepath.Join(cache, "ledgerlock")), err
}

type closers []io.Closer

func (all closers) Close() (err error) {
	for _, c := range all {
		err = errors.Join(err, c.Close())
	}
	return err
}

// tagInCache is TagPath.
func (d osDir) tagInCache(tag uint32) io.Closer {
	tags, err := tagsDir()
	if err != nil || os.MkdirAll(string(tags), 0o700) != nil {
		return nil
	}
	var held closers
	for _, first := range d.firstNumbers() {
		lock, err := tags.lockSlot(first | uint64(tag)<<slotBits)
		if err != nil {
			_ = held.Close() // The caller gets no tag either way.
			return nil
		}
		held = append(held, lock)
	}
	return held
}

func (d osDir) lockSlot(first uint64) (io.Closer, error) {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		lock, err := d.LockNumber(tagsFile, first|Random()%(1<<slotBits))
		if !errors.Is(err, ErrLocked) || time.Since(began) > tagPatience {
			return lock, err
		}
	}
}

// tagsInCache is PathTags.
func (d osDir) tagsInCache() (found []uint32) {
	tags, err := tagsDir()
	if err != nil {
		return nil
	}
	var search func(first uint64, bits int)
	search = func(first uint64, bits int) {
		switch locked, _ := tags.IsAnyNumberLocked(tagsFile, first, first|(1<<bits-1)); {
		case !locked || len(found) == maxPathTags:
		case bits == slotBits:
			found = append(found, uint32(first>>slotBits%(1<<tagBits)))
		default:
			search(first, bits-1)
			search(first|1<<(bits-1), bits-1)
		}
	}
	for _, first := range d.firstNumbers() {
		search(first, tagBits+slotBits)
	}
	slices.Sort(found)
	return slices.Compact(found)
}
