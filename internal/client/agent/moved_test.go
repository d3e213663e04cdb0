//go:build unix

package agent

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAHookThatMovesItsFileAsideComesToAnEnd(t *testing.T) {
	// The first run waits until the agent has put the file back. A later one gives it two looks in which to do so.
	const aside = `f=$LEDGERLOCK_FILE; mv "$f" "$f.aside"
		if [ -e "$f.runs" ]; then sleep 2; else until [ -e "$f" ]; do sleep 0.1; done; fi
		printf x >>"$f.runs"; `
	for back, runs := range map[string]string{`mv "$f.aside" "$f"`: "x", `cp "$f.aside" "$f"`: "xx"} {
		a := offline(t, aside+back)
		for range 3 {
			a.lookAfterFile()
			must.Do(a.finish())
		}
		must.Equal(t, string(must.Get(os.ReadFile(a.File+".runs"))), runs)
		must.Equal(t, string(must.Get(os.ReadFile(a.File))), "one")
		must.Equal(t, a.record.Done && a.record.State == keeping, true)
	}
}

func TestAnEditThatKeepsTheFilesSizeAndTimeIsUndone(t *testing.T) {
	a := offline(t, "")
	a.lookAfterFile()
	written := must.Get(os.Stat(a.File)).ModTime()
	must.Do(os.WriteFile(a.File, []byte("two"), 0o600))
	must.Do(os.Chtimes(a.File, written, written))
	a.lookAfterFile()
	must.Equal(t, string(must.Get(os.ReadFile(a.File))), "one")
}
