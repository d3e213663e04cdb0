package main

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARuleStartsFromTheWarmCacheAndAddsNothingToIt(t *testing.T) {
	warm := t.TempDir()
	must.Do(os.CopyFS(warm, fstest.MapFS{"00/sound": {Data: []byte("compiled")}}))
	own := must.Get(buildCache(warm))
	must.Equal(t, string(must.Get(os.ReadFile(filepath.Join(own, "00/sound")))), "compiled")
	must.Do(os.WriteFile(filepath.Join(own, "00/broken"), nil, 0o600))
	must.Equal(t, len(must.Get(os.ReadDir(filepath.Join(warm, "00")))), 1)
}
