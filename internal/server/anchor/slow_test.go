package anchor_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNodeJoinsThroughAnchorsThatAreSlowerThanItsTimeout(t *testing.T) {
	r := newRig(t, 3)
	for _, s := range r.anchors {
		s.disk.SyncTime = 4 * time.Second
	}
	n := r.start()
	must.Equal(t, r.RunUntil(3*time.Minute, func() bool { return n.record != nil }), true)
}
