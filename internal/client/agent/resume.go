package agent

import (
	"cmp"
	"errors"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// resume takes up where the last agent stopped. It needs no cluster.
func (a *agent) resume(cluster string) error {
	// An agent that was killed may have come only as far as a rename. A directory that can't be synced fails the next write.
	for _, dir := range []string{filepath.Dir(a.File), a.target.folder()} {
		if exists(dir) {
			_ = a.target.disk.sync(host.DirAt(dir))
		}
	}
	found, sum, err := a.target.contents()
	if err != nil {
		return err
	}
	a.record, a.headDue = record{Cluster: cluster, State: keeping}, time.Now().Add(contactTimeout)
	r, err := a.records.load()
	if errors.Is(err, errDamaged) {
		a.Note("%v; starting afresh", err)
		return nil
	} else if err != nil || r.Cluster != cluster || r.Object != a.Object { // The file may be new to this object.
		return err
	}
	a.mirrored = r.Serial > 0 && a.target.loadMirror().Serial == r.Serial
	a.lastTest = time.Now().Add(cmp.Or(a.ConfirmWithin, r.Within))
	if r.awaitsLastTest() && !a.mirrored { // The record may be from a snapshot.
		r.endTests()
	} else if r.Doubted {
		a.vouched = -1
	}
	if a.record = r; r.File != a.File {
		a.target.former = r.File
	}
	unwritten := !r.Done && sum == r.Replaces || r.wentBack() && sum == r.Left.Contents
	if good := r.copied(); good != nil {
		if a.good = a.findCopy(good.Contents); sum == good.Contents { // The copy may have become the file.
			a.good = found
		} else if a.good == nil && (sum == r.Contents || unwritten || len(found) == 0) { // Otherwise the state directory may be from a snapshot.
			a.good = a.target.readCopy(a.records.oldCopy(), good.Contents)
		}
	}
	if sum == r.Contents {
		if a.contents, a.placed = found, r.Done; r.Version.Version > 0 {
			a.head = &offer{Version: r.Version, contents: found}
		}
		return nil
	}
	// A copy beside the file shows that the record is no older than the file. Without one, the file stays until the cluster has been asked.
	a.contents, a.edited = a.findCopy(r.Contents), true
	a.linked = unwritten && r.Runs == 0 && r.Waits == 0 // The link was tested with this very file.
	if a.record.fileChanged(); !unwritten {
		a.Note("%s does not hold %s, as this agent's record says: one of them was restored from a snapshot, or the file was edited", a.File, r.name())
	}
	return nil
}

// findCopy also looks where a link led before. If the file is gone, it takes the file's access from the copy, which has the same.
func (a *agent) findCopy(sum ledgerlock.Hash) []byte {
	t, path := &a.target, a.target.likeliestCopy(sum)
	if t.former != "" && !exists(path) {
		path = t.at(t.former).likeliestCopy(sum)
	} else if t.seen == nil {
		t.takeAccess(path)
	}
	return t.readCopy(path, sum)
}

func (t *target) likeliestCopy(sum ledgerlock.Hash) string {
	if !exists(t.copyFile(sum)) && t.readCopy(t.heldCopy(), sum) != nil {
		return t.heldCopy()
	}
	return t.copyFile(sum)
}
