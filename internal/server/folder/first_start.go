package folder

import (
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// firstStartFile lets an anchor of a development cluster start once with no admin. It holds its own identity, so no copy of it counts.
// It is outside the data directory, which may be moved to another disk before that start.
const firstStartFile = "first-start"

// AllowFirstStart writes that file in the folder at a path.
func AllowFirstStart(path string) error {
	const temporary = firstStartFile + ".tmp"
	return host.Replace(host.DirAt(path), firstStartFile, temporary, func(f host.File) error {
		identity, err := identifyFile(filepath.Join(path, temporary))
		if err == nil {
			_, err = f.WriteAt([]byte(identity), 0)
		}
		return err
	})
}

// SpendFirstStart reports whether the folder had the very file that AllowFirstStart wrote, and has durably lost it now.
func SpendFirstStart(path string) bool {
	dir := host.DirAt(path)
	written, _ := host.ReadFile(dir, firstStartFile) // One that can't be read matches nothing.
	identity, err := identifyFile(filepath.Join(path, firstStartFile))
	return err == nil && dir.Remove(firstStartFile) == nil && dir.SyncDir() == nil && identity == string(written)
}
