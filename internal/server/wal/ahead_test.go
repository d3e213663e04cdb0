package wal

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// countedReads is a directory that adds up what is read from its files.
type countedReads struct {
	host.Dir
	host.File
	bytes *int
}

func (d countedReads) Open(name string) (f host.File, err error) {
	d.File, err = d.Dir.Open(name)
	return d, err
}

func (d countedReads) ReadAt(b []byte, at int64) (int, error) {
	*d.bytes += len(b)
	return d.File.ReadAt(b, at)
}

// Otherwise a backup of 256 shards copies the node's whole log 256 times.
func TestAScannerCopiesOnlyItsOwnShardsEntries(t *testing.T) {
	dir := countedReads{Dir: host.DirAt(t.TempDir()), bytes: new(int)}
	l, _, err := Open(dir, 1<<20)
	must.Do(err)
	own := entries(1, 1, 1, 1)
	must.Do(l.Write(1, []*Record{own, entries(2, 1, 1, 100)}))
	scanner := l.Pins(1).Scanner()
	defer scanner.Close()
	*dir.bytes = 0
	must.Equal(t, string(must.Get(scanner.Read(own.Places[0], len(dataOf(1, 1))))), string(dataOf(1, 1)))
	must.Equal(t, *dir.bytes, len(dataOf(1, 1)))
}
