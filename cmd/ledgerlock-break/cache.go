package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// buildCache returns Go's build cache for one run of go test, which has the temporary directory dir.
// If there is a warm cache, the run gets a copy of it in dir, so that what it compiles is deleted afterwards.
func buildCache(dir, warm string) (string, error) {
	if warm == "" {
		usual, err := exec.Command("go", "env", "GOCACHE").Output()
		return strings.TrimSpace(string(usual)), err
	}
	own := filepath.Join(dir, "go-build")
	return own, fs.WalkDir(os.DirFS(warm), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(own, name), 0o755)
		}
		return os.Link(filepath.Join(warm, name), filepath.Join(own, name))
	})
}
