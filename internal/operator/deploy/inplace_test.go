package deploy

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The witness is put beyond use by a directory in the way of its temporary file, as a full disk would do.
// So it stays the same from the copy to the restore, as it also does when an anchor is killed soon after the copy.
func TestAnAnchorNoticesThatItWasPutBackUnderTheSameWitness(t *testing.T) {
	for _, way := range []struct{ name, putBack string }{
		{"cp in place", "cp -a saved/. data"},
		{"cp of the records alone", "cp saved/records/promises-* data/records"},
		{"cp in place that deletes other files", "rm -f data/records/counter-*; cp -a saved/. data"},
		{"cp in place of a copy that missed the counter", "rm -f */records/counter-*; cp -a saved/. data"},
		{"rsync in place", "rsync -a --checksum --inplace --delete saved/ data"},
	} {
		onEachFileSystem(t, way.name, func(t *testing.T, r copyRig) {
			must.Equal(t, r.run(), true)
			r.shell("mkdir -p data/records/witness.tmp/full; cp -a data saved")
			must.Equal(t, r.run(), true)
			r.shell(way.putBack)
			must.Equal(t, r.run(), false)
		})
	}
}

// An older release leaves the counter behind, so only the witness can tell what was done to its data.
func TestTheWitnessCoversWhatAnOlderReleaseWrote(t *testing.T) {
	for name, putBack := range map[string]string{"older records": "cp saved/records/promises-* data/records", "no witness": "rm data/records/witness"} {
		onEachFileSystem(t, name, func(t *testing.T, r copyRig) {
			const leaveCounterBehind = "mv data/records/counter-* data/records/$(basename saved/records/counter-*)"
			must.Equal(t, r.run(), true)
			r.shell("cp -a data saved")
			must.Equal(t, r.run(), true)
			r.shell(leaveCounterBehind)
			must.Equal(t, r.run(), true)
			r.shell(leaveCounterBehind + "; " + putBack)
			must.Equal(t, r.run(), false)
		})
	}
}
