package cluster

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func onProcessors(machine string, first, last, cores uint32) *pb.NodeCapacity {
	report := &pb.NodeCapacity{Machine: machine, Cores: cores}
	for number := first; number <= last; number++ {
		report.Processors = append(report.Processors, number)
	}
	return report
}

func TestSharedCoresCountOnce(t *testing.T) {
	for name, c := range map[string]struct {
		reports []*pb.NodeCapacity
		cores   uint32
	}{
		"machines of their own": {[]*pb.NodeCapacity{onProcessors("a", 0, 3, 4), onProcessors("b", 0, 3, 4)}, 8},
		"one core for all":      {[]*pb.NodeCapacity{onProcessors("a", 5, 5, 1), onProcessors("a", 5, 5, 1)}, 1},
		"overlapping sets":      {[]*pb.NodeCapacity{onProcessors("a", 0, 3, 4), onProcessors("a", 2, 5, 4)}, 6},
		"quotas on a host":      {[]*pb.NodeCapacity{onProcessors("a", 0, 63, 2), onProcessors("a", 0, 63, 3)}, 5},
	} {
		if got := sumCapacities(c.reports).Cores; got != c.cores {
			t.Errorf("%s: %d cores, want %d", name, got, c.cores)
		}
	}
}

func TestRecordedCapacityIsSteady(t *testing.T) {
	all := []*pb.NodeCapacity{onProcessors("a", 0, 3, 4), onProcessors("b", 0, 3, 4), onProcessors("c", 0, 3, 4)}
	narrow := []*pb.NodeCapacity{all[0], all[1], all[2].CloneVT()}
	narrow[2].PacketsPerSecond = 1000
	large, limited := &pb.Capacity{Clients: 120000, Cores: 12}, &pb.Capacity{Clients: 1000, Cores: 12, PacketsPerSecond: 1000}
	for name, c := range map[string]struct {
		recorded *pb.Capacity
		clients  uint64
		reports  []*pb.NodeCapacity
		nodes    int
		want     *pb.Capacity
	}{
		"a small fleet":                    {nil, 200, all, 3, nil},
		"a small fleet on a thin network":  {nil, 1000, narrow, 3, limited},
		"a fleet that needs several cores": {nil, 60000, all, 3, &pb.Capacity{Clients: 60000, Cores: 12}},
		"a few names go":                   {large, 118000, all, 3, nil},
		"many names go":                    {large, 110000, all, 3, &pb.Capacity{Clients: 110000, Cores: 12}},
		"a node is down":                   {large, 120000, all[:2], 3, nil},
		"the fleet grows meanwhile":        {large, 150000, all[:2], 3, &pb.Capacity{Clients: 150000, Cores: 12}},
		"a node is removed":                {large, 120000, all[:2], 2, &pb.Capacity{Clients: 120000, Cores: 8}},
		"the node with the limit is down":  {limited, 1000, narrow[:2], 3, nil},
		"the limit is lifted":              {limited, 1000, all, 3, &pb.Capacity{Clients: 1000, Cores: 12}},
	} {
		if got := nextCapacity(c.recorded, c.clients, c.reports, c.nodes); !got.EqualVT(c.want) {
			t.Errorf("%s: records %v, want %v", name, got, c.want)
		}
	}
}

func TestGapAndDepthFollowTheCapacity(t *testing.T) {
	for _, c := range []struct {
		capacity *pb.Capacity
		want     pb.Tries
	}{
		{nil, pb.Tries{GapMs: 1400, Depth: pb.FullDepth}},
		{&pb.Capacity{Clients: 200, Cores: 1}, pb.Tries{GapMs: 1400, Depth: pb.FullDepth}},
		{&pb.Capacity{Clients: 60000, Cores: 12}, pb.Tries{GapMs: 1400, Depth: 1}},
		{&pb.Capacity{Clients: 60000, Cores: 12, PacketsPerSecond: 1e6}, pb.Tries{GapMs: 1400, Depth: pb.FullDepth}},
		{&pb.Capacity{Clients: 72000, Cores: 12, PacketsPerSecond: 1e6}, pb.Tries{GapMs: 1700, Depth: pb.FullDepth}},
		{&pb.Capacity{Clients: 73000, Cores: 12, PacketsPerSecond: 1e6}, pb.Tries{GapMs: 1700, Depth: pb.FullDepth - 1}},
		{&pb.Capacity{Clients: 119000, Cores: 12}, pb.Tries{GapMs: 2800, Depth: 1}},
		{&pb.Capacity{Clients: 120000, Cores: 12}, pb.Tries{GapMs: 2800}},
		{&pb.Capacity{Clients: 12000, Cores: 1}, pb.Tries{GapMs: 3400}},
		{&pb.Capacity{Clients: 8000, Cores: 2, PacketsPerSecond: 10000}, pb.Tries{GapMs: 3200}},
		{&pb.Capacity{Clients: 1 << 24, Cores: 2, PacketsPerSecond: 1}, pb.Tries{GapMs: 60000}},
	} {
		if got := c.capacity.Tries(); got != c.want {
			t.Errorf("%v: %+v, want %+v", c.capacity, got, c.want)
		}
	}
}
