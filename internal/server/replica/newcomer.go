package replica

import "slices"

// A replica that is added to a group copies a follower's store before it joins Raft. It copies slowly, so that
// the source's callers hardly notice.

// newcomer reports whether the replica was added to a running group, and has never joined it.
func (r *Replica) newcomer() bool {
	return r.promise.Stamp == nil && !slices.Contains(r.founders().Voters, r.id)
}

// condition is the word for a replica that is out of its group.
func (r *Replica) condition() string {
	if r.promise.Stamp == nil {
		return "new"
	}
	return "stale"
}
