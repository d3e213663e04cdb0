package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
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

// gatherer holds rows of contents, in order, that wait for a file of their own.
type gatherer struct {
	db      *db
	rows    []*pb.Transfer_Row
	size    int
	written int // This counts the rows that have gone to a file or a batch.
}

// gatheredFile is about the size of those files, in bytes.
const gatheredFile = 16 << 20

// add keeps a row for the next file.
func (g *gatherer) add(p *pebble.DB, b *pebble.Batch, row *pb.Transfer_Row) (err error) {
	if n := len(g.rows); n > 0 && (g.size >= gatheredFile || bytes.Compare(row.Key, g.rows[n-1].Key) <= 0) {
		err = g.write(p, b)
	}
	g.rows, g.size = append(g.rows, row), g.size+len(row.Key)+len(row.Value)
	return err
}

// write is writeRows for those that are waiting.
func (g *gatherer) write(p *pebble.DB, b *pebble.Batch) error {
	rows, size := g.rows, g.size
	g.rows, g.size = nil, 0
	return g.db.writeRows(p, b, size, func(set func(key, row []byte)) {
		for _, row := range rows {
			set(row.Key, row.Value)
			g.written++
		}
	})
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
