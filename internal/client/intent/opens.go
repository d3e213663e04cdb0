package intent

import (
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A fence stops the requests that were made before it, but a write that is still running can fetch the new fence, and make another.
// So a write notes the newest fence that was known when it began, and its requests name that. The shard turns them back
// if their name or directory has opened the object since (ledger/opens.go), and IsStoppedBy judges that Open.
//
// The rule is that a write passes an Open of its own directory, of a copy or of a stand-in only on proof that the Open had ended
// before the write began. The proof is a fence that was known then, or a record that says so (opening.go). The write takes both
// when it begins, so the rule holds whatever becomes of the directory meanwhile. search_test.go checks it.
//
// Each Open also leaves a random mark on its object in the log, and a write sends a request only if the mark is still the one that it began with.
// That stops the writes which the shard can't judge, such as those of release 0.5.
//
// None of this is synced. Losing a fence or a record costs one write its ID.

// ErrOvertaken means that an Open has come since a write began, so its request must not be sent.
var ErrOvertaken = errors.New("this client has opened the object since the write began")

// ErrMayPrecedeOpen is the answer to a relayed write that an Open may have overtaken. Only its caller knows whether it has.
var ErrMayPrecedeOpen = errors.New("the request may be older than the object's last reconcile. If it is still wanted, send it again")

// A process that has a write under way locks one of these numbers. An Open that can't store its mark waits until none is locked.
const firstWriting, lastWriting = 1 << 32, 1<<33 - 1

// tagShift turns an identity into a path's tag, which has the same bits of it as a token.
const tagShift = 40

// writes counts those that this process has under way.
type writes struct {
	count int
	lock  io.Closer
	tag   io.Closer // This shows the place's identity to an Open in any directory that takes over its path.
	place place     // The lock was taken here.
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
	records []openRecord // These are oldest first. The slice is replaced and never changed, since writes keep it.
}

// Write is a write that is under way. The zero Write is one that no Open overtakes.
type Write struct {
	heads *Heads
	opens opens // These are the object's, as they stood when the write began.
	err   error // This says why other processes can't see the write. It may then save nothing.

	place   place
	known   proof.Writer  // No Open up to this fence stops the write.
	asked   *proof.Writer // The shard gave this fence before the write read its input, unless it is nil.
	relayed bool          // See Relay.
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
	h.reviewOpens()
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

// Know is for a write that has asked the shard for the fence, and has yet to read its input. Every later Open of its name stops it.
// The answer proves nothing of an earlier one, which may have been made while the write asked.
func (w *Write) Know(fence proof.Writer) { w.asked = &fence }

// IsStoppedBy judges an Open for which the shard has turned the write back. Its nonce is its token.
// Answered reports whether the shard is known to have answered the write before that Open.
func (w *Write) IsStoppedBy(open proof.Writer, answered bool) bool {
	switch directory := open.Nonce & proof.TokenDirectory; {
	case w.opens.stageOf(open.Nonce&tokenOwn) == openEnded:
		return false
	case directory == w.Directory():
		return true
	case directory == 0 && w.known != (proof.Writer{}):
		// An Open of release 0.5 names no directory. Only a new directory passes it, or a job that has one for each run would never commit.
		return true
	}
	// Another directory's Open can't be told from one that came before the write, but by an answer.
	// Where paths have no tags, a stand-in looks like another directory too.
	return answered || w.asked != nil && open.Compare(*w.asked) > 0 || w.heads.directory.hasLeft(w.place)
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
	var err error
	number := firstWriting | host.Random()&lastWriting
	d.writes.lock, err = d.lockNumber(number)
	d.writes.place = place{identity: d.identity()}
	if d.writes.lock != nil {
		d.writes.place.lock = number
		d.writes.tag = d.log.dir.TagPath(uint32(d.writes.place.identity >> tagShift))
	}
	if isUnwritable(err) {
		return d.describe(err)
	}
	return nil
}

// lockNumber first makes a directory again that has been removed. It returns no lock if there is no directory.
func (d *Directory) lockNumber(number uint64) (io.Closer, error) {
	if d.log.dir == nil {
		return nil, d.log.unmade
	}
	lock, err := d.log.dir.LockNumber(fileName, number)
	if errors.Is(err, fs.ErrNotExist) {
		d.state.sender.closeLock() // It has gone with the directory.
		_, _ = d.open()
		return d.log.dir.LockNumber(fileName, number)
	}
	return lock, err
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
	for _, held := range []io.Closer{w.lock, w.tag} {
		if held != nil {
			_ = held.Close() // Nothing was written through it.
		}
	}
	w.lock, w.tag = nil, nil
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

// overtaken reports an Open that has left a mark since the write began, or that was running then and may have returned.
// It needs the directory's mutex.
func (w *Write) overtaken() error {
	if w.heads != nil && w.heads.opens.mark != w.opens.mark {
		return ErrOvertaken
	}
	for _, r := range w.opens.records {
		if r.stage == openRunning && w.heads.stageNow(r) != openRunning {
			return ErrOvertaken
		}
	}
	return nil
}
