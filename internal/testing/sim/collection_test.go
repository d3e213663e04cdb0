package sim

import "testing"

func TestShortRetentionsBesideBackupsAndRepairs(t *testing.T) {
	disasters(t, (*sim).retainBriefly, (*sim).startReshaper, "slow copies")
}
