package frontend

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// On a slow link an attempt may take longer to upload than its turn lasts, and would then lose every race. So a connection keeps
// the ciphertext of a slow attempt that was refused, and the next may refer to it. The leader checks that ciphertext like any other.

const (
	// slowUpload is how long an attempt must have taken to arrive for its ciphertext to be kept.
	slowUpload = 500 * time.Millisecond
	// A smaller attempt may be as late, if it waits behind the client's other requests. That shows only in its lost turns.
	lateAttempt, minKept = 3, 1 << 10
	// keepFor outlasts the turn that the refusal has brought. It counts from the end of a slow upload, which may hold the next attempt up.
	keepFor = 2 * pb.MaxTurn
)

// kept is a ciphertext that a connection keeps, and is charged for.
type kept struct {
	tag        uint64 // This is the tag of the request that it came with.
	ciphertext []byte
	until      time.Duration
}

// keepCiphertext sees a call whose reply is about to be written. Only a caller that wants to hear of slow requests would refer to it,
// and an Update's next attempt has other contents. Older ones make way, so that the connection has the credit to read on.
func (l *loop) keepCiphertext(c *Conn, r *received) {
	t := r.Request.GetCommit()
	if t == nil || !c.WantsProgress || !r.Reply.Turn || r.Request.TurnToken != 0 {
		return
	}
	if !r.slow && (t.Attempt < lateAttempt || len(t.Ciphertext) < minKept) {
		return
	}
	left := func() int { return c.credit() + c.inputCharge() - len(t.Ciphertext) }
	for len(c.kept) >= pb.MaxKept || len(c.kept) > 0 && left() < l.budget.Conn/4+l.budget.Floor {
		c.dropOldestKept()
	}
	if left() < l.budget.Floor { // The attempt that refers to it would wait for this very credit.
		return
	}
	c.kept = append(c.kept, kept{r.Request.Tag, slices.Clone(t.Ciphertext), l.now + keepFor})
	c.held += len(t.Ciphertext)
	r.Reply.CiphertextKept = true
}

// restoreCiphertext completes a call that refers to a kept ciphertext, and passes the charge for that on to it.
// It returns false if it has answered the call instead.
func (c *Conn) restoreCiphertext(r *received) bool {
	tag, t := r.Request.CiphertextOf, r.Request.GetCommit()
	if r.Request.CiphertextOf = 0; tag == 0 || t == nil {
		return true
	}
	at := slices.IndexFunc(c.kept, func(k kept) bool { return k.tag == tag })
	if at < 0 {
		r.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: "the node has not kept the contents"})
		return false
	}
	t.Ciphertext = c.kept[at].ciphertext
	c.kept = slices.Delete(c.kept, at, at+1)
	r.Size, r.charge, r.slow = r.Size+len(t.Ciphertext), r.charge+len(t.Ciphertext), true
	return true
}

// expireKept drops the ciphertexts whose next attempts are overdue.
func (c *Conn) expireKept(now time.Duration) {
	if c.upload.underWay && now-c.upload.began >= slowUpload && c.needs == 0 {
		for i := range c.kept {
			c.kept[i].until = now + keepFor
		}
	}
	for len(c.kept) > 0 && now > c.kept[0].until {
		c.dropOldestKept()
	}
}

func (c *Conn) dropOldestKept() {
	c.held -= len(c.kept[0].ciphertext)
	c.kept = slices.Delete(c.kept, 0, 1)
}
