//go:build unix

package agent

import (
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// offline returns an agent that has yet to write its version, and has no cluster.
// No test of this file may run in parallel, since an agent reaps every child of the process.
func offline(t *testing.T, hook string) *agent {
	a := &agent{
		Config: Config{Hook: hook, HookTimeout: time.Minute, HookOutput: io.Discard, Installed: func(Version) {}, Note: t.Logf},
		source: new(follower), reporter: new(reporter), checkRunner: new(runner), hookRunner: new(runner),
		target: must.Get(findTarget(filepath.Join(t.TempDir(), "config"))),
	}
	a.records, a.contents = must.Get(openRecords(t.TempDir(), &a.target)), []byte("one")
	a.record.Version.Version, a.record.Contents, a.record.State = 1, sha256.Sum256(a.contents), trying
	t.Cleanup(func() { a.records.close(); a.claim.release() })
	return a
}

func TestTheFileIsPutBackWhileTheHookWaitsForItsNextTry(t *testing.T) {
	for hook, hurried := range map[string]bool{"false": true, `echo edited >"$LEDGERLOCK_FILE"; false`: false} {
		a := offline(t, hook)
		a.steps.pause = maxPause
		a.lookAfterFile()
		a.attempt(&a.steps, a.finish)
		must.Equal(t, time.Until(a.steps.due) > maxPause/2, true)

		must.Do(os.Remove(a.File))
		a.lookAfterFile()
		must.Equal(t, string(must.Get(os.ReadFile(a.File))), "one")
		must.Equal(t, a.steps.due.IsZero(), hurried)
	}
}

func TestAVersionThatIsWithdrawnWhileItsWriteFailsIsNeverWritten(t *testing.T) {
	a := offline(t, "")
	a.lookAfterFile()
	must.Do(a.finish())
	a.head, a.target.disk = &offer{Version: Version{Head: ledgerlock.Head{Version: 2}}, contents: []byte("lost")}, &volatileDisk{full: true}
	a.advance(t.Context())
	must.Equal(t, a.admissions.pause, lookEvery)
	a.target.disk, a.admissions = realDisk{}, retry{}
	a.source.(*follower).withdraw()
	a.advance(t.Context())
	must.Equal(t, string(must.Get(os.ReadFile(a.File))), "one")
	must.Equal(t, a.record.Done, true)
}
