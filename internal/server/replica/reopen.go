package replica

// Reopen prepares a replica for another Run after one has failed. The store goes back to its last checkpoint,
// as at a start. The replica then rejoins as a stale one does, usually with its own log.
func (r *Replica) Reopen() error {
	r.Close()
	r.fresh, r.reopened = false, true
	return r.openStore()
}
