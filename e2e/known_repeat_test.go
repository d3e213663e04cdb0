package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestARestoredStateDirectoryTakesNoLaterChangeForARepeat(t *testing.T) {
	t.Parallel()
	d, snapshot := newDoubter(t), t.TempDir()
	id := d.doubt(true, "a")
	check(t, os.CopyFS(snapshot, os.DirFS(d.state)))
	d.commit(ok, "a").commits(id, 1)
	d.put("a", "later")
	d.state = snapshot
	var broken error
	if d.commit(ok, "a").verdict("committed").ID == id {
		broken = errors.New("a new change has got the receipt of the earlier one")
	}
	known.Issue(t, "restored-state-revives-told-intent", broken)
}

// A power cut before the verdict was told can leave the same bytes.
func TestATruncatedStateLogTakesNoLaterChangeForARepeat(t *testing.T) {
	t.Parallel()
	d := newDoubter(t)
	id, log := d.doubt(true, "a"), filepath.Join(d.state, "intents.log")
	size := must(os.Stat(log)).Size()
	d.commit(ok, "a").commits(id, 1)
	d.put("a", "later")
	check(t, os.Truncate(log, size))
	var broken error
	if d.commit(ok, "a").verdict("committed").ID == id {
		broken = errors.New("a new change has got the receipt of the earlier one")
	}
	known.Issue(t, "restored-state-revives-told-intent", broken)
}
