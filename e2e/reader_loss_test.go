package e2e

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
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

func TestReconcileGetsPastALostVersionOfWhichOnlyItsCursorIsLeft(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	a, sh := c.appliance("config"), c.admin()
	sh.put("config", "kept")
	a.loseShardOf("other", func() {
		sh.put("config", "lost")
		lost, path := must(a.operator.Head(patient(t), "config")).Hash, filepath.Join(sh.state, "intents.log")
		log := must(os.ReadFile(path))
		// A slow command stores its head more than once. The cursor comes last.
		for bytes.Count(log, lost[:]) > 1 {
			log[bytes.Index(log, lost[:])] ^= 1
		}
		check(t, os.WriteFile(path, log, 0o600))
	})
	sh.run(failed, "reconcile", "config").says("--acknowledge-loss")
	sh.run(ok, "reconcile", "config", "--acknowledge-loss").says("lacks the version 2", "committed", "at version 1")
	if again := sh.run(ok, "reconcile", "config"); again.said("committed") {
		t.Errorf("it has listed a version again: %s", again)
	}
}

func TestAGatewayAcknowledgesItsListingsLossOnAnObjectOfAnyShard(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 2})
	a, app := c.appliance("config"), c.admin().enroll("app", "--read", "site/")
	shardOf := func(object string) uint32 { return must(a.operator.Put(patient(t), object, nil)).Receipt.Shard }
	elsewhere := "site/x"
	for shardOf(elsewhere) == shardOf("other") {
		elsewhere += "x"
	}
	a.loseShardOf("other", func() {})
	g := app.gateway(socketPath(t))
	g.curl("/v1/objects?prefix=site/").is(http.StatusServiceUnavailable, `"lost"`)
	g.curl("/v1/acknowledge/"+elsewhere, "-X", "POST").is(http.StatusOK, "any object")
	g.curl("/v1/objects?prefix=site/").is(http.StatusOK)
	g.curl("/v1/acknowledge/"+elsewhere, "-X", "POST").is(http.StatusOK, `"acknowledged":[]`)
}

func TestARunningGatewayIsToldOnceOfALossThatACommandHasAcknowledged(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	a, sh := c.appliance("config"), c.admin()
	g := sh.gateway(socketPath(t))
	a.commit("kept")
	a.loseShardOf("other", func() { g.put("config", g.newID(), "lost").is(http.StatusOK) })
	sh.run(ok, "reconcile", "config", "--acknowledge-loss").says("had proof of version 2")
	sh.put("config", "another's")
	g.curl("/v1/objects/config").is(http.StatusServiceUnavailable, `"lost"`)
	g.curl("/v1/objects/config").is(http.StatusOK, "another's")
}
