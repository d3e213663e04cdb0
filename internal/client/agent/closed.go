package agent

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
)

// Git keeps no modes, so a bundle may have a secret with the default mode. The first install can still tell, from the appliance's own file.

// checkStaysClosed refuses a first bundle that would let someone read a file whom a directory keeps from it now.
// A mode other than those that packing gives by default has come from the modes file, and is meant.
func checkStaysClosed(dir string, contents []byte) error {
	top, err := os.Stat(dir)
	if err != nil {
		return nil // There is no file to open up.
	}
	nodes, err := decodeTree(contents)
	for _, n := range nodes {
		if (n.Mode == 0o644 || n.Mode == 0o755) && isClosed(dir, top, string(n.Path)) {
			return fmt.Errorf("the appliance keeps %q from other users, and the bundle would open it with mode %04o: "+
				"give it another mode in .ledgerlock-modes, such as secret, or 0444 to open it", n.Path, n.Mode.Perm())
		}
	}
	return err
}

// isClosed reports whether someone who may enter a directory can't read a file below it. It asks that for the directory's
// owner, for a member of its group, and for any other user.
func isClosed(dir string, top fs.FileInfo, name string) bool {
	const nobody, read, enter = -1, 4, 1
	may := func(who owner, info fs.FileInfo, right fs.FileMode) bool {
		switch o := ownerOf(info); {
		case who.User == 0 || who.User == o.User:
			return true
		case who.Group == o.Group:
			return info.Mode()&(right<<3) != 0
		}
		return info.Mode()&right != 0
	}
	file, err := os.Stat(filepath.Join(dir, name))
	if err != nil || !file.Mode().IsRegular() {
		return false
	}
	return slices.ContainsFunc([]owner{ownerOf(top), {nobody, ownerOf(top).Group}, {nobody, nobody}}, func(who owner) bool {
		reads := may(who, file, read)
		for above := path.Dir(name); above != "."; above = path.Dir(above) {
			info, err := os.Stat(filepath.Join(dir, above))
			reads = reads && err == nil && may(who, info, enter)
		}
		return may(who, top, enter) && !reads
	})
}
