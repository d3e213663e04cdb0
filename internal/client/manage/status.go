package manage

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ClusterStatus has a node ask every other about itself, and every group commit an entry. It is for admins.
// A node that is cut off would blame the others. So if it may be, the pool moves on, and returns the fullest view that it gets.
// The map in it is that node's copy, which may be old. CurrentStatus has the current one.
func ClusterStatus(ctx context.Context, p Pool) (*pb.ClusterStatus, error) {
	return fullestStatus(ctx, p, new(pb.ClusterStatusCall))
}

// TestedStatus is ClusterStatus, for which every node first tests its links. Unless check is 0, each also begins that check of its stores.
// A node that has stretched its time-outs still answers in half of the caller's time, with what it has by then.
func TestedStatus(ctx context.Context, p Pool, check uint64) (*pb.ClusterStatus, error) {
	call := &pb.ClusterStatusCall{TestLinks: true, Check: check}
	if deadline, limited := ctx.Deadline(); limited {
		call.WithinMs = uint32(min(max(deadline.Sub(p.Runtime().Now())/2, time.Millisecond), time.Hour).Milliseconds())
	}
	return fullestStatus(ctx, p, call)
}

func fullestStatus(ctx context.Context, p Pool, call *pb.ClusterStatusCall) (*pb.ClusterStatus, error) {
	best, err := askStatus(ctx, p, call)
	for asked := []string(nil); err == nil && mayBeCutOff(best) && p.LeaveCutOffNode(ctx, &asked); {
		other, err := askStatus(ctx, p, call)
		if err != nil {
			break
		}
		if !mayBeCutOff(other) || unreached(other) < unreached(best) {
			best = other
		}
	}
	return best, err
}

// mayBeCutOff reports whether a status is from a node that reaches neither the control group nor every other node.
func mayBeCutOff(s *pb.ClusterStatus) bool {
	const controlGroup = 0
	return !pb.ByID(s.GetShards(), controlGroup).GetServing() && unreached(s) > 0
}

func unreached(s *pb.ClusterStatus) (n int) {
	for _, node := range s.GetNodes() {
		if strings.HasPrefix(node.Problem, "unreachable") {
			n++
		}
	}
	return n
}

func askStatus(ctx context.Context, p Pool, call *pb.ClusterStatusCall) (*pb.ClusterStatus, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: call}})
	return reply.GetClusterStatus(), err
}

// CurrentStatus is ClusterStatus, with a map that has every change that was confirmed before the call. It needs the control group.
func CurrentStatus(ctx context.Context, p Pool) (*pb.ClusterStatus, error) {
	m, err := ChangeMap(ctx, p, new(pb.MapChange))
	if err != nil {
		return nil, err
	}
	return statusWithMap(ctx, p, m.GetVersion())
}

// CurrentStatusForOperator is CurrentStatus for a caller that may not ask the control group for its map.
// It goes by the newest map that any node reports while that group serves.
func CurrentStatusForOperator(ctx context.Context, p Pool) (*pb.ClusterStatus, error) {
	s, err := awaitStatus(ctx, p, "the control group does not answer", func(s *pb.ClusterStatus) bool { return s.GetKeyGeneration() != 0 })
	var newest uint64
	for _, node := range s.GetNodes() {
		newest = max(newest, node.GetKnownMap(), node.MapVersion)
	}
	if newest > s.GetMap().GetVersion() {
		return statusWithMap(ctx, p, newest)
	}
	return s, err
}

func statusWithMap(ctx context.Context, p Pool, version uint64) (*pb.ClusterStatus, error) {
	return awaitStatus(ctx, p, "the node has not heard of the latest map", func(s *pb.ClusterStatus) bool { return s.GetMap().GetVersion() >= version })
}

// awaitStatus asks until it gets a status that is wanted. Problem says what is wrong with any other.
func awaitStatus(ctx context.Context, p Pool, problem string, wanted func(*pb.ClusterStatus) bool) (*pb.ClusterStatus, error) {
	s, err := ClusterStatus(ctx, p)
	for pause := 5 * time.Millisecond; err == nil && !wanted(s); pause = min(2*pause, 250*time.Millisecond) {
		host.Sleep(ctx, p.Runtime(), pause)
		if s, err = ClusterStatus(ctx, p); err != nil {
			err = fmt.Errorf("%s: %w", problem, err)
		}
	}
	return s, err
}
