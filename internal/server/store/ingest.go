package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
)

// rows passes on rows with positions, all of one kind and in order.
type rows func(set func(key, row []byte))

// writeRows puts rows of some size in a batch or, if they are many, ingests them ahead of it. They are durable once the batch
// is, and perhaps before. That is safe, since look-ups pass over those beyond the store's index.
func (d *db) writeRows(p *pebble.DB, b *pebble.Batch, size int, all rows) error {
	if size > d.bulk {
		return d.ingest(p, all)
	}
	all(into(b))
	return nil
}

// into returns a function that puts rows in a batch. Batch.Set fails only on an indexed batch.
func into(b *pebble.Batch) func(key, row []byte) {
	return func(key, row []byte) { _ = b.Set(key, row, nil) }
}

// ingest gives rows a file of their own. If they follow all others of their kind, it joins the last level.
// So they are written once, where a batch's are copied, sorted, flushed and compacted.
func (d *db) ingest(p *pebble.DB, all rows) error {
	fs, path := d.options.FS, d.options.FS.PathJoin(d.dir, pebblefs.Incoming)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Syncing as it goes keeps the log's writes from waiting behind all of it.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: d.options.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, p.TableFormat()))
	all(func(key, row []byte) { _ = w.Set(key, row) }) // Close reports the first error.
	if err = w.Close(); err == nil {
		err = p.Ingest(context.Background(), []string{path})
	}
	if err != nil {
		return errors.Join(err, fs.RemoveAll(path))
	}
	return nil
}
