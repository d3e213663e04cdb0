package e2e

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// useGrowth has a client use so much of its daily allowance that the shard logs it.
func (a *author) useGrowth() {
	limited := a.admin().enroll("limited", "--write", "limited/", "--valid-for", fixtureTerm)
	a.admin().run(ok, "quota", "limited", "--growth", "64KiB")
	limited.put("limited/config", string(make([]byte, 8<<10)))
	a.HasGrowth = true
}

// checkStoredGrowth looks in the stores of a stopped cluster, since no answer shows a growth that is over a day old.
func checkStoredGrowth(t *testing.T, dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*", folder.DataDir, "store", "shard-*"))) {
		s := must(openStore(path))
		values := must(s.ValuesAfter(store.GrowthPrefix, "", math.MaxInt))
		check(t, s.Close())
		for _, value := range values {
			growth := new(pb.Growth)
			if check(t, growth.UnmarshalVT(value.Data)); growth.PerDay == 64<<10 && growth.Used >= 8<<10 && growth.TimeMs > 0 {
				return
			}
		}
	}
	t.Error("no store has the client's growth")
}
