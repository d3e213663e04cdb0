package bench

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASkewPutsEveryOtherObjectInTheHotShards(t *testing.T) {
	c := Defaults()
	must.Do(c.Skew.Set("2,6/8"))
	for i := range 100 {
		shard := proof.Locate(c.objectName(i))>>61 + 1
		must.Equal(t, shard == 2 || shard == 6, i%2 == 0)
	}
	for _, bad := range []string{"", "2", "0/8", "9/8", "1,2/2", "a/8", "1/99999"} {
		must.Equal(t, c.Skew.Set(bad), errSkew)
	}
}
