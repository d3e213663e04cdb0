package profile

import (
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	othersAccess fs.FileMode = 0o007
	othersSearch fs.FileMode = 0o001
)

// ParseSecret is ParseFile for a file that holds a key, which it then makes private.
func ParseSecret[T any](path string, parse func([]byte) (T, error)) (T, error) {
	value, err := ParseFile(path, parse)
	if err == nil {
		err = makePrivate(path)
	}
	return value, err
}

// makePrivate takes a file away from all but its owner and its group, if every user can reach it. It fails if it can't.
func makePrivate(path string) error {
	path, mode, exposed := exposure(path)
	if !exposed {
		return nil
	}
	if err := os.Chmod(path, mode&^othersAccess); err != nil {
		return fmt.Errorf("a file with a key is open to every user, so it is refused: give it mode 0400, or 0440 to share it with a group: %w", err)
	}
	slog.Warn("a file with a key was open to every user, and is now private: replace the key if anyone may have read it", "file", path)
	return nil
}

// exposure follows a path's links, and reports whether every user can read or write the file.
// A file in a private directory is not exposed, and its mode may be there for a container that mounts it.
func exposure(path string) (target string, mode fs.FileMode, exposed bool) {
	info, err := os.Stat(path)
	if err != nil || runtime.GOOS == "windows" || !info.Mode().IsRegular() || info.Mode()&othersAccess&^othersSearch == 0 {
		return "", 0, false
	}
	if target, err = host.Abs(path); err == nil {
		target, err = filepath.EvalSymlinks(target)
	}
	if err != nil {
		return "", 0, false
	}
	for dir := target; dir != filepath.Dir(dir); {
		dir = filepath.Dir(dir)
		if above, err := os.Stat(dir); err != nil || above.Mode()&othersSearch == 0 {
			return "", 0, false
		}
	}
	return target, info.Mode(), true
}
