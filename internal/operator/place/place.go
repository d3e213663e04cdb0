// Package place opens the directories and buckets that hold backups and archives.
package place

import (
	"fmt"
	"io/fs"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
)

// Open returns the store in a directory. It makes nothing until an object is created.
func Open(where string) (backup.Store, error) { return tree(where), nil }

// checkName refuses a name that would lead outside a store. Names may come from an archive that somebody has altered.
func checkName(name string) error {
	if !fs.ValidPath(name) || strings.Contains("/"+name, "/.") || strings.ContainsAny(name, `\:`) {
		return fmt.Errorf("%q can't be an object's name", name)
	}
	return nil
}
