package intent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// This file has an Open's side of the rule in opens.go. An Open draws a random token, and leaves these facts:
//   - The log has its token from before it sends anything, until the log has a fence that it can't have passed.
//   - It locks a number for as long as it runs, so its end is known even if it is killed.
//   - The shard has its token, under its directory's identity and under that of each write which is running at its path.
//   - The log has a new mark before it takes the fence, and another afterwards.

const (
	// tokenOwn has a token's random bits. The others name a directory.
	tokenOwn = ^proof.TokenDirectory
	// A running Open locks the number that is firstOpening plus its token.
	firstOpening = 1 << 42
	// maxOpenRecords bounds an object's records. If the Open of one that is dropped has taken the last fence, one write is closed.
	maxOpenRecords = 1024
)

// openRecord is for an Open that may have taken a later fence than the directory knows of, or may yet.
type openRecord struct {
	token    uint64 // This has only the random bits.
	lockFile uint64 // The Open has locked its number in the file with this ID, or else it is 0.
	stage    openStage
	own      *Opening // This is nil unless this process has made it. It is never stored.
}

// openStage only rises.
type openStage byte

const (
	openRunning openStage = iota + 1
	// openEnded is for an Open that has returned, or whose process has gone. Its request may still take the fence.
	openEnded
	// openForgotten drops the record. A write then passes that Open only if it knew its fence.
	openForgotten
)

// Opening is an Open that is under way.
type Opening struct {
	heads  *Heads
	record openRecord
	lock   io.Closer // This is nil if there is no directory, or none that can be written.
	// earlier has the Opens that had ended when this one began. Each has taken a lower fence than this one takes, or never takes any.
	earlier []openRecord
	// fenceKept is set while the directory has the last fence that this Open may have taken.
	fenceKept bool
}

// BeginOpen follows a Refresh. Unless it fails, the Open must be ended.
func (h *Heads) BeginOpen(ctx context.Context) (*Opening, error) {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	h.reviewOpens()
	o := &Opening{heads: h}
	o.record = openRecord{token: host.Random()&tokenOwn | 1, stage: openRunning, own: o}
	o.earlier = slices.DeleteFunc(slices.Clone(h.opens.records), func(r openRecord) bool { return r.stage != openEnded })
	o.lock, _ = d.lockNumber(firstOpening + o.record.token) // Storing the mark meets any error.
	if o.lock != nil {
		o.record.lockFile = d.log.dir.LockFileID(fileName)
		if isLocked, _ := d.log.dir.IsNumberLocked(fileName, firstOpening+o.record.token); !isLocked { // The file has just been replaced.
			o.record.lockFile = 0
		}
	}
	err := d.markOpen(ctx, change{opened: h, news: openNews{mark: o.record.token, record: o.record}})
	if err != nil {
		o.end(openForgotten)
		h.opens.noteRecord(o.record)
		return nil, err
	}
	return o, nil
}

// TakeFence has take move the fence for a token, once or more. The last fence is the Open's. It returns once no write
// to the object that any process has begun at the directory's path will commit a request that it has yet to save.
func (o *Opening) TakeFence(ctx context.Context, take func(token uint64) (proof.Writer, error)) error {
	d := o.heads.directory
	var told []uint64
	for directory, found := d.untoldDirectory(told); found; directory, found = d.untoldDirectory(told) {
		o.fenceKept = false
		fence, err := take(directory | o.record.token)
		if err != nil {
			return err
		}
		if err := o.heads.markOpened(ctx, fence); err != nil {
			return err
		}
		o.fenceKept = true
		told = append(told, directory)
	}
	return nil
}

// untoldDirectory returns a directory under which the shard has yet to record an Open, as a token names it.
// The one at the path comes first. The others were at that path when a write began that is still running, and may come back.
func (d *Directory) untoldDirectory(told []uint64) (directory uint64, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(told) == 0 {
		return d.identity() & proof.TokenDirectory, true
	}
	if d.log.dir == nil {
		return 0, false
	}
	for _, tag := range d.log.dir.PathTags() {
		if directory := uint64(tag) << tagShift; !slices.Contains(told, directory) {
			return directory, true
		}
	}
	return 0, false
}

// markOpened keeps a fence that an Open has taken, and stops the writes that have begun while it was on its way.
func (h *Heads) markOpened(ctx context.Context, taken proof.Writer) error {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.markOpen(ctx, change{opened: h, news: openNews{mark: host.Random() | 1, fence: taken}})
}

// End comes just before the Open returns, whether or not it has failed.
func (o *Opening) End() {
	d := o.heads.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	stage := openEnded
	if o.fenceKept {
		stage = openForgotten
		for _, r := range o.earlier {
			o.heads.learn(openNews{record: openRecord{token: r.token, stage: openForgotten}})
		}
	}
	o.end(stage)
	o.heads.learn(openNews{record: o.record})
}

func (o *Opening) end(stage openStage) {
	o.record.stage = stage
	if o.lock != nil {
		_ = o.lock.Close() // Nothing was written through it.
	}
}

// stageNow says what has become of an Open that was running. It needs the directory's mutex.
// A lock that is free proves an end only in the very file where it was taken. The Open may be running beside the original of a copy.
func (h *Heads) stageNow(r openRecord) openStage {
	if r.own != nil {
		return r.own.record.stage
	}
	dir := h.directory.log.dir
	isLocked, err := dir.IsNumberLocked(fileName, firstOpening+r.token)
	switch {
	case isLocked:
		return openRunning
	case err == nil && r.lockFile != 0 && r.lockFile == dir.LockFileID(fileName):
		return openEnded
	}
	return openForgotten
}

