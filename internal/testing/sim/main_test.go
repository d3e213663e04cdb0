package sim

import (
	"flag"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		seedsPerProcessor = min(seedsPerProcessor, 8)
	}
	spread.Main(m, "TestALossMeetsAChangeOfRootKey", "TestALossIsAcceptedFromAnArchive", "TestALossIsAccepted", "TestRepairAcrossTwoChangesOfMembers")
}
