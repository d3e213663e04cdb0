// Package place opens the directories and buckets that hold backups and archives.
package place

import (
	"fmt"
	"io/fs"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
)

const scheme = "s3://"

// IsBucket reports whether a place is written as s3://bucket/prefix, and so is no directory.
func IsBucket(where string) bool { return strings.HasPrefix(where, scheme) }

// Open returns the store in a directory or a bucket. It makes nothing until an object is created, and uses no network.
func Open(where string) (blob.Store, error) {
	if !IsBucket(where) {
		return tree(where), nil
	}
	service, err := configuredService()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", where, err)
	}
	return service.Open(where)
}

// checkName refuses a name that would lead outside a store. Names may come from an archive that somebody has altered.
func checkName(name string) error {
	if !fs.ValidPath(name) || isHidden(name) || strings.ContainsAny(name, `\:`) {
		return fmt.Errorf("%q can't be an object's name", name)
	}
	return nil
}

// isHidden reports whether a name is one of those that a store keeps for itself.
func isHidden(name string) bool { return strings.Contains("/"+name, "/.") }
