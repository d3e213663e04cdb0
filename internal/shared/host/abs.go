package host

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Abs is filepath.Abs for a path that a user has given. It keeps any "..", which does not undo a symbolic link before it.
func Abs(path string) (string, error) {
	if !slices.Contains(strings.Split(filepath.ToSlash(path), "/"), "..") {
		return filepath.Abs(path)
	}
	if filepath.IsAbs(path) {
		return path, nil
	}
	dir, err := os.Getwd()
	return dir + string(filepath.Separator) + path, err
}
