package cli

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStoresErrorIsLoggedWithoutItsStack(t *testing.T) {
	_, err := vfs.Default.Open(filepath.Join(t.TempDir(), "missing"))
	var out strings.Builder
	slog.New(slog.NewTextHandler(&out, LogOptions(slog.LevelInfo))).Error("failed", "error", err)
	if !strings.Contains(out.String(), "missing") || strings.Contains(out.String(), ".go:") {
		t.Errorf("logged %s", &out)
	}
}

type opaqueName struct{ name string }

func (n opaqueName) String() string { return n.name }

func TestAValueWithoutExportedFieldsIsLoggedAsItsTextInJSON(t *testing.T) {
	var line strings.Builder
	slog.New(slog.NewJSONHandler(&line, LogOptions(slog.LevelInfo))).Info("ready", "base", opaqueName{"base-1"}, "lag", time.Second)
	if want := `"base":"base-1","lag":1000000000`; !strings.Contains(line.String(), want) {
		t.Errorf("the line lacks %s: %s", want, &line)
	}
}
