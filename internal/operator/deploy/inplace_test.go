package deploy

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheWitnessShowsOlderRecordsAndItsOwnLoss(t *testing.T) {
	for name, putBack := range map[string]string{"older records": "cp saved/records/promises-* data/records", "no witness": "rm data/records/witness"} {
		onEachFileSystem(t, name, func(t *testing.T, r copyRig) {
			must.Equal(t, r.run(), true)
			r.shell("cp -a data saved")
			must.Equal(t, r.run(), true)
			r.shell(putBack)
			must.Equal(t, r.run(), false)
		})
	}
}
