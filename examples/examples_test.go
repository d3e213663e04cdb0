// Package examples holds programs that use the library. This test runs each, and compares what it prints with its comment.
package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/ledgerlocktest"
)

func TestProgramsPrintWhatTheirCommentsSay(t *testing.T) {
	cluster := ledgerlocktest.Start(t)
	promised := regexp.MustCompile(`(?s)// Output, the first time:\n//\n(.*?)package main`)
	for _, name := range []string{"first", "unknown", "restore", "pipeline", "signer"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want := promised.FindSubmatch(must.Get(os.ReadFile(filepath.Join(name, "main.go"))))[1]
			cmd := exec.Command("go", "run", "./"+name)
			cmd.Env = append(os.Environ(), "LEDGERLOCK_PROFILE="+cluster.AdminFile(), "XDG_STATE_HOME="+t.TempDir())
			got, err := cmd.CombinedOutput()
			if err != nil || string(got) != strings.ReplaceAll(string(want), "//\t", "") {
				t.Errorf("%v, after it printed:\n%s", err, got)
			}
		})
	}
}
