package link

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// kept names a ciphertext that a connection's node has kept from a refused attempt. One later commit may leave that out.
// If the node no longer has it, the call is told to try again, and then sends it whole.
type kept struct {
	tag        uint64
	size       int
	hash       [sha256.Size]byte
	at         uint64 // This and the ID are those of its call.
	id         string
	expectedBy time.Duration // Its next attempt, if there is one, will have been made by then.
}

// retries is what a connection knows of the attempts that follow those. Each has to arrive within its turn, and would not
// behind a large upload. So none is begun while one is expected or unanswered, and they pass all calls that are queued.
type retries struct {
	kept []kept
	sent []uint64 // These are the tags of the shortened attempts. Some may have ended.
}

// noteKept takes the news that the node has kept a call's ciphertext.
func (c *conn) noteKept(w *Call, now time.Duration) {
	r, t := &c.retries, new(pb.Transaction)
	if t.UnmarshalVTUnsafe(w.commit) != nil {
		return
	}
	expectedBy := now + time.Duration(w.request.TurnMs)*time.Millisecond
	r.kept = append(r.kept, kept{w.request.Tag, len(t.Ciphertext), sha256.Sum256(t.Ciphertext), w.at, string(t.Id), expectedBy})
	r.kept = r.kept[max(len(r.kept)-pb.MaxKept, 0):]
}

// dropSuperseded forgets a kept ciphertext whose next attempt has been sealed afresh, as after a rotation. That would wait for itself.
func (c *conn) dropSuperseded(w *Call) {
	if len(c.retries.kept) == 0 || c.findKept(w) >= 0 {
		return
	}
	if t := new(pb.Transaction); t.UnmarshalVTUnsafe(w.commit) == nil {
		c.retries.kept = slices.DeleteFunc(c.retries.kept, func(k kept) bool { return k.at == w.at && k.id == string(t.Id) })
	}
}

// findKept returns the index of a call's ciphertext among those that are kept, or else -1.
func (c *conn) findKept(w *Call) int {
	if len(c.retries.kept) == 0 {
		return -1
	}
	t := new(pb.Transaction)
	if t.UnmarshalVTUnsafe(w.commit) != nil {
		return -1
	}
	return slices.IndexFunc(c.retries.kept, func(k kept) bool { return k.size == len(t.Ciphertext) && k.hash == sha256.Sum256(t.Ciphertext) })
}

// shorten returns a call's encoded transaction as it is to be sent. If that lacks its ciphertext, the tag stands for it.
func (c *conn) shorten(w *Call) (_ []byte, tag uint64) {
	r, t, at := &c.retries, new(pb.Transaction), c.findKept(w)
	if at < 0 || t.UnmarshalVTUnsafe(w.commit) != nil {
		return w.commit, 0
	}
	t.Ciphertext, tag = nil, r.kept[at].tag
	r.kept, r.sent = slices.Delete(r.kept, at, at+1), append(r.sent, w.request.Tag)
	commit, _ := t.MarshalVT() // It has no field that can fail.
	return commit, tag
}

// awaitsRetry reports whether large requests must wait. A shortened attempt holds them for one turn once it can have arrived.
func (c *conn) awaitsRetry(now time.Duration) bool {
	r := &c.retries
	r.sent = slices.DeleteFunc(r.sent, func(tag uint64) bool {
		w := c.pending[tag]
		return w == nil || now > max(w.sentAt, c.upload.movedAt)+pb.MaxTurn
	})
	return len(r.sent) > 0 || slices.ContainsFunc(r.kept, func(k kept) bool { return now < k.expectedBy })
}
