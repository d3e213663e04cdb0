package e2e

import (
	"encoding/json"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestARestoreKeepsARevocationThatNeverFinished(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 5, Shards: 5})
	first, backup := c.admin(), t.TempDir()
	first.enroll("a1", "--write", "a1/")
	first.run(ok, "backup", "create", backup)
	status := must(c.client().Admin().Status(patient(t)))
	var gone []string // These are two of a shard's nodes, of which the control group can spare one.
	for _, s := range status.Shards[1:] {
		for i, r := range s.Replicas {
			if !slices.ContainsFunc(status.Shards[0].Replicas, func(other admin.ReplicaStatus) bool { return other.Node == r.Node }) {
				gone = []string{r.Node, s.Replicas[(i+1)%len(s.Replicas)].Node}
			}
		}
	}
	c.each(gone, c.Kill)
	revoke := first.spawn("revoke", "a1", "--timeout", "1h")
	eventually(t, "the revocation is recorded", func() bool { list := first.spawn("revocations"); list.code(); return list.said("a1") })
	check(t, revoke.Signal(syscall.SIGINT))
	revoke.exits(unknown)
	c.each(slices.DeleteFunc(c.Machines(), func(name string) bool { return slices.Contains(gone, name) }), c.Kill)

	restored := first.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys")).admin()
	restored.run(ok, "revocations").says("a1")

	// New IDs are dated 11 minutes ahead by now. A revocation is not.
	restored.put("config", "so that the floor is known")
	restored.run(ok, "revoke", "a1")
	var shown struct {
		At time.Time `json:"revoked_at"`
	}
	check(t, json.Unmarshal([]byte(restored.run(ok, "revocations", "--json").stdout.String()), &shown))
	if ahead := time.Until(shown.At); ahead > time.Minute {
		t.Errorf("the revocation is dated %s ahead", ahead)
	}
}
