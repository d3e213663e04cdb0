package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A restore may write a node's folder before its map is known (package fetch). It then has commanderFile, which names who may give it one.
// A folder that has MapFile is a whole one, whatever else it has.
const commanderFile = "awaits-restore"

// ErrAwaitsRestore is what Read says of such a folder. The Folder that comes with it has all but a map.
var ErrAwaitsRestore = errors.New("its restore has not finished")

// readMapOrCommander reads a node's map.
func (f *Folder) readMapOrCommander(path string) (err error) {
	f.Map, err = readMap(filepath.Join(path, MapFile))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	name, unread := os.ReadFile(filepath.Join(path, commanderFile))
	if unread != nil {
		return err
	}
	f.Commander = strings.TrimSpace(string(name))
	return fmt.Errorf("%s: %w", path, ErrAwaitsRestore)
}

// CheckCanTakeMap makes sure that GiveMap will be able to write in a folder.
func (f *Folder) CheckCanTakeMap(path string) error {
	if err := host.WriteFile(host.DirAt(path), commanderFile, []byte(f.Commander+"\n")); err != nil {
		return fmt.Errorf("a node that fetches its shards has to write in its folder: let it, or restore without --fetch: %w", err)
	}
	return nil
}

// GiveMap makes a whole folder of one that awaits a restore.
func GiveMap(path string, m *pb.ClusterMap) error {
	data, err := asJSON.Marshal(m)
	if err != nil {
		return err
	}
	dir := host.DirAt(path)
	if err := host.WriteFile(dir, MapFile, data); err != nil {
		return err
	}
	_ = dir.Remove(commanderFile) // It means nothing now.
	return nil
}
