package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnExportConfirmsNoGuessAtItsContents(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, ca, history := c.admin(), c.Path("ca.pem"), filepath.Join(t.TempDir(), "history")
	old, head := file(t, []byte("pin = 1234")), file(t, []byte("pin = 5678"))
	sh.run(ok, "commit", "secret", old)
	sh.run(ok, "commit", "secret", head)
	sh.run(ok, "audit", "secret", "--export", history)
	sh.run(ok, "verify", history, "--ca", ca)
	verdict := sh.run(ok, "get", "secret", "--json")
	sh.with(verdict.stdout.String()).run(ok, "verify", "-", "--ca", ca, "--contents", head)
	sh.run(failed, "verify", history, "--ca", ca, "--contents", head).says("get --json", verdict.verdicts()[0].Receipt.Hash)
	verdicts := 0
	for line := range strings.Lines(textOf(history)) {
		if strings.Contains(line, `"outcome"`) {
			verdicts++
			sh.with(line).run(ok, "verify", "-", "--ca", ca)
			sh.with(line).run(failed, "verify", "-", "--ca", ca, "--contents", old)
			sh.with(line).run(failed, "verify", "-", "--ca", ca, "--contents", head)
		}
	}
	if verdicts != 2 {
		t.Errorf("the history has %d verdicts, want 2", verdicts)
	}
}
