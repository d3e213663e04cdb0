package intent

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAReadersMemoryFollowsTheStateAndNotTheLog(t *testing.T) {
	const size = 256 << 10
	log := appendHeader(nil, Format, cluster, 1)
	for round := range 50 {
		for n := range 4 {
			log = change{key: key{object, id(n)}, saved: saved{request: request(round, size), sender: 1}}.appendTo(log)
		}
	}
	log = change{key: key{object, id(3)}}.appendTo(log)
	path := t.TempDir()
	check(t, os.WriteFile(filepath.Join(path, fileName), append(log, "a torn record"...), 0o600))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	d := openAt(t, path, asItIs)
	expectUnsettled(t, d, "[0 1 2]")
	runtime.ReadMemStats(&after)
	must.Equal(t, after.TotalAlloc-before.TotalAlloc < uint64(len(log)/4), true)
	must.Equal(t, bytes.Equal(must.Get(d.Load(ctx, object, id(1))), request(49, size)), true)
	must.Equal(t, d.log.end, int64(len(log)))
	must.Equal(t, d.logs.Load(), 1) // Its second read has known the log again.
}

func TestAClientThatClosesLeavesLittleGarbageHoweverManyIntentsItHas(t *testing.T) {
	const intents, size = 40, 32 << 10
	path := t.TempDir()
	d := openAt(t, path, asItIs)
	for n := range 8 * intents {
		check(t, d.Save(ctx, object, id(n%intents), request(n, size)))
	}
	prove(d, 1)
	check(t, d.Close())
	must.Equal(t, must.Get(os.Stat(filepath.Join(path, fileName))).Size() < 3*intents*size, true)
}
