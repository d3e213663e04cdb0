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

// Resolve returns a path to the same place with no ".." after a name, so that filepath.Join and filepath.Dir keep its meaning.
func Resolve(path string) (string, error) {
	names := strings.Split(filepath.ToSlash(path), "/")
	for i, name := range slices.Backward(names) {
		if name == ".." {
			start, err := filepath.EvalSymlinks(filepath.FromSlash(strings.Join(names[:i+1], "/")))
			return filepath.Join(start, filepath.Join(names[i+1:]...)), err
		}
	}
	return path, nil
}
