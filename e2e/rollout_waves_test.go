package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestRolloutKeepsAHotfixOutsideItsFirstWavesPrefix(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{"wider": "s/", "beside it": "s/us/"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Nodes: 1})
			c.commitAll(map[string]string{"s/eu/1": "old", "s/us/1": "old", "s/us/2": "old"})
			id := c.admin().newID()
			c.admin().with("new").run(ok, "rollout", "-", "--prefix", "s/eu/", "--id", id)
			c.commitAll(map[string]string{"s/us/1": "hotfix", "s/us/3": "created later"})

			c.admin().with("new").run(closed, "rollout", "-", "--prefix", second, "--id", id, "--json").
				reports(map[string]any{"moved_objects": []string{"s/us/1", "s/us/3"}})
			c.holds(map[string]string{"s/eu/1": "new", "s/us/1": "hotfix", "s/us/2": "new", "s/us/3": "created later"})
			c.admin().with("edited").run(reused, "rollout", "-", "--prefix", second, "--id", id, "--json").reports(map[string]any{"contents_changed": true})
		})
	}
}

// The heads that a narrow wave records for its neighbours are no proof that the ID was unused on them until then.
func TestANarrowWaveDoesNotVouchForARolloutWithNoRecord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"s/eu/1": "old", "s/us/1": "old", "s/us/2": "old"})
	sh := c.admin()
	id := sh.newID()
	sh.with("new").run(ok, "commit", "s/us/1", "-", "--id", id)
	c.commitAll(map[string]string{"s/us/2": "hotfix"})
	sh.with("new").run(ok, "rollout", "-", "--prefix", "s/eu/", "--id", id)
	sh.with("new").run(failed, "rollout", "-", "--prefix", "s/", "--id", id).says("no record")
	c.holds(map[string]string{"s/eu/1": "new", "s/us/1": "new", "s/us/2": "hotfix"})
}
