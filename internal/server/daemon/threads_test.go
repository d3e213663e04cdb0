package daemon

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnAddedNodeGetsNoFewerThreadsForFillingItsHost(t *testing.T) {
	f := &folder.Folder{Map: new(pb.ClusterMap), Credentials: &pki.Credentials{Identity: pki.Identity{Role: pki.Node, Name: "node-6"}}}
	for n := 1; n <= 6; n++ {
		f.Map.Nodes = append(f.Map.Nodes, &pb.NodeInfo{Name: fmt.Sprint("node-", n), Address: fmt.Sprint("127.0.0.1:740", n)})
	}
	must.Equal(t, isCrowded(f, 3), true)
	must.Equal(t, isCrowded(f, 4), false)
	f.Map.Version = 1
	must.Equal(t, isCrowded(f, 3), false)
}

func TestASmallNodeThatIsHalfIdleNeedsNoRoundsUnlessItIsCrowded(t *testing.T) {
	roundAt := func(share, idle float64, threads int) time.Duration {
		return host.RoundFor(time.Millisecond, idle/spareUnit(share, threads))
	}
	must.Equal(t, roundAt(0.75, 0.375, leastThreads), 0)
	must.Equal(t, roundAt(1, 0.25, leastThreads), time.Millisecond)
	must.Equal(t, roundAt(8, 0.5, 8), time.Millisecond)
	must.Equal(t, roundAt(0.5, 0.5, 1), time.Millisecond)
}

func TestOnlyANodeWithAHostOfItsOwnGetsSpareThreads(t *testing.T) {
	must.Equal(t, busyThreads(4, 1), 4+spareThreads)
	must.Equal(t, busyThreads(4, 4), 4)
}
