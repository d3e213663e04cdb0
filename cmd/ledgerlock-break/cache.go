package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// buildCache returns Go's build cache for one run of go test. If there is a warm cache, the run gets hard links to it
// in a directory beside it, which the caller deletes afterwards.
func buildCache(warm string) (string, error) {
	if warm == "" {
		usual, err := exec.Command("go", "env", "GOCACHE").Output()
		return strings.TrimSpace(string(usual)), err
	}
	own, err := os.MkdirTemp(filepath.Dir(warm), "ledgerlock-break-")
	if err != nil {
		return "", err
	}
	return own, fs.WalkDir(os.DirFS(warm), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(own, name), 0o755)
		}
		return os.Link(filepath.Join(warm, name), filepath.Join(own, name))
	})
}
