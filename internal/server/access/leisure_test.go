package access

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyTheNoticesOfTheNextGenerationAreSpreadOut(t *testing.T) {
	const fleet, period = 15000, 10 * time.Minute
	must.Equal(t, burstFor(fleet, rotationLeisure(7, 7, period)), 10)
	must.Equal(t, burstFor(fleet, rotationLeisure(7, 8, period)), mostBurst)
	must.Equal(t, burstFor(fleet, rotationLeisure(7, 7, 2*time.Second)), 30)
	must.Equal(t, burstFor(100*fleet, rotationLeisure(7, 7, period)), mostBurst)
	must.Equal(t, burstFor(1, rotationLeisure(7, 7, period)), leastBurst)
}
