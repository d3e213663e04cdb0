package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnAuditSaysWhatItHasNotChecked(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"config": "one"})
	c.admin().run(ok, "audit", "--skip-contents").says("not checked: the contents of 1 version")
	if audit := c.admin().run(ok, "audit"); audit.said("not checked") {
		t.Error(audit)
	}
}
