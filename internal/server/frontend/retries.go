package frontend

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client that has waited a rotation for an answer that is of no use to it asks again. If it then waited another rotation,
// one whose time-out is about that long would be too late every time. So a survey reads such a retry ahead of the rotation.
// See journal/notices-in-an-overload.md.

const (
	// A survey reads at most this many retries, so that the turn still ends soon.
	maxRetriesAhead = 2 * maxEvents
	// After more refusals in a row than this, a retry waits like any call. Otherwise one shard's outage would slow the others.
	maxRefusalsAhead = 2
)

// retry is what a loop expects of a client, after the last answer to a call that had a deadline.
type retry struct {
	refusals  uint8 // So many such answers in a row were refusals. It stops counting above maxRefusalsAhead.
	goesAhead bool
}

// lateAt is the time from which an answer may not reach a caller in time. Left is the most that the caller has left now.
func (u *unread) lateAt(now, left, patience time.Duration) time.Duration {
	return now + left - u.unseen - patience/8
}

// noteAnswer sees each call as its reply is written, or left out.
func (e *retry) noteAnswer(r *received, now time.Duration) {
	if r.Request.PatienceMs == 0 {
		return
	}
	reply := r.Reply
	if reply == nil {
		e.goesAhead = true
		return
	}
	// A commit gets no proof if it has to be wrapped for other keys.
	if reply.Status != pb.Reply_OK || len(reply.Proofs) == 0 && r.Request.GetCommit() != nil {
		e.refusals = min(e.refusals, maxRefusalsAhead) + 1
	} else {
		e.refusals = 0
	}
	e.goesAhead = now >= r.lateAt || 0 < e.refusals && e.refusals <= maxRefusalsAhead
}
