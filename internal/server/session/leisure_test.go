package session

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

func TestABusyNodePutsOffOnlyTheNoticesThatHaveTimeLeft(t *testing.T) {
	const fleet, within = 16000, 2 * time.Second
	must.Equal(t, aheadOfSchedule(fleet/4, fleet, within/2, within), true)
	must.Equal(t, aheadOfSchedule(fleet/4-1, fleet, within/2, within), false)
	must.Equal(t, aheadOfSchedule(fleet-1, fleet, within, within), false)
	must.Equal(t, aheadOfSchedule(fleet-1, fleet, 0, rotationLeisure(7, 8, time.Minute)), false)
}
