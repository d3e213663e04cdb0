package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAPrefixWatchDoesNotContinueALineThatWasCutShort(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	const cut = `{"object":"a","ver`
	path, cursor := file(t, []byte(cut)), filepath.Join(t.TempDir(), "cursor")
	out := must(os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0))
	defer out.Close()
	for _, contents := range []string{"one", "two"} {
		admin.put("a", contents)
		watch := exec.CommandContext(patient(t), must(local.Binary()),
			"watch", "--prefix", "a", "--cursor", cursor, "--once", "--json", "--profile", admin.profile, "--state", t.TempDir())
		watch.Stdout = out
		check(t, watch.Run())
	}
	if lines := strings.Split(strings.TrimSuffix(textOf(path), "\n"), "\n"); len(lines) != 3 || lines[0] != cut {
		t.Errorf("want the cut line, and one for each version: %q", lines)
	}
}
