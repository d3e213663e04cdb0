package intent

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// headsPerWrite is how many heads a rewrite copies before it lets go of the directory's mutex.
const headsPerWrite = 128

// manyHeads take about a millisecond to copy, which no save should wait for.
const manyHeads = 4 * headsPerWrite

// rewrite replaces the log with the fewest records that add up to the state. It first copies the heads, which are most of
// that, and then the intents. If the client is busy or has many heads, a goroutine of its own copies those,
// while the writer appends to the old log.
//
// Invariants: the writer holds the directory's lock throughout, and writes nothing from when the intents are copied until
// the new log is durable under its name. So every intent that has been reported durable is in whichever log a crash leaves.
type rewrite struct {
	edition uint64
	size    int64
	waiting bool // Nothing more happens until the writer finishes the rewrite.
	// opened has the objects with news of an Open since the rewrite began. Their heads may have been copied before that.
	opened []*Heads
	filled bool // The new log has been written whole, so it may have got its name, whatever fails afterwards.

	// These are nil unless it has a goroutine.
	resume, ended host.Signal
	err           error
}

func (d *Directory) startRewrite(inBackground bool) {
	r := &rewrite{edition: host.Random() | 1, waiting: !inBackground}
	if d.log.rewrite = r; !inBackground {
		return
	}
	r.resume, r.ended = d.rt.NewSignal(), d.rt.NewSignal()
	d.rt.Go(func() {
		err := d.replaceLog(r)
		d.mu.Lock()
		defer d.mu.Unlock()
		r.err, r.waiting = err, true
		r.ended.Notify()
	})
}

// finishRewrite returns once the new log has all of the state's intents, and is durable.
func (d *Directory) finishRewrite() error {
	l, r := &d.log, d.log.rewrite
	l.rewrite = nil
	return d.unlocked(func() (err error) {
		if r.resume == nil {
			l.closeFile()
			err = d.replaceLog(r)
		} else {
			r.resume.Notify()
			r.ended.Wait(context.Background(), host.Forever)
			old := l.file
			l.file, err = nil, r.err
			d.rt.Go(func() { _ = old.Close() }) // This frees the old log's space, which takes a while.
		}
		if err != nil {
			return err
		}
		f, err := l.dir.Open(fileName)
		if err == nil {
			l.file, l.edition, l.end, l.last, l.torn, l.named = f, r.edition, r.size, nil, false, true
		}
		return err
	})
}

// replaceLog writes the new log. The caller holds no mutex.
func (d *Directory) replaceLog(r *rewrite) error {
	return host.Replace(d.log.dir, fileName, fileName+".tmp", func(f host.File) error {
		host.LeaveToOwner(d.log.dir, f, fileName)
		d.mu.Lock()
		defer d.mu.Unlock()
		b := appendHeader(nil, Format, d.cluster, r.edition)
		flush := func() error {
			err := d.unlocked(func() error {
				_, err := f.WriteAt(b, r.size)
				return err
			})
			r.size, b = r.size+int64(len(b)), b[:0]
			return err
		}
		for heads := range slices.Chunk(slices.Clone(d.state.all), headsPerWrite) {
			for _, h := range heads {
				if h.size > 0 { // Otherwise it has been dropped meanwhile.
					b = d.state.appendHeads(b, h)
				}
			}
			if err := flush(); err != nil {
				return err
			}
		}
		if r.resume != nil {
			if err := d.unlocked(f.Sync); err != nil { // The sync that the writer waits for then has little to do.
				return err
			}
			r.waiting = true
			d.wait(context.Background(), r.resume, host.Forever)
		}
		due := d.rt.Elapsed()
		if r.resume != nil {
			due -= headsAfter
		}
		for _, h := range r.opened {
			b = h.opens.appendTo(b, h.object)
		}
		d.state.forgetShared()
		b = d.state.appendDirty(d.state.appendIntents(b), due)
		err := flush()
		r.filled = err == nil
		return err
	})
}
