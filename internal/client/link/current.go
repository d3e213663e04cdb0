package link

import (
	"context"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// CurrentStatus is ClusterStatus, with a map that has every change that was confirmed before the call. It needs the control group.
func (p *Pool) CurrentStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	m, err := p.ChangeMap(ctx, new(pb.MapChange))
	if err != nil {
		return nil, err
	}
	return p.statusWithMap(ctx, m.GetVersion())
}

// CurrentStatusForOperator is CurrentStatus for a caller that may not ask the control group for its map.
// It goes by the newest map that any node reports while that group serves.
func (p *Pool) CurrentStatusForOperator(ctx context.Context) (*pb.ClusterStatus, error) {
	s, err := p.awaitStatus(ctx, "the control group does not answer", func(s *pb.ClusterStatus) bool { return s.GetKeyGeneration() != 0 })
	var newest uint64
	for _, node := range s.GetNodes() {
		newest = max(newest, node.GetKnownMap(), node.MapVersion)
	}
	if newest > s.GetMap().GetVersion() {
		return p.statusWithMap(ctx, newest)
	}
	return s, err
}

func (p *Pool) statusWithMap(ctx context.Context, version uint64) (*pb.ClusterStatus, error) {
	return p.awaitStatus(ctx, "the node has not heard of the latest map", func(s *pb.ClusterStatus) bool { return s.GetMap().GetVersion() >= version })
}

// awaitStatus asks until it gets a status that is wanted. Problem says what is wrong with any other.
func (p *Pool) awaitStatus(ctx context.Context, problem string, wanted func(*pb.ClusterStatus) bool) (*pb.ClusterStatus, error) {
	s, err := p.ClusterStatus(ctx)
	for pause := 5 * time.Millisecond; err == nil && !wanted(s); pause = min(2*pause, 250*time.Millisecond) {
		host.Sleep(ctx, p.rt, pause)
		if s, err = p.ClusterStatus(ctx); err != nil {
			err = fmt.Errorf("%s: %w", problem, err)
		}
	}
	return s, err
}
