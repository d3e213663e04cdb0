package e2e

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAdminLimitsWhatAnApplianceStores(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, sh := c.admin(), newShell(t, filepath.Join(t.TempDir(), "a1.toml"))
	admin.run(ok, "enroll", "a1", "--write", "a1/", "--out", sh.profile)
	var defaults struct {
		Live   int64 `json:"live_bytes"`
		Growth int64 `json:"growth_bytes_per_day"`
	}
	check(t, json.Unmarshal([]byte(admin.run(ok, "quota", "--json").stdout.String()), &defaults))
	if defaults.Live < 32<<20 || defaults.Live > 8<<30 || defaults.Growth != 2*defaults.Live {
		t.Fatalf("the defaults are %+v", defaults)
	}
	for _, bad := range []string{"", "0", "-1", "much", "99999EiB"} {
		admin.run(usage, "quota", "--live", bad)
	}
	sh.run(failed, "quota", "a1", "--live", "unlimited").says("permission denied")

	admin.run(ok, "quota", "a1", "--live", "150KiB").says("a1", "150 KiB")
	contents, id := file(t, incompressible(100<<10)), sh.newID()
	sh.run(ok, "commit", "a1/one", contents, "--id", id)
	second := []string{"commit", "a1/two", contents, "--id", sh.newID()}
	sh.run(unknown, second...).says("live bytes", "150 KiB")
	sh.run(ok, "delete", "a1/one")
	sh.run(ok, second...)
	sh.run(ok, "commit", "a1/one", contents, "--id", id)
	admin.run(ok, "commit", "a1/three", contents)
}

// Each node counts growth for itself, and a busy host can move the leadership at any time. So this cluster has one node.
// A request that is sent again counts again, so the limit has room for one commit alone.
func TestAdminLimitsHowFastAnApplianceGrows(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1, Shards: 1}).admin()
	sh := admin.enroll("a1", "--write", "a1/")
	admin.run(ok, "quota", "a1", "--live", "150KiB", "--growth", "180KiB").says("a1", "150 KiB", "180 KiB")
	contents, id := file(t, incompressible(100<<10)), sh.newID()
	sh.run(ok, "commit", "a1/one", contents, "--id", id)
	refused := sh.run(unknown, "commit", "a1/one", contents, "--json").says("growth limit of 180 KiB a day").verdict("unknown")
	sh.run(closed, "resolve", "a1/one", refused.ID)
	sh.run(ok, "delete", "a1/one")
	second := []string{"commit", "a1/two", contents, "--id", sh.newID()}
	sh.run(unknown, second...).says("growth limit of 180 KiB a day")
	sh.run(ok, "commit", "a1/one", contents, "--id", id)
	admin.run(ok, "commit", "a1/three", contents)

	admin.run(ok, "quota", "a1", "--growth", "unlimited").says("150 KiB", "unlimited")
	sh.run(ok, second...)
}
