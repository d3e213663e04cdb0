package scenario

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/must"
)

// unreadable counts the versions, up to one, whose contents the cluster does not give.
func (c *cluster) unreadable(versions int) (count int) {
	k := c.newClient()
	defer k.process.Kill()
	for version := range ledgerlock.Version(versions) {
		value, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version+1) }).wait()
		if err != nil {
			count++
		} else if len(value.Contents) == 0 || strings.Trim(string(value.Contents), "x") != "" {
			c.t.Fatalf("version %d reads as %.20q", version+1, value.Contents)
		}
	}
	return count
}

// tables lists the files of a store that hold its rows.
func (s *server) tables(dir string) []string {
	names := slices.Sorted(slices.Values(must.Get(s.store.List(dir))))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
}

// move durably renames a file or a directory of a stopped node's stores.
func (s *server) move(from, to string) {
	must.Do(s.store.Rename(from, to))
	for _, path := range []string{from, to} {
		dir := must.Get(s.store.OpenDir(s.store.PathDir(path)))
		must.Do(errors.Join(dir.Sync(), dir.Close()))
	}
}
