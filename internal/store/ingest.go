package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// incoming is a file that Pebble has yet to take over. One that a crash leaves is replaced by the next.
const incoming = "incoming.tmp"

// ingest makes rows with rising keys durable, as a file of their own. If they follow all others of their kind,
// it joins the last level, so they are written once, where a batch's are copied, sorted, flushed and compacted.
func (d *db) ingest(fill func(set func(key, row []byte))) error {
	return d.use(func(p *pebble.DB) error {
		fs, path := d.options.FS, d.options.FS.PathJoin(d.dir, incoming)
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, p.TableFormat()))
		fill(func(key, row []byte) { _ = w.Set(key, row) }) // Close reports the first error
		if err = w.Close(); err == nil {
			err = p.Ingest(context.Background(), []string{path})
		}
		if err != nil {
			return errors.Join(err, fs.RemoveAll(path))
		}
		return nil
	})
}
