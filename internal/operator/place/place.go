// Package place opens the directories and buckets that hold backups and archives.
package place

import (
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
)

const scheme = "s3://"

// IsBucket reports whether a place is written as s3://bucket/prefix, and so is no directory.
func IsBucket(where string) bool { return strings.HasPrefix(where, scheme) }

// elsewhere matches a URL, and the forms of scp and NFS: gs://bucket, nas:/srv, 10.1.0.9:/srv, [::1]:/srv and admin@nas:srv.
// One counts even if it was pasted after a space, or a tool that cleans paths has dropped a slash. A drive's letter does not.
var elsewhere = regexp.MustCompile(`(?i)^\s*([^/\\]{2,}:/|[\w.-]+@[\w.-]+:|s3:)`)

// LooksRemote reports whether a path seems to name another machine. It is valid, and leads to a local directory such as "gs:", which nobody means.
func LooksRemote(path string) bool { return elsewhere.MatchString(path) }

// LooksUnexpanded reports whether a path begins with a ~ that no shell has replaced, and so leads to a directory of that name.
func LooksUnexpanded(path string) bool { return strings.HasPrefix(path, "~") }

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
