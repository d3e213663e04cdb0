package anchor_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestReadErrorsThatPassLeaveNoMark(t *testing.T) {
	r := newWitnessedRig(t, 3)
	r.life(1, 2)
	for _, s := range r.anchors[:2] {
		s.badReads = map[string]int{"witness": math.MaxInt}
		r.restart(s, s.disk)
	}
	r.RunFor(time.Minute)
	for _, s := range r.anchors[:2] {
		clear(s.badReads)
		r.restart(s, s.disk)
	}
	var broken error
	if !r.start().joins() {
		broken = errors.New("the node still waits, though the anchors can read their files again")
	}
	known.Issue(t, "passing-read-errors-mark-anchors", broken)
}
