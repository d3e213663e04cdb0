package faults

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
)

// followRecords reads the records from a cursor while a node is restored, wiped or killed, and the shards are split.
// One reader keeps up. The other is away meanwhile, so its cursor is older than every split.
func followRecords(r *run) {
	nodes, eager, away := r.cluster.Nodes(), newRecordReader(), newRecordReader()
	saved, err := r.cluster.save(nodes)
	r.must(err)
	r.tell(order{Do: commit})
	r.catchUp(away)
	following, stop := context.WithCancel(r.ctx)
	var reading sync.WaitGroup
	reading.Go(func() {
		for sleep(following, 100*time.Millisecond) {
			r.catchUp(eager)
		}
	})
	for i, node := range nodes[:2] {
		r.wait(r.Duration / 2)
		r.upset(node, saved)
		shards := (i + 2) * r.Nodes
		r.inject("shards split", shards)
		r.operate("shard", "split", "--to", fmt.Sprint(shards))
		r.recovery()
	}
	stop()
	reading.Wait()
	r.catchUp(eager)
	r.catchUp(away)
}

// catchUp has a reader go on to the end. It must then have every head that the cluster stated before it began.
func (r *run) catchUp(reader *recordReader) {
	ctx, cancel := context.WithTimeout(r.ctx, r.Bound)
	defer cancel()
	heads := map[string]ledgerlock.Head{}
	for number := range uint32(min(r.Clients, 50)) {
		object := applianceObject("", number)
		head, err := r.admin.Head(ctx, object)
		if !r.must(err) {
			return
		}
		heads[object] = head
	}
	if r.must(reader.read(ctx, r.admin.library.Admin())) {
		r.must(reader.require(heads))
	}
}

// recordReader rebuilds each object's chain from the records. Between calls it keeps its cursor as text.
type recordReader struct {
	cursor []byte
	chains map[string][]admin.Record // These are the receipts, by version.
	latest map[string]admin.Record
}

func newRecordReader() *recordReader {
	return &recordReader{chains: map[string][]admin.Record{}, latest: map[string]admin.Record{}}
}

func (f *recordReader) read(ctx context.Context, client *admin.Client) error {
	var query admin.RecordQuery
	if f.cursor != nil {
		if err := query.After.UnmarshalText(f.cursor); err != nil {
			return err
		}
	}
	for page, err := range client.Records(ctx, query) {
		if err != nil {
			return err
		}
		if err := f.add(page); err != nil {
			return err
		}
		if f.cursor, err = page.Cursor.MarshalText(); err != nil {
			return err
		}
	}
	return nil
}

// add fails unless each record starts from the head and the writer that its object's last one left.
func (f *recordReader) add(page admin.RecordPage) error {
	if len(page.Gaps) > 0 {
		return fmt.Errorf("the records have gaps, though nothing was dropped or lost: %+v", page.Gaps)
	}
	for _, record := range page.Records {
		latest, from := f.latest[record.Object], record.Head
		if record.Kind == admin.Receipt {
			from = ledgerlock.Head{Version: record.Head.Version - 1, Hash: record.Previous}
			f.chains[record.Object] = append(f.chains[record.Object], record)
		}
		if from != latest.Head || record.Writer < latest.Writer {
			return fmt.Errorf("the records skip, repeat or go back: %+v follows %+v", record, latest)
		}
		f.latest[record.Object] = record
	}
	return nil
}

func (f *recordReader) require(heads map[string]ledgerlock.Head) error {
	for object, head := range heads {
		if chain := f.chains[object]; head.Version > 0 && (len(chain) < int(head.Version) || chain[head.Version-1].Head != head) {
			return fmt.Errorf("the records lack version %d of %q, which was read before they were", head.Version, object)
		}
	}
	return nil
}