// reviewOpens brings the records up to the locks. It needs the directory's mutex.
func (h *Heads) reviewOpens() {
	for _, r := range h.opens.records {
		if r.stage != openRunning {
			continue
		}
		r.stage = h.stageNow(r)
		switch r.stage {
		case openEnded:
			h.learn(openNews{record: r})
		case openForgotten: // Doubt is not stored, since the Open may yet record its end.
			h.opens.noteRecord(r)
		}
	}
}

func (o *opens) indexOf(token uint64) int {
	return slices.IndexFunc(o.records, func(r openRecord) bool { return r.token == token })
}

func (o *opens) stageOf(token uint64) openStage {
	if i := o.indexOf(token); i >= 0 {
		return o.records[i].stage
	}
	return openForgotten
}

// noteRecord takes in news of an Open's stage.
func (o *opens) noteRecord(news openRecord) {
	records, i := slices.Clone(o.records), o.indexOf(news.token)
	switch {
	case i >= 0 && news.stage == openForgotten:
		records = slices.Delete(records, i, i+1)
	case i >= 0:
		records[i].stage = max(records[i].stage, news.stage)
	case news.stage != openForgotten:
		records = append(records[max(len(records)+1-maxOpenRecords, 0):], news)
	}
	o.records = records
}

func (d *Directory) markOpen(ctx context.Context, c change) error {
	for pause := lockPoll; ; pause = min(2*pause, hintLockTimeout) {
		err := d.storeMark(ctx, c)
		if !isUnwritable(err) {
			return err
		} else if d.log.dir == nil { // There is no directory, so no write has been able to lock a number.
			return nil
		}
		if writing, unknown := d.log.dir.IsAnyNumberLocked(fileName, firstWriting, lastWriting); !writing {
			// A write may also be waiting in the socket of any gateway.
			if watched, err := d.log.dir.IsAnyNumberLocked(fileName, firstWatching, lastWatching); !watched {
				return d.describe(errors.Join(unknown, err))
			}
		}
		if d.wait(ctx, d.rt.NewSignal(), pause); ctx.Err() != nil {
			return fmt.Errorf("a write is under way, or a gateway runs, and can't be told to stop: %w: %w", err, context.Cause(ctx))
		}
	}
}

func (d *Directory) storeMark(ctx context.Context, c change) error {
	if d.closed {
		return d.refusal
	}
	if d.state.make(c); d.open == nil {
		return nil
	}
	d.queue = append(d.queue, c)
	return d.await(ctx, &d.savers)
}

// LearnOpen keeps the fence of an Open that the shard has told of, so that the writes which begin from now on know it.
func (h *Heads) LearnOpen(fence proof.Writer) {
	h.directory.mu.Lock()
	defer h.directory.mu.Unlock()
	h.learn(openNews{fence: fence})
}

// learn stores news that nobody waits for. It needs the directory's mutex.
func (h *Heads) learn(news openNews) {
	if d, c := h.directory, (change{opened: h, news: news}); d.open == nil {
		d.state.make(c)
	} else {
		d.note(c)
	}
}

// openNews is a change to what a directory knows of an object's Opens. Any of its parts may be zero.
type openNews struct {
	mark   uint64
	fence  proof.Writer
	record openRecord
}

// noteOpen takes in news. It also has the heads stored, even if there is no version, so that a rewrite keeps it.
func (s *state) noteOpen(h *Heads, news openNews) {
	o := &h.opens
	if news.fence.Compare(o.last) > 0 {
		s.opens++
		o.last, o.counted, s.lastMark = news.fence, s.opens, s.lastMark+1
	}
	if news.mark != 0 && news.mark != o.mark {
		s.opens++
		o.mark, o.counted, s.lastMark = news.mark, s.opens, news.mark
	}
	if news.record.token != 0 {
		o.noteRecord(news.record)
	}
	if r := h.directory.log.rewrite; r != nil {
		r.opened = append(r.opened, h)
	}
	if h.size == 0 {
		s.count(h, recordOverhead+len(h.object)+headsSize)
		h.directory.trim()
	}
}

const (
	fenceSize      = 4 + 8
	openRecordSize = 8 + 8 + 1
)

// appendTo appends the log's records for the news. The mark comes last, so that whoever has read it has the rest.
func (n openNews) appendTo(b []byte, object string) []byte {
	if n.fence.Number != 0 {
		b = appendRecord(b, kindOpenFence, object, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, n.fence.Epoch), n.fence.Number))
	}
	if r := n.record; r.token != 0 {
		b = appendRecord(b, kindOpenStage, object, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, r.token), r.lockFile), []byte{byte(r.stage)})
	}
	if n.mark != 0 {
		b = appendRecord(b, kindOpened, object, binary.BigEndian.AppendUint64(nil, n.mark))
	}
	return b
}

// appendTo appends all that is known of an object's Opens.
func (o *opens) appendTo(b []byte, object string) []byte {
	for _, r := range o.records {
		b = openNews{record: r}.appendTo(b, object)
	}
	return openNews{mark: o.mark, fence: o.last}.appendTo(b, object)
}

func parseFence(fields []byte) proof.Writer {
	return proof.Writer{Epoch: binary.BigEndian.Uint32(fields), Number: binary.BigEndian.Uint64(fields[4:])}
}

func parseOpenRecord(fields []byte) openRecord {
	return openRecord{token: binary.BigEndian.Uint64(fields), lockFile: binary.BigEndian.Uint64(fields[8:]), stage: openStage(fields[16])}
}
