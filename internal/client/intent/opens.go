package intent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fence stops the requests that were made before it, but a write that is still running can fetch the new fence, and make another.
// So a write notes the newest fence that was known when it began, and its requests name that. The shard turns them back
// if their name has opened the object since (ledger/opens.go). That holds whatever becomes of the directory meanwhile.
//
// Each Open also leaves a random mark on its object in the log, and a write sends a request only if the mark is still the one that it began with.
// That stops the writes which the shard can't judge: those of another name or of release 0.5, and all below feature level 4.
//
// Neither the marks nor the fences are synced. Losing a fence costs one write its ID.

// ErrOvertaken means that an Open has come since a write began, so its request must not be sent.
var ErrOvertaken = errors.New("this client has opened the object since the write began")

// ErrMayPrecedeOpen is the answer to a relayed write that an Open may have overtaken. Only its caller knows whether it has.
var ErrMayPrecedeOpen = errors.New("the request may be older than the object's last reconcile. If it is still wanted, send it again")

// ErrCallerGone ends a relayed write that has sent nothing when its caller hangs up.
var ErrCallerGone = errors.New("the caller has hung up")

// A process that has a write under way locks one of these numbers. An Open that can't store its mark waits until none is locked.
const firstWriting, lastWriting = 1 << 32, 1<<33 - 1

// writes counts those that this process has under way.
type writes struct {
	count int
	lock  io.Closer
}

// opens is what a directory knows of one object's Opens. The directory's lock guards it.
type opens struct {
	mark    uint64       // The latest Open with this directory has left this.
	last    proof.Writer // This is the newest fence that an Open is known to have taken.
	counted OpenCount    // The last change of those two brought the directory's count to this.
	relayed proof.Writer // A relayed write of this process has taken this fence, so no Open up to it is unknown.
}

// Write is a write that is under way. The zero Write is one that no Open overtakes.
type Write struct {
	heads *Heads
	opens opens // These are the object's, as they stood when the write began.
	err   error // This says why other processes can't see the write. It may then save nothing.

	known proof.Writer // This fence had been taken by then.
	// directory is not 0 if the write also takes the first fence that it hears of as known, but for this directory's own Opens.
	directory uint64
	caller    context.Context // This is nil unless the write is relayed.
}

type writeKey struct{}

// Within returns a context whose writes to the object count as having begun with this one.
func (w Write) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, writeKey{}, w)
}

// BeginWrite follows a Refresh. Heard is the last fence that this process has heard of, or zero. The write must be ended.
func (h *Heads) BeginWrite(ctx context.Context, heard proof.Writer) Write {
	if heard == (proof.Writer{}) {
		heard = h.provenFence()
	}
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	w := Write{heads: h, opens: h.opens, known: newer(heard, h.opens.last)}
	if outer, ok := ctx.Value(writeKey{}).(Write); ok && outer.heads == h {
		w = outer
	} else if w.known.Number == 0 { // A directory that is new to the object can't have forgotten what other directories have done.
		w.directory = d.identify()
	}
	d.writes.count++
	if w.err = nil; d.writes.lock == nil && d.open != nil {
		w.err = d.lockWrites()
	}
	return w
}

func newer(a, b proof.Writer) proof.Writer {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}

// provenFence returns the fence in the proof of the newest head, or zero.
func (h *Heads) provenFence() proof.Writer {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.proof) == 0 {
		return proof.Writer{}
	}
	return h.statementOf(h.proof).Fence
}

// Know is for a write that has asked the shard for the fence, and has yet to read its input.
func (w *Write) Know(fence proof.Writer) { w.known, w.directory = newer(w.known, fence), 0 }

// PassOtherDirectories lets a write go on past the Opens that other directories have made. See Beginning.
func (w *Write) PassOtherDirectories() {
	if w.heads != nil {
		w.directory = w.heads.directory.Identity()
	}
}

// Relay is for a write that a caller may have sent long before it began. The context ends when that caller hangs up.
// Any fence that was heard of may be newer than such a write, so it knows only of the Opens that LastOpen has counted.
func (w *Write) Relay(caller context.Context) {
	w.known, w.directory, w.caller = newer(w.opens.last, w.opens.relayed), 0, caller
}

// IsRelayed reports whether Relay has been called.
func (w *Write) IsRelayed() bool { return w.caller != nil }

// IsCallerGone reports whether the caller of a relayed write has hung up.
func (w *Write) IsCallerGone() bool { return w.caller != nil && w.caller.Err() != nil }

// Beginning returns what a request that replaces a fence must tell the shard, or nil. A write that passes
// other directories' Opens does so up to the fence asked.
func (w *Write) Beginning(asked, replaces proof.Writer) *pb.Beginning {
	if w.heads == nil || replaces.Compare(w.known) <= 0 || replaces.Number == 0 {
		return nil
	}
	b := &pb.Beginning{Known: &pb.Writer{Epoch: w.known.Epoch, Number: w.known.Number}}
	if w.directory != 0 {
		asked = newer(asked, w.known)
		b.Asked, b.Directory = &pb.Writer{Epoch: asked.Epoch, Number: asked.Number}, w.directory
	}
	return b
}

