package store

import "github.com/ledgerlock/ledgerlock/internal/server/wal"

// deletedSuffix ends the name of a store that is being deleted, so that what a crash leaves of it never passes for a store.
const deletedSuffix = ".deleted"

// Delete deletes a closed store, and those that were quarantined in its place, and lets go of their segments.
func Delete(c Config) error {
	quarantined, err := Quarantined(c)
	if err != nil {
		return err
	}
	for _, doomed := range append(quarantined, c) {
		if err := move(c, doomed.Dir, c.Dir+deletedSuffix); err != nil {
			return err
		}
		if err := FinishDelete(c); err != nil {
			return err
		}
	}
	c.Log.UnpinAllBut(func(wal.SegmentID) bool { return false })
	return nil
}

// FinishDelete deletes what an interrupted Delete has left, if anything.
func FinishDelete(c Config) error { return c.FS.RemoveAll(c.Dir + deletedSuffix) }
