package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A technician speaks to the agent with empty files beside the kept file. So whoever may replace that file may hold it,
// needs no profile, and need not know the state directory. A hold outlasts a restart, and a restore of the state directory.
const (
	holdSuffix  = ".ledgerlock-hold"
	retrySuffix = ".ledgerlock-retry"
)

// Hold asks every holdPoll whether the agent has ended its step, for at most holdPatience.
const holdPoll, holdPatience = 10 * time.Millisecond, time.Minute

// Hold makes the agent leave a file alone until Release. It returns once the agent has ended any step that it began before the hold.
// It leaves a copy of the file, for an agent that starts after the edit.
func Hold(path string) error {
	t, err := findTarget(path)
	if err == nil {
		err = leaveMark(path, holdSuffix)
	}
	for end := time.Now().Add(holdPatience); err == nil && isBusy(t.path); time.Sleep(holdPoll) {
		if time.Now().After(end) {
			return fmt.Errorf("%s is held, but its agent has not finished writing it in %s: run this again before you edit it", t.path, holdPatience)
		}
	}
	if info, err := os.Stat(t.path); err == nil {
		t.isDir = info.IsDir()
	}
	if contents, sum, unread := t.contents(); err == nil && unread == nil && !sum.IsZero() && t.canRestore(contents) {
		_ = t.saveHeldCopy(contents) // A full disk must not prevent a hold. The agent can also fetch the contents.
	}
	return err
}

// beginStep comes before the agent writes the file or starts a command, which it may not do if the file is held.
// The agent shows that it is busy and then looks for a hold, and Hold takes the opposite order, so one of them sees the other.
// The caller calls end at least once.
func (t *target) beginStep() (end func(), held bool) {
	end, blocked := showBusy(t.path)
	return end, blocked || t.isMarked(holdSuffix)
}

// Retry makes the agent try the version that it has rejected again, if there is one.
func Retry(path string) error { return leaveMark(path, retrySuffix) }

// Release ends a hold, and reports whether there was one.
func Release(path string) (held bool, _ error) {
	t, err := findTarget(path)
	if err != nil {
		return false, err
	}
	if !t.isMarked(holdSuffix) {
		return false, t.checkKeptByItself()
	}
	return true, t.unmark(holdSuffix)
}

// IsKept reports whether a running agent is known to keep a file. Only Linux can tell.
func IsKept(path string) bool {
	t, err := findTarget(path)
	return err == nil && isClaimed(t.path)
}

func leaveMark(path, suffix string) error {
	t, err := findTarget(path)
	if err != nil {
		return err
	}
	if err := t.checkKeptByItself(); err != nil {
		return err
	}
	if info, err := os.Stat(t.path); err != nil && !isClaimed(t.path) {
		return fmt.Errorf("no agent keeps that file: %w", err)
	} else if err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return fmt.Errorf("%s is neither a regular file nor a directory", t.path)
	}
	for i, mark := range t.marks(suffix) {
		dir := host.DirAt(filepath.Dir(mark))
		f, err := dir.Create(filepath.Base(mark))
		if err == nil {
			err = errors.Join(f.Close(), dir.SyncDir())
		}
		if err != nil && i == 0 { // A link may lie in a directory that nobody can write.
			return err
		}
	}
	return nil
}

// checkKeptByItself refuses a path within a directory that an agent keeps, even if that agent is not running now.
func (t *target) checkKeptByItself() error {
	hasRecord := func(path string) bool { return exists(t.at(path).mirrorFile()) }
	dir := dirAbove(t.path, isClaimed)
	if dir == "" && !isClaimed(t.path) && !hasRecord(t.path) {
		dir = dirAbove(t.path, hasRecord)
	}
	if dir != "" {
		return fmt.Errorf("an agent keeps all of %s, so give that directory in the place of %s", dir, t.path)
	}
	return nil
}

// marks returns the places of a mark: beside the file, and beside a link to it, since an editor may replace the link by a file.
func (t *target) marks(suffix string) []string {
	named, err := host.Resolve(t.named)
	if err != nil || named == t.path {
		return []string{t.path + suffix}
	}
	return []string{t.path + suffix, named + suffix}
}

func (t *target) isMarked(suffix string) bool { return slices.ContainsFunc(t.marks(suffix), exists) }

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (t *target) unmark(suffix string) (err error) {
	for _, mark := range t.marks(suffix) {
		if exists(mark) {
			err = errors.Join(err, t.disk.remove(host.DirAt(filepath.Dir(mark)), filepath.Base(mark)))
		}
	}
	return err
}
