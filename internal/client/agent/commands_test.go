//go:build unix

package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// offline returns a driver that runs real commands, and has no cluster.
// No test of this file may run in parallel, since an agent reaps every child of the process.
func offline(t *testing.T, hook string) *driver {
	d := &driver{
		Config: Config{Hook: hook, HookTimeout: time.Minute, HookOutput: io.Discard, Installed: func(Version) {}, Note: t.Logf},
		source: new(headGiver), reporter: new(reporter), checkRunner: new(runner), hookRunner: new(runner),
		target: must.Get(findTarget(filepath.Join(t.TempDir(), "config"))),
	}
	d.File, d.records = d.target.path, must.Get(openRecords(t.TempDir(), "cluster", "config", &d.target))
	t.Cleanup(func() { d.records.close(); d.claim.release() })
	d.handle(t.Context(), must.Get(d.open()))
	return d
}

func (d *driver) give(t *testing.T, number ledgerlock.Version, contents string) {
	head := ledgerlock.Head{Version: number, Hash: ledgerlock.Hash{byte(number)}}
	d.offer = &offer{version: version{Head: head}, contents: []byte(contents)}
	d.source.(*headGiver).newest = head
	d.poll(t.Context())
	d.asking.Wait()
	d.poll(t.Context())
}

// headGiver answers the only question that an agent asks before a plain install.
type headGiver struct {
	follower
	newest ledgerlock.Head
}

func (h *headGiver) readHead(context.Context) (ledgerlock.Head, error) { return h.newest, nil }

func TestAHookThatMovesItsFileAsideComesToAnEnd(t *testing.T) {
	// The first run waits until the agent has put the file back. A later one gives it two looks in which to do so.
	const aside = `f=$LEDGERLOCK_FILE; mv "$f" "$f.aside"
		if [ -e "$f.runs" ]; then sleep 2; else until [ -e "$f" ]; do sleep 0.1; done; fi
		printf x >>"$f.runs"; `
	for back, runs := range map[string]string{`mv "$f.aside" "$f"`: "x", `cp "$f.aside" "$f"`: "xx"} {
		d := offline(t, aside+back)
		d.give(t, 1, "one")
		must.Equal(t, string(must.Get(os.ReadFile(d.File+".runs"))), runs)
		must.Equal(t, string(must.Get(os.ReadFile(d.File))), "one")
		must.Equal(t, d.state.Done && d.state.wanted().Status == good, true)
	}
}

func TestAnEditThatKeepsTheFilesSizeAndTimeIsUndone(t *testing.T) {
	d := offline(t, "")
	d.give(t, 1, "one")
	written := must.Get(os.Stat(d.File)).ModTime()
	must.Do(os.WriteFile(d.File, []byte("two"), 0o600))
	must.Do(os.Chtimes(d.File, written, written))
	d.poll(t.Context())
	must.Equal(t, string(must.Get(os.ReadFile(d.File))), "one")
}

func TestTheFileIsPutBackWhileTheHookWaitsForItsNextTry(t *testing.T) {
	const count = `printf x >>"$LEDGERLOCK_FILE.runs"; `
	for hook, runs := range map[string]string{"false": "xx", `echo edited >"$LEDGERLOCK_FILE"; false`: "x"} {
		d := offline(t, count+hook)
		d.give(t, 1, "one")
		must.Equal(t, string(must.Get(os.ReadFile(d.File))), "one")
		if hook == "false" { // No timer ends, so only the put-back can hurry the hook.
			must.Do(os.Remove(d.File))
			d.handle(t.Context(), d.look())
		}
		must.Equal(t, string(must.Get(os.ReadFile(d.File))), "one")
		must.Equal(t, string(must.Get(os.ReadFile(d.File+".runs"))), runs)
	}
}

