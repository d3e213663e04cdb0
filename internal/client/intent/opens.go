package intent

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fence stops the requests that were made before it, but a write that is still running can fetch the new fence, and make another.
// So each Open also leaves a random mark on its object in the log. A write notes the mark when it begins,
// and a request is sent only if the mark is still the same once that request has been saved.
//
// Only running processes need the marks, so they are not synced. They are random, since a count would go back with a restored log.

// ErrOvertaken means that an Open has come since a write began, so its request must not be sent.
var ErrOvertaken = errors.New("this client has opened the object since the write began")

// ErrMayBeOvertaken means that a restore may have erased the mark of such an Open. It is for a write that has been given [Write.SentAfter].
// Any other gets ErrOvertaken then.
var ErrMayBeOvertaken = errors.New("the state directory has been restored or lost, so the request may be older than a reconcile. If it is still wanted, send it again")

// A process that has a write under way locks one of these numbers. An Open that can't store its mark waits until none is locked.
const firstWriting, lastWriting = 1 << 32, 1<<33 - 1

// writes counts those that this process has under way.
type writes struct {
	count int
	lock  io.Closer
}

// Write is a write that is under way. The zero Write is one that no Open overtakes.
type Write struct {
	heads *Heads
	mark  uint64
	last  OpenCount
	since OpenCount // So many Opens are known to have come before the write.
	doubt error     // This is its error if a later one may have been erased.
	err   error     // This says why other processes can't see the write. It may then save nothing.

	replaces, takes proof.Writer // These are the fences in its request.
}

// ownFence is the fence that this process's last request on an object takes. Any Open that was erased after the count
// had reached a value comes later than that request, so it stops the next one that replaces this fence.
type ownFence struct {
	nonce uint64
	after OpenCount
}

// SentAfter is for a write whose caller may have sent it long before it began, at any time since a count.
func (w *Write) SentAfter(count OpenCount) {
	w.since, w.doubt = count, errSavedInDoubt
}

var errSavedInDoubt = fmt.Errorf("%w (%w)", ErrMayBeOvertaken, ErrMayBeSaved)

// WithFences returns the write for a request that replaces one fence with another.
func (w Write) WithFences(replaces, takes proof.Writer) Write {
	w.replaces, w.takes = replaces, takes
	return w
}

type writeKey struct{}

// Within returns a context whose writes to the object count as having begun with this one.
func (w Write) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, writeKey{}, w)
}

// BeginWrite follows a Refresh. The write must be ended.
func (h *Heads) BeginWrite(ctx context.Context) Write {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	w := Write{heads: h, mark: h.opened, last: h.openedAt, doubt: ErrOvertaken}
	if d.writes.count++; (d.writes.lock == nil || d.state.lineages.current.first == 0) && d.open != nil {
		w.err = d.lockWrites()
	}
	if d.current || d.state.lineages.current.first == 0 { // Otherwise the Refresh has read the stamp.
		d.readStamp()
	}
	w.since, d.state.lineages.reliedOn = d.state.opens, true
	if outer, ok := ctx.Value(writeKey{}).(Write); ok && outer.heads == h {
		w.mark = outer.mark
		w.since, w.doubt = outer.since, outer.doubt
	}
	return w
}

// lockWrites fails only where an Open could not store its mark either. The save meets any other error.
func (d *Directory) lockWrites() error {
	err := d.log.unmade
	if d.writes.unlock(); d.log.dir != nil {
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

// OpenCount counts the marks, of any object, and the lineages that this process has met.
type OpenCount uint64

// Opens returns that count, after taking in what other processes have written.
func (d *Directory) Opens(ctx context.Context) OpenCount {
	_ = d.Refresh(ctx) // A count that is too low claims nothing false.
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.state.opens
}

// LastOpen returns the count that included the object's last Open before the write began, or 0.
func (w Write) LastOpen() OpenCount { return w.last }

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
	if w.since < d.state.lineages.current.at && !d.closed { // Under the lock, no Open is between its stamp and the record of that.
		if err := d.await(ctx, &d.savers); err != nil {
			return err
		}
	}
	return w.overtaken()
}

// overtaken needs the directory's mutex.
func (w Write) overtaken() error {
	if w.heads != nil && w.heads.opened != w.mark {
		return ErrOvertaken
	} else if w.heads == nil {
		return nil
	}
	switch own, met := &w.heads.ownFence, w.heads.directory.state.lineages.current.at; {
	case met <= w.since:
		*own = ownFence{w.takes.Nonce, met}
	case w.replaces == proof.Writer{}, own.nonce != 0 && w.replaces.Nonce == own.nonce && own.after <= w.since: // Any Open has moved that fence.
		*own = ownFence{w.takes.Nonce, w.since}
	default:
		return w.doubt
	}
	return nil
}

// MarkOpened returns once no write to the object that any process has begun will send a request that it has yet to save.
func (h *Heads) MarkOpened(ctx context.Context) error {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	for pause := lockPoll; ; pause = min(2*pause, hintLockTimeout) {
		err := d.storeMark(ctx, h)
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

func (d *Directory) storeMark(ctx context.Context, h *Heads) error {
	if d.closed {
		return d.refusal
	}
	c := change{opened: h, mark: host.Random() | 1}
	if d.state.make(c); d.open == nil {
		return nil
	}
	d.queue = append(d.queue, c)
	return d.await(ctx, &d.savers)
}

// mark also has the heads stored, even if there is no version, so that a rewrite keeps the mark.
func (s *state) mark(h *Heads, mark uint64) {
	if mark != h.opened {
		s.opens++
		h.openedAt, s.lastMark = s.opens, mark
	}
	if h.opened = mark; h.size == 0 {
		s.count(h, recordOverhead+len(h.object)+headsSize)
		h.directory.trim()
	}
}

func appendMark(b []byte, object string, mark uint64) []byte {
	if mark == 0 {
		return b
	}
	return appendRecord(b, kindOpened, object, binary.BigEndian.AppendUint64(nil, mark))
}
