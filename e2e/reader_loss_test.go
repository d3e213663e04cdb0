package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAClientThatMayOnlyReadAcknowledgesALoss(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	a, reader := c.appliance("config"), c.admin().enroll("reader", "--read", "config")
	a.commit("kept")
	a.loseShardOf("other", func() {
		a.commit("lost")
		reader.holds("config", "lost")
	})
	reader.run(failed, "get", "config").says("--acknowledge-loss")
	reader.run(failed, "reconcile", "config").says("may not write")
	reader.run(ok, "reconcile", "config", "--acknowledge-loss").says("acknowledged", "at version 1")
	reader.holds("config", "kept")
}
