package agent

import (
	"errors"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// resume takes up where the last agent stopped. It needs no cluster.
// It returns the file's SHA-256, unless the record accounts for the file, or that is empty, as one is that was made for its mode.
func (a *agent) resume(cluster string) (unexplained ledgerlock.Hash, _ error) {
	// An agent that was killed may have come only as far as the rename. A directory that can't be synced fails the next write.
	_ = a.target.disk.sync(host.DirAt(filepath.Dir(a.File)))
	found, sum, err := a.target.contents()
	if err != nil {
		return unexplained, err
	}
	a.record = record{Cluster: cluster, State: keeping}
	r, err := a.records.load()
	unwritten := !r.Done && sum == r.Replaces || r.wentBack() && sum == r.Left.Contents
	if len(found) > 0 && sum != r.Contents && !unwritten {
		unexplained = sum
	}
	if errors.Is(err, errDamaged) {
		a.Note("%v; starting afresh", err)
		return unexplained, nil
	} else if err != nil || r.Cluster != cluster || r.Object != a.Object { // The file may be new to this object.
		return unexplained, err
	}
	if a.record = r; r.copied() != nil {
		if a.good = a.records.loadCopy(*r.copied(), a.target.seen); sum == r.copied().Contents { // The copy may have become the file.
			a.good = found
		}
	}
	switch {
	case sum == r.Contents || r.Done && r.Version.Version == 0:
		a.contents, a.placed = found, r.Done
		if r.Version.Version > 0 {
			a.head = &offer{Version: r.Version, contents: found}
		}
	case r.wentBack() && (unwritten || len(found) == 0):
		a.contents, a.record.Done = a.good, false
	default: // The file may be newer than the record, so it stays as it is until the cluster has been asked.
		a.linked = unwritten && r.Runs == 0 && r.Waits == 0 // The link was tested with this very file.
		if a.record.fileChanged(); !unwritten {
			a.Note("%s does not hold %s, as this agent's record says: one of them was restored from a snapshot, or the file was edited", a.File, r.name())
		}
	}
	return unexplained, nil
}
