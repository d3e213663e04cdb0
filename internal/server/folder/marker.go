package folder

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// DiskFormat numbers the layout of everything under a data directory.
const DiskFormat = pb.DataFormat

// formatsPerLevel is added to the marker's format for each feature level that the cluster uses.
// The first release knows no levels, and the format is the only thing that makes it refuse a directory.
const formatsPerLevel = 100

// What a data directory holds, besides its marker.
const (
	LogDir     = "log"     // A node has this.
	StoreDir   = "store"   // A node has this.
	RecordsDir = "records" // An anchor has this.
)

// MarkerFile says whose a data directory is. Every format keeps its layout.
const MarkerFile = "marker"

const markerLayout = "ledgerlock data\nformat %d\ncluster %s\nmachine %s\n"

// Marker is what a MarkerFile holds.
type Marker struct {
	Format           int
	Cluster, Machine string
}

// Bytes returns the marker's file, which ends with a checksum.
func (m Marker) Bytes() []byte {
	b := fmt.Appendf(nil, markerLayout, m.Format, m.Cluster, m.Machine)
	return fmt.Appendf(b, "crc32 %08x\n", crc32.ChecksumIEEE(b))
}

func parseMarker(data []byte) (m Marker, intact bool) {
	_, err := fmt.Sscanf(string(data), markerLayout, &m.Format, &m.Cluster, &m.Machine)
	return m, err == nil && bytes.Equal(data, m.Bytes())
}

// ClaimData locks a folder's data directory, and checks that it is this machine's.
func ClaimData(folder string, owner *pki.Credentials, log *slog.Logger) (io.Closer, error) {
	if err := checkMount(folder, onOtherDisks(folder, filepath.Join(folder, DataDir))); err != nil {
		return nil, err
	}
	dir, err := host.OpenDir(filepath.Join(folder, DataDir))
	if err != nil {
		return nil, err
	}
	if OnReadOnlyDisk(folder) {
		dir = ReadOnly(dir.String())
	}
	lock, err := dir.Lock()
	if err != nil {
		return nil, fmt.Errorf("the data directory %w", err)
	}
	if err := mark(dir, Marker{DiskFormat, owner.CA.Cluster.String(), owner.Identity.Name}, log); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// mark refuses a directory only on the word of an intact marker. A missing or damaged one means a wiped or
// corrupt disk, which is judged like any other: by its own checksums, and against the anchored promises.
func mark(dir host.Dir, want Marker, log *slog.Logger) error {
	data, err := host.ReadFile(dir, MarkerFile)
	found, intact := parseMarker(data)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		log.Warn("the data directory has no marker: taking it for a wiped disk", "dir", dir.String())
	case err != nil && !host.Damaged(err):
		return err
	case !intact:
		log.Warn("the data directory's marker is damaged: taking it for a corrupt disk", "dir", dir.String())
	case found.Format/formatsPerLevel > pb.Level:
		return fmt.Errorf("the data directory %s uses feature level %d, and this release has level %d", dir, found.Format/formatsPerLevel, pb.Level)
	case found.Format%formatsPerLevel != want.Format:
		return fmt.Errorf("the data directory %s has disk format %d, and this release reads format %d", dir, found.Format, want.Format)
	case found.Cluster != want.Cluster:
		return fmt.Errorf("the data directory %s is from another cluster: %s, not %s", dir, found.Cluster, want.Cluster)
	case found.Machine != want.Machine:
		return fmt.Errorf("the data directory %s is from another machine: %s, not %s", dir, found.Machine, want.Machine)
	default:
		return nil
	}
	if err := host.WriteFile(dir, MarkerFile, want.Bytes()); !errors.Is(err, syscall.EROFS) { // A salvage needs no marker.
		return err
	}
	return nil
}

// MarkLevel raises the feature level in the marker of a data directory that this process has claimed.
func MarkLevel(path string, owner *pki.Credentials, level uint32) error {
	dir, err := host.OpenDir(path)
	if err != nil {
		return err
	}
	want := Marker{DiskFormat + formatsPerLevel*int(level), owner.CA.Cluster.String(), owner.Identity.Name}
	data, _ := host.ReadFile(dir, MarkerFile) // A marker that can't be read is replaced.
	if found, intact := parseMarker(data); intact && found.Format >= want.Format {
		return nil
	}
	return host.WriteFile(dir, MarkerFile, want.Bytes())
}