// Took notes the fence that the write's request has just taken by committing.
func (w *Write) Took(fence proof.Writer) {
	if !w.IsRelayed() {
		return
	}
	d := w.heads.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	w.heads.opens.relayed = newer(w.heads.opens.relayed, fence)
}

// lockWrites fails only where an Open could not store its mark either. The save meets any other error.
func (d *Directory) lockWrites() error {
	err := d.log.unmade
	if d.log.dir != nil {
		number := firstWriting | host.Random()&lastWriting
		if d.writes.lock, err = d.log.dir.LockNumber(fileName, number); errors.Is(err, fs.ErrNotExist) {
			d.state.sender.closeLock() // It has gone with the directory, which must be there again before the write begins.
			_, _ = d.open()
			d.writes.lock, err = d.log.dir.LockNumber(fileName, number)
		}
	}
	if isUnwritable(err) {
		return d.describe(err)
	}
	return nil
}

func isUnwritable(err error) bool { return host.NoRoom(err) || host.IsReadOnly(err) }

// End ends a write. It may be repeated.
func (w *Write) End() {
	if w.heads == nil {
		return
	}
	d := w.heads.directory
	*w = Write{}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.writes.count--; d.writes.count == 0 {
		d.writes.unlock()
	}
}

func (w *writes) unlock() {
	if w.lock != nil {
		_ = w.lock.Close() // Its file is empty.
		w.lock = nil
	}
}

// OpenCount counts the Opens, of any object, that this process has learned of.
type OpenCount uint64

// Opens returns that count, after taking in what other processes have written.
func (d *Directory) Opens(ctx context.Context) OpenCount {
	_ = d.Refresh(ctx) // A count that is too low claims nothing false.
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.state.opens
}

// LastOpen returns the count that included the object's last Open before the write began, or 0.
func (w Write) LastOpen() OpenCount { return w.opens.counted }

// Check says why a request that another store has saved must not be sent, or returns nil.
func (w Write) Check(ctx context.Context) error {
	if w.heads == nil {
		return nil
	}
	d := w.heads.directory
	if err := d.Reread(ctx); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return w.overtaken()
}

// overtaken needs the directory's mutex.
func (w *Write) overtaken() error {
	if w.heads != nil && w.heads.opens.mark != w.opens.mark {
		return ErrOvertaken
	}
	return nil
}

// MarkOpened returns once no write to the object that any process has begun will send a request that it has yet to save.
// Taken is the fence that the Open has taken, or zero if it has yet to take one.
func (h *Heads) MarkOpened(ctx context.Context, taken proof.Writer) error {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	for pause := lockPoll; ; pause = min(2*pause, hintLockTimeout) {
		err := d.storeMark(ctx, change{opened: h, mark: host.Random() | 1, fence: taken})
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
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := (change{opened: h, fence: fence}); d.open == nil {
		d.state.make(c)
	} else {
		d.note(c)
	}
}

// noteOpen takes in a mark and a fence, either of which may be zero. It also has the heads stored, even if there is no version, so that a rewrite keeps both.
func (s *state) noteOpen(h *Heads, mark uint64, fence proof.Writer) {
	o := &h.opens
	if fence.Compare(o.last) > 0 {
		s.opens++
		o.last, o.counted, s.lastMark = fence, s.opens, s.lastMark+1
	}
	if mark != 0 && mark != o.mark {
		s.opens++
		o.mark, o.counted, s.lastMark = mark, s.opens, mark
	}
	if h.size == 0 {
		s.count(h, recordOverhead+len(h.object)+headsSize)
		h.directory.trim()
	}
}

const fenceSize = 4 + 8

// appendOpen appends the records of a mark and a fence, either of which may be zero.
func appendOpen(b []byte, object string, mark uint64, fence proof.Writer) []byte {
	if fence.Number != 0 {
		b = appendRecord(b, kindOpenFence, object, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, fence.Epoch), fence.Number))
	}
	if mark != 0 {
		b = appendRecord(b, kindOpened, object, binary.BigEndian.AppendUint64(nil, mark))
	}
	return b
}

func parseFence(fields []byte) proof.Writer {
	return proof.Writer{Epoch: binary.BigEndian.Uint32(fields), Number: binary.BigEndian.Uint64(fields[4:])}
}

// identity is a random number that tells a directory, and its copies, from other directories. The shard keeps it with an Open.
type identity struct {
	number   uint64 // This is 0 until one is needed.
	unlogged bool
}

// Identity returns that number. It follows a Refresh.
func (d *Directory) Identity() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.identify()
}

func (d *Directory) identify() uint64 {
	if d.state.identity.number == 0 {
		d.state.identity = identity{host.Random() | 1, true}
		d.changed()
	}
	return d.state.identity.number
}

// apply takes in a record, unless this process has one to write.
func (i *identity) apply(fields []byte) {
	if !i.unlogged {
		i.number = binary.BigEndian.Uint64(fields)
	}
}

// appendTo appends the identity's record, if the log lacks it.
func (i *identity) appendTo(b []byte) []byte {
	if !i.unlogged {
		return b
	}
	i.unlogged = false
	return appendRecord(b, kindIdentity, "", binary.BigEndian.AppendUint64(nil, i.number))
}
