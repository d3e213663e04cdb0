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
	// keepFor outlasts the turn that the refusal has brought.
	keepFor = 2 * pb.MaxTurn
)

// kept is the one ciphertext that a connection keeps, and is charged for.
type kept struct {
	tag        uint64 // This is the tag of the request that it came with. It is 0 if nothing is kept.
	ciphertext []byte
	until      time.Duration
}

// keepCiphertext sees a call whose reply is about to be written. Only a caller that wants to hear of slow requests would refer to it.
func (l *loop) keepCiphertext(c *Conn, call *Call) {
	if t := call.Request.GetCommit(); call.slow && c.WantsProgress && call.Reply.Turn && t != nil {
		c.dropKept()
		c.kept = kept{call.Request.Tag, slices.Clone(t.Ciphertext), l.now + keepFor}
		c.held += len(t.Ciphertext)
		call.Reply.CiphertextKept = true
	}
}

// restoreCiphertext completes a call that refers to a kept ciphertext, and passes the charge for that on to it.
// It returns false if it has answered the call instead.
func (c *Conn) restoreCiphertext(call *Call) bool {
	tag, t := call.Request.CiphertextOf, call.Request.GetCommit()
	if call.Request.CiphertextOf = 0; tag == 0 || t == nil {
		return true
	}
	if tag != c.kept.tag {
		call.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: "the node has not kept the contents"})
		return false
	}
	t.Ciphertext, c.kept = c.kept.ciphertext, kept{}
	call.Size, call.charge, call.slow = call.Size+len(t.Ciphertext), call.charge+len(t.Ciphertext), true
	return true
}

func (c *Conn) dropKept() {
	c.held -= len(c.kept.ciphertext)
	c.kept = kept{}
}
