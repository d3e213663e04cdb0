package store

import "github.com/ledgerlock/ledgerlock/internal/server/wal"

// deletedSuffix ends the name of a store that is being deleted, so that what a crash leaves of it never passes for a store.
const deletedSuffix = ".deleted"

// Delete deletes a closed store, and lets go of its segments.
func Delete(c Config) error {
	if err := move(c, c.Dir, c.Dir+deletedSuffix); err != nil {
		return err
	}
	c.Log.UnpinAllBut(func(wal.SegmentID) bool { return false })
	return FinishDelete(c)
}

// FinishDelete deletes what an interrupted Delete has left, if anything.
func FinishDelete(c Config) error { return c.FS.RemoveAll(c.Dir + deletedSuffix) }
