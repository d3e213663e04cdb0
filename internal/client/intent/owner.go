package intent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A caller that keeps no IDs takes an intent with its contents for its own earlier call, which ended untold.
// So each verdict must reach one caller, of the kind that sent the request. These rules see to that:
//   - An intent has an owner, who alone finds it by its contents. If it may have committed, it is dropped only by
//     the owner, or by a caller that names its ID, and so speaks for the sender. Listing an object's intents is not enough.
//   - While a call may still tell the verdict, its process holds the lock that the intent names as its sender.
//     It lets go of that only once the drop is durable. Nobody else is given such an intent, and no listing drops it.
//   - If it is not known whether the sender has been told, the intent stays, and is marked as shown.
//   - A drop or a mark is never given up. If the log can't take it, it is set aside (aside.go), or Close fails.

// ErrShown is why a change is not taken for the repeat of an intent that is marked as shown.
var ErrShown = errors.New("its verdict may have been told already: resolve its ID to make this a new change")

// Owner is a kind of caller.
type Owner byte

// The owners. The log stores their numbers.
const (
	// Anyone stands for an owner that is not known.
	Anyone Owner = iota
	// Program is a user of the library.
	Program
	// Command is a commit or delete line.
	Command
	// Other is a caller that never looks for its intents by their contents, such as a rollout, the gateway or an agent.
	Other
)

// calls are the writes of this process that may still tell a verdict.
type calls struct {
	open   map[key]int
	sender uint64    // This is 0 from when the lock is let go until the next save, so that no number is locked twice.
	lock   io.Closer // The writer takes this before it writes an intent that names it.
	// lineLock is a second one that a line holds, on its change's own number, since an older release's rewrite drops the label.
	lineLock io.Closer
}

func (k key) number() uint64 { return proof.Locate(string(k.id[:])+k.object) | 1 }

// senderOf returns the lock that is held for an intent while its call is under way, or 0.
func (d *Directory) senderOf(k key) uint64 {
	if v, found := d.state.intents[k]; !found || v.owner != Anyone || v.sender != 0 {
		return v.sender
	}
	return k.number()
}

// caller is the kind that this process is.
func (d *Directory) caller() Owner {
	switch {
	case !d.command:
		return Program
	case d.holding:
		return Command
	}
	return Other
}

// isAnothers reports whether an intent waits for a caller of another kind.
func (d *Directory) isAnothers(l label) bool {
	return (l.owner == Program || l.owner == Command) && l.owner != d.caller()
}

// labelFor returns the label of an intent that this process saves. One that is sent again keeps its owner and its mark.
func (d *Directory) labelFor(k key, other bool) label {
	l := label{owner: d.caller(), shown: d.named}
	if old, found := d.state.intents[k]; found {
		l.owner, l.shown = old.owner, old.shown || d.named
	} else if other {
		l.owner = Other
	}
	if l.owner != Other {
		if d.calls.sender == 0 {
			d.calls.sender = host.Random() | 1
		}
		l.sender = d.calls.sender
	}
	return l
}

// Begin notes a call that is about to save a request, here or in another store. It is under way until End.
func (d *Directory) Begin(object string, id proof.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls.open == nil {
		d.calls.open = map[key]int{}
	}
	d.calls.open[key{object, id}]++
}

// End notes that a call has ended. If its intent is still there, that is now in doubt.
func (d *Directory) End(object string, id proof.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if k := (key{object, id}); d.holding {
		d.ended = append(d.ended, k)
	} else {
		d.end(k)
	}
}

func (d *Directory) end(k key) {
	if d.calls.open[k]--; d.calls.open[k] > 0 {
		return
	}
	delete(d.calls.open, k)
	if sender := d.calls.sender; sender != 0 && d.state.intents[k].sender == sender && !d.closed {
		d.note(change{key: k, saved: saved{label: label{sender: sender}}, left: true})
	}
	if !d.running && !d.closed {
		d.unlockSender()
	}
}

// IsUnderWay reports whether a call of this process has begun with the ID, and has not ended.
func (d *Directory) IsUnderWay(object string, id proof.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.calls.open[key{object, id}] > 0
}

// Conclude is Settle for a request whose verdict the caller is about to be given. Unless it is proven never to commit,
// the intent stays for an owner of another kind, who would otherwise make the change again.
// It does not stay if this process is writing under that ID, which its caller must have named.
// It reports whether the directory has let go of every request that it has made durable under that ID.
func (d *Directory) Conclude(object string, id proof.ID, mayHaveCommitted bool) (dropped bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := change{key: key{object, id}}
	if mayHaveCommitted && d.isAnothers(d.state.intents[c.key].label) && d.calls.open[c.key] == 0 {
		c.left, c.label = true, label{listed: true, sender: d.calls.sender}
	}
	return d.conclude(c)
}

// MayBeTold reports whether a call, of any process, may still tell the verdict of an intent.
func (d *Directory) MayBeTold(object string, id proof.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	k := key{object, id}
	if sender := d.senderOf(k); d.calls.open[k] == 0 && sender != d.calls.sender {
		gone, _ := d.isGone(sender) // After an error it may not be.
		return !gone
	}
	return d.calls.open[k] > 0
}

