package ledgerlock

import "github.com/ledgerlock/ledgerlock/internal/client/link"

// ErrOverQuota means that a commit would take its client over a limit, which the error names. It is no verdict:
// the same change may be sent again with its ID once there is room, or be resolved.
var ErrOverQuota = link.ErrOverQuota

// overQuota ends a write that a quota has turned away, unless its ID has a verdict after all.
// An earlier copy of its request may have used up the quota, and still been on its way through the log.
func (w *write) overQuota(refusal error) action {
	return action{do: doTask, task: (*write).lookUpID, then: func(w *write, r result) action {
		if r.err != nil || w.last == nil {
			return w.fail(refusal)
		}
		return w.resolved(r)
	}}
}
