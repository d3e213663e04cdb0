package folder

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestMarker(t *testing.T) {
	own := Marker{DiskFormat, "c1", "node-1"}
	try := func(found []byte, refusal string) {
		t.Helper()
		dir, err := host.OpenDir(t.TempDir())
		if err == nil && found != nil {
			err = host.WriteFile(dir, MarkerFile, found)
		}
		if err != nil {
			t.Fatal(err)
		}
		err = mark(dir, own, slog.New(slog.DiscardHandler))
		after, _ := host.ReadFile(dir, MarkerFile)
		if refusal == "" && (err != nil || !bytes.Equal(after, own.Bytes())) {
			t.Errorf("%q: error %v, and the marker is now %q", found, err, after)
		}
		if refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal) || !bytes.Equal(after, found)) {
			t.Errorf("%q: error %v, want %q; the marker is now %q", found, err, refusal, after)
		}
	}
	try(own.Bytes(), "")
	try(nil, "")
	try([]byte{}, "")
	try(Marker{DiskFormat + 1, "c1", "node-1"}.Bytes(), "has disk format 2, and this release reads format 1")
	try(Marker{DiskFormat + formatsPerLevel*(pb.Level+1), "c1", "node-1"}.Bytes(), "uses feature level 6, and this release has level 5")
	try(Marker{DiskFormat, "c2", "node-1"}.Bytes(), "from another cluster: c2, not c1")
	try(Marker{DiskFormat, "c1", "node-2"}.Bytes(), "from another machine: node-2, not node-1")
	// No damage may pass for a newer format or for another owner.
	for i := range own.Bytes() {
		flipped := own.Bytes()
		flipped[i] ^= 2
		try(flipped, "")
	}
}