func TestAVersionThatIsWithdrawnWhileItsWriteFailsIsNeverWritten(t *testing.T) {
	d := offline(t, "")
	d.give(t, 1, "one")
	d.target.disk = &volatileDisk{dirs: map[string]*volatileDir{}, moment: func(string) {}, full: true}
	d.give(t, 2, "lost")
	must.Equal(t, d.state.failures[admissionPause], 1)
	d.target.disk = realDisk{}
	d.handle(t.Context(), timerEnded(admissionPause))
	d.asking.Wait()
	d.source.(*headGiver).withdraw()
	d.handle(t.Context(), (<-d.questions[forOthers].answer).answered) // The loss has come since the last poll.
	must.Equal(t, string(must.Get(os.ReadFile(d.File))), "one")
	must.Equal(t, d.state.Done, true)
}

// withNeighbours returns a driver whose file has neighbours of each kind, and a function that reads them all.
func withNeighbours(t *testing.T) (d *driver, all func() string) {
	d = offline(t, "")
	dir, elsewhere := filepath.Dir(d.File), t.TempDir()
	must.Do(os.Mkdir(dir+"/conf.d", 0o700))
	paths := []string{dir + "/beside", dir + "/conf.d/below.conf", elsewhere + "/far", d.File}
	for i, path := range paths {
		must.Do(os.WriteFile(path, []byte{'a' + byte(i)}, 0o600))
	}
	for name, to := range map[string]string{"absolute": d.File, "conf.d/relative": "../config", "out": paths[2], "outs": elsewhere, "conf.d/loop": dir, "broken": "/no/such"} {
		must.Do(os.Symlink(to, filepath.Join(dir, name)))
	}
	d.contents[ledgerlock.Hash{2}] = []byte("N")
	return d, func() (text string) {
		for _, path := range paths {
			text += string(must.Get(os.ReadFile(path)))
		}
		return fmt.Sprint(text, len(must.Get(os.ReadDir(dir))), len(must.Get(os.ReadDir(elsewhere))))
	}
}

func TestTheCheckFindsTheFilesNeighboursHoweverItLooksForThem(t *testing.T) {
	for _, path := range []string{`"$1"`, `"$(realpath "$1")"`} {
		d, all := withNeighbours(t)
		before := all()
		d.Check = `cd "$(dirname ` + path + `)"; test "$(cat beside conf.d/*.conf conf.d/../beside out outs/far absolute conf.d/relative conf.d/loop/config "$1")" = abaccNNNN`
		must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
		must.Equal(t, all(), before)
	}
}

func TestACheckThatWritesBesideItsFileChangesNothing(t *testing.T) {
	d, all := withNeighbours(t)
	before := all()
	d.Check = `set -e; cd "$(dirname "$(realpath "$1")")"
		for f in "$1" beside conf.d/below.conf out outs/far outs/new absolute conf.d/relative conf.d/loop/beside ../above new; do : >"$f"; done
		rm -r conf.d/* outs/*; chmod 0 conf.d`
	must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
	must.Equal(t, all(), before)
}

func TestTheCheckFindsWhatLiesAboveTheFilesDirectory(t *testing.T) {
	d, _ := withNeighbours(t)
	above := filepath.Dir(filepath.Dir(d.File))
	must.Do(os.WriteFile(above+"/other.conf", []byte("o"), 0o600))
	d.Check = fmt.Sprintf(`cd "$(dirname "$1")"; test "$(cat ../*.conf ../../%s/*.conf ../%s/config)" = ooN`, filepath.Base(above), filepath.Base(filepath.Dir(d.File)))
	must.Equal(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), nil)
}

func TestACopyThatLacksANeighbourFailsTheCheck(t *testing.T) {
	d, _ := withNeighbours(t)
	large := filepath.Dir(d.File) + "/a.log"
	must.Do(errors.Join(os.WriteFile(large, nil, 0o600), os.Truncate(large, maxNeighbourBytes+1)))
	d.Check = "true"
	must.Fail(t, d.runCheck(t.Context(), entry{Contents: ledgerlock.Hash{2}}), "would lack "+large)
}
