package main

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStoresErrorIsLoggedWithoutItsStack(t *testing.T) {
	_, err := vfs.Default.Open(filepath.Join(t.TempDir(), "missing"))
	var out strings.Builder
	slog.New(slog.NewTextHandler(&out, logOptions(slog.LevelInfo))).Error("failed", "error", err)
	if !strings.Contains(out.String(), "missing") || strings.Contains(out.String(), ".go:") {
		t.Errorf("logged %s", &out)
	}
}
