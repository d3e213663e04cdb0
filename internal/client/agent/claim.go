package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// claim keeps a second agent off a file, whatever its state directory. It is a lock on one byte of the file's directory,
// which the file's name chooses. So it outlasts each replacement, and leaves nothing for a reader of the directory to find.
type claim struct {
	path string
	dir  *os.File
}

func anotherAgent(path string) error { return fmt.Errorf("another agent already keeps %s", path) }

// hold moves the claim to a path, or to a directory that has taken the old one's place.
func (c *claim) hold(path string) error {
	if err := checkNotWithinKept(path); err != nil {
		return err
	}
	if c.dir != nil && c.path == path {
		held, _ := c.dir.Stat() // SameFile is false for either that fails.
		if now, _ := os.Stat(filepath.Dir(path)); os.SameFile(held, now) {
			return nil
		}
	}
	c.release()
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	if c.path, c.dir = path, dir; isSharedByte(dir, byteOf(path)) {
		c.release()
		return anotherAgent(path)
	}
	return nil
}

// dirAbove returns the nearest directory above a path for which matches holds, or "".
func dirAbove(path string, matches func(dir string) bool) string {
	for dir := filepath.Dir(path); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if matches(dir) {
			return dir
		}
	}
	return ""
}

// checkNotWithinKept refuses a path in a directory that a running agent keeps, since each agent would undo the other's work.
func checkNotWithinKept(path string) error {
	if dir := dirAbove(path, isClaimed); dir != "" {
		return fmt.Errorf("%w, and with it %s", anotherAgent(dir), path)
	}
	return nil
}

// checkNoneKeptWithin is the same refusal, for the agent of the directory.
func checkNoneKeptWithin(dir string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && path != dir && isClaimed(path) {
			return fmt.Errorf("%w, and this one would replace all that is in %s", anotherAgent(path), dir)
		}
		return nil // Reading the directory meets any error.
	})
}

func byteOf(path string) int64 {
	sum := sha256.Sum256([]byte(filepath.Base(path)))
	return int64(binary.BigEndian.Uint64(sum[:]) >> 2)
}

// isClaimed reports whether an agent is known to keep a file now.
func isClaimed(path string) bool { return isLocked(path, byteOf(path)) }

func isLocked(path string, at int64) bool {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return false
	}
	defer dir.Close()
	return isLockedByte(dir, at)
}

func (c *claim) release() {
	if c.dir != nil {
		_ = c.dir.Close() // Nothing was written.
	}
	*c = claim{}
}
