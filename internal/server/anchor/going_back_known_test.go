package anchor_test

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestACopyFromBeforeARunOfTheFirstReleaseIsNoticed(t *testing.T) {
	r := newWitnessedRig(t, 1)
	s, witnessed := r.anchors[0], r.witnessed
	s.process.Kill()
	saved := s.disk.Copy()

	r.witnessed = nil // Like the first release, it then leaves the witness and the counter alone.
	r.restart(s, s.disk)
	r.life(1, 2)
	s.process.Kill()

	r.witnessed = witnessed
	r.putBackInPlace(s, saved)
	var broken error
	if n := r.start(); n.joins() && n.record.Promises[0].Term < 2 {
		broken = fmt.Errorf("the node has anchored term 2, and starts from term %d", n.record.Promises[0].Term)
	}
	known.Issue(t, "copy-over-first-release-anchor", broken)
}
