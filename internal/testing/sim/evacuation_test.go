package sim

import "testing"

func TestSegmentsAreEmptiedInAStorm(t *testing.T) {
	disasters(t, (*sim).shareDenseSegments, (*sim).aimAtEvacuations,
		"segments evacuated", "contents of children dropped", "aimed at: "+string(upkeepDone), "disks searched for old wraps")
}
