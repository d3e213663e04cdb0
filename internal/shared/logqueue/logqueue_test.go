package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func reporting(out io.Writer) (w *Writer) {
	w = New(out, func(bytes int) { fmt.Fprintln(w, "dropped", bytes) })
	return w
}

func TestAStoppedReaderCostsWholeLinesAndIsToldHowMany(t *testing.T) {
	const size, kept, extra = 1024, maxQueued / 1024, 10
	line := func(i int) string { return fmt.Sprintf("%*d\n", size-1, i) }
	reader, out := io.Pipe()
	w := reporting(out)
	for i := range kept + extra {
		must.Equal(t, must.Get(io.WriteString(w, line(i))), size)
	}
	lines := bufio.NewReader(reader)
	for i := range kept {
		must.Equal(t, must.Get(lines.ReadString('\n')), line(i))
	}
	must.Equal(t, must.Get(lines.ReadString('\n')), fmt.Sprintln("dropped", extra*size))
}

// flaky fails its first write.
type flaky struct {
	failed bool
	text   chan string
}

func (f *flaky) Write(p []byte) (int, error) {
	if !f.failed {
		f.failed = true
		return 0, syscall.EPIPE
	}
	f.text <- strings.TrimSpace(string(p))
	return len(p), nil
}

func TestWritingGoesOnAfterAFailure(t *testing.T) {
	out := &flaky{text: make(chan string, 2)}
	w := reporting(out)
	fmt.Fprintln(w, "lost")
	fmt.Fprintln(w, "kept")
	must.Equal(t, <-out.text+", "+<-out.text, "kept, dropped 5")
}

func TestSyncWaitsForAReaderButNotForEver(t *testing.T) {
	reader, out := io.Pipe()
	w := reporting(out)
	fmt.Fprintln(w, "last words")
	w.Sync()
	must.Equal(t, w.stalled, true)
	must.Equal(t, must.Get(bufio.NewReader(reader).ReadString('\n')), "last words\n")
}
