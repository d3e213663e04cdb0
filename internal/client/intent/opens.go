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
// if their name or directory has opened the object since (ledger/opens.go), and IsStoppedBy judges that Open. That holds whatever becomes of the directory meanwhile.
//
// Each Open also leaves a random mark on its object in the log, and a write sends a request only if the mark is still the one that it began with.
// That stops the writes which the shard can't judge: those of release 0.5, and all below feature level 4.
//
// Neither the marks nor the fences are synced. Losing a fence costs one write its ID.

// ErrOvertaken means that an Open has come since a write began, so its request must not be sent.
var ErrOvertaken = errors.New("this client has opened the object since the write began")

// ErrMayPrecedeOpen is the answer to a relayed write that an Open may have overtaken. Only its caller knows whether it has.
var ErrMayPrecedeOpen = errors.New("the request may be older than the object's last reconcile. If it is still wanted, send it again")

// A process that has a write under way locks one of these numbers. An Open that can't store its mark waits until none is locked.
const firstWriting, lastWriting = 1 << 32, 1<<33 - 1

// writes counts those that this process has under way.
type writes struct {
	count int
	lock  io.Closer
	place place // The lock was taken here.
}

// place is the directory in which a write began. Once that has been removed, another may be at its path.
type place struct {
	identity uint64 // Its copies have this too. It is 0 if the disk has no room for it.
	lock     uint64 // The writer has locked this number there, unless it is 0. No copy has that lock.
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

	place   place
	known   proof.Writer // No Open up to this fence stops the write.
	asked   bool         // The write has asked for the fence before reading its input, so every later Open stops it.
	relayed bool         // See Relay.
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
	var err error
	if d.writes.count++; d.writes.lock == nil {
		err = d.lockWrites()
	}
	w := Write{heads: h, opens: h.opens, known: newer(heard, h.opens.last), place: d.writes.place}
	if outer, ok := ctx.Value(writeKey{}).(Write); ok && outer.heads == h {
		w = outer
	}
	w.err = err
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
func (w *Write) Know(fence proof.Writer) { w.known, w.asked = newer(w.known, fence), true }

// An Open's token has the high bits of its directory's identity, and the low bits of its first mark. That mark is one step above the one before.
// So a write knows the Opens that had begun before it did, though they may have failed without learning their fences.
const (
	tokenMarkBits  = ^proof.TokenDirectory
	markStep       = 2 // This keeps a mark odd, and so not 0.
	maxFailedOpens = 512
)

// IsStoppedBy judges an Open for which the shard has turned the write back. Its nonce is its token.
// Answered reports whether the shard is known to have answered the write before that Open.
func (w *Write) IsStoppedBy(open proof.Writer, answered bool) bool {
	forgotten := open.Nonce&proof.TokenDirectory == w.Directory() && (w.opens.mark-open.Nonce)&tokenMarkBits > markStep*maxFailedOpens
	// Any other Open can't be told from one that came before the write, but by an answer. That goes for a copy of the directory too,
	// whose tokens repeat the original's. Another directory may also have stood in for the write's own.
	return forgotten || w.asked || answered || w.heads.directory.hasLeft(w.place)
}

// Directory returns the part of a token that names the write's state directory.
func (w *Write) Directory() uint64 { return w.place.identity & proof.TokenDirectory }

// identity is a random number that tells a directory, and its copies, from other directories. It needs the directory's mutex.
func (d *Directory) identity() uint64 {
	if d.log.dir == nil {
		return d.storedNowhere
	}
	return d.log.dir.Identity(fileName)
}

// hasLeft reports whether the directory's path may no longer lead to a place.
func (d *Directory) hasLeft(p place) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := d.identity() != p.identity
	if p.lock != 0 && !left {
		locked, _ := d.log.dir.IsNumberLocked(fileName, p.lock) // An error leaves it in doubt.
		left = !locked
	}
	if left && d.writes.place == p {
		d.writes.unlock() // The next write begins in the directory that is there now.
	}
	return left
}

// Pass lets the write go on past an Open that does not stop it.
func (w *Write) Pass(open proof.Writer) { w.known = newer(w.known, open) }

// Relay is for a write that a caller may have sent long before it began.
// Any fence that was heard of may be newer than such a write, so it knows only of the Opens that LastOpen has counted.
func (w *Write) Relay() {
	w.known, w.relayed = newer(w.opens.last, w.opens.relayed), true
}

// IsRelayed reports whether Relay has been called.
func (w *Write) IsRelayed() bool { return w.relayed }

// Beginning returns what a request that replaces a fence must tell the shard, or nil.
func (w *Write) Beginning(replaces proof.Writer) *pb.Writer {
	if w.heads == nil || replaces.Compare(w.known) <= 0 || replaces.Number == 0 {
		return nil
	}
	return &pb.Writer{Epoch: w.known.Epoch, Number: w.known.Number}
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
	number := firstWriting | host.Random()&lastWriting
	if d.log.dir != nil {
		if d.writes.lock, err = d.log.dir.LockNumber(fileName, number); errors.Is(err, fs.ErrNotExist) {
			d.state.sender.closeLock() // It has gone with the directory, which must be there again before the write begins.
			_, _ = d.open()
			d.writes.lock, err = d.log.dir.LockNumber(fileName, number)
		}
	}
	if d.writes.place = (place{identity: d.identity()}); d.writes.lock != nil {
		d.writes.place.lock = number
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
		_ = w.lock.Close() // Nothing was written through it.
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

// MarkOpening comes before an Open takes the fence, and returns its token. It is otherwise like MarkOpened.
func (h *Heads) MarkOpening(ctx context.Context) (token uint64, _ error) {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	mark := h.opens.mark + markStep
	if h.opens.mark == 0 {
		mark = host.Random() | 1
	}
	err := d.markOpen(ctx, change{opened: h, mark: mark}) // This makes a directory again that has been removed.
	return d.identity()&proof.TokenDirectory | mark&tokenMarkBits, err
}

// MarkOpened follows an Open that has taken a fence. It returns once no write to the object that any process has begun
// will send a request that it has yet to save.
func (h *Heads) MarkOpened(ctx context.Context, taken proof.Writer) error {
	d := h.directory
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.markOpen(ctx, change{opened: h, mark: host.Random() | 1, fence: taken})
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