// NoteShown marks an intent, if there is one, whose receipt may or may not have reached its sender.
func (d *Directory) NoteShown(ctx context.Context, object string, id proof.ID) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.refresh(ctx)
	if err == nil {
		d.show(key{object, id})
	}
	return err
}

// NoteListed is NoteShown for an intent that a listing has left to a call under way. A caller of the sender's kind may end that call, and act on the listing.
func (d *Directory) NoteListed(object string, id proof.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if k := (key{object, id}); !d.isAnothers(d.state.intents[k].label) {
		d.show(k)
	}
}

// SeemsUntold reports whether there is an intent that its owner would find by its contents, and take for one that ended untold.
func (d *Directory) SeemsUntold(ctx context.Context, object string, id proof.ID) (bool, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.refresh(ctx)
	v, found := d.state.intents[key{object, id}]
	return found && v.owner != Other && !v.shown, err
}

func (d *Directory) show(k key) {
	if !d.state.intents[k].shown {
		d.note(change{key: k, saved: saved{label: label{shown: true}}, left: true})
	}
}

// lockSender is for the writer, before it writes intents.
func (d *Directory) lockSender() (err error) {
	if c := &d.calls; c.sender != 0 && c.lock == nil {
		c.lock, err = d.log.dir.LockNumber(fileName, c.sender)
	}
	if c := &d.calls; d.holding && c.lineLock == nil && len(c.open) == 1 {
		for k := range c.open {
			if lock, err := d.log.dir.LockNumber(fileName, k.number()); err == nil { // Another line with that ID may have it.
				c.lineLock = lock
			}
		}
	}
	return err
}

// closeLocks lets go of both locks. Their file is empty, so closing it can't fail.
func (c *calls) closeLocks() {
	for _, lock := range []io.Closer{c.lock, c.lineLock} {
		if lock != nil {
			_ = lock.Close()
		}
	}
	c.lock, c.lineLock = nil, nil
}

// keepsLocks reports whether a closed directory's locks stay until the process ends. A command that has failed to drop
// an intent picks its exit code by what the log has, so no other may take that intent up first.
func (d *Directory) keepsLocks() bool { return d.command && d.owes() }

// unlockSender lets go of the lock, if no call is under way and all their drops are durable.
func (d *Directory) unlockSender() {
	if c := &d.calls; d.closed && !d.keepsLocks() || len(c.open) == 0 && !d.owes() {
		c.closeLocks()
		c.sender = 0
	}
}

// Doubt is an intent that may be the caller's own.
type Doubt struct {
	ID proof.ID
	// UnderWay is set if a call, of any process, may still tell the verdict and drop the intent.
	UnderWay bool
	// Shown is set if its sender may have been told that it committed.
	Shown bool
	// Damaged is set if only its ID is left.
	Damaged bool
}

// Doubts returns an object's intents that this kind of caller owns, or that have no known owner. The IDs rise.
func (d *Directory) Doubts(ctx context.Context, object string) (doubts []Doubt, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.refresh(ctx); err != nil {
		return nil, err
	}
	caller := Program
	if d.command {
		caller = Command
	}
	own := func(l label) bool { return cmp.Or(l.owner, caller) == caller }
	gone := map[uint64]bool{}
	for _, id := range d.state.idsOf(object, own) {
		gone[d.senderOf(key{object, id})] = true
	}
	if len(gone) == 0 {
		return nil, nil
	}
	for _, sender := range slices.Sorted(maps.Keys(gone)) {
		if gone[sender], err = d.isGone(sender); err != nil {
			return nil, d.describe(err)
		}
	}
	// A sender that is gone has written all that it ever will, but perhaps only just now.
	if err := d.await(ctx, &d.readers); err != nil {
		return nil, err
	}
	for _, id := range d.state.idsOf(object, own) {
		k := key{object, id}
		sender := d.senderOf(k)
		v, underWay := d.state.intents[k], d.calls.open[k] > 0 || sender != 0 && sender != d.calls.sender && !gone[sender]
		doubts = append(doubts, Doubt{id, underWay, v.shown, bytes.Equal(v.request, d.cluster[:])})
	}
	return doubts, nil
}

func (d *Directory) isGone(sender uint64) (bool, error) {
	if sender == 0 || sender == d.calls.sender || d.log.dir == nil {
		return sender == 0 || sender != d.calls.sender, nil
	}
	lock, err := d.log.dir.LockNumber(fileName, sender)
	switch {
	case errors.Is(err, host.ErrLocked):
		return false, nil
	case host.IsReadOnly(err): // This process can send nothing, so it can only learn verdicts.
		return true, nil
	case errors.Is(err, fs.ErrNotExist): // The directory has been removed.
		return true, nil
	case err != nil:
		return false, err
	}
	return true, lock.Close()
}

// idsOf returns the IDs of the wanted ones among an object's intents, in order.
func (s *state) idsOf(object string, wanted func(label) bool) (ids []proof.ID) {
	for k, v := range s.intents {
		if k.object == object && wanted(v.label) {
			ids = append(ids, k.id)
		}
	}
	slices.SortFunc(ids, proof.ID.Compare)
	return ids
}
