package link

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Ask is Call, with an error for any status but OK. That comes with the reply.
func (p *Pool) Ask(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	reply, err := p.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, StatusError(reply)
}

// ClusterStatus has a node ask every other about itself, and every group commit an entry. It is for admins.
// A node that is cut off would blame the others. So if it may be, the pool moves on, and returns the fullest view that it gets.
// The map in it is that node's copy, which may be old. CurrentStatus has the current one.
func (p *Pool) ClusterStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	return p.fullestStatus(ctx, new(pb.ClusterStatusCall))
}

// TestedStatus is ClusterStatus, for which every node first tests its links. Unless check is 0, each also begins that check of its stores.
// A node that has stretched its time-outs still answers in half of the caller's time, with what it has by then.
func (p *Pool) TestedStatus(ctx context.Context, check uint64) (*pb.ClusterStatus, error) {
	call := &pb.ClusterStatusCall{TestLinks: true, Check: check}
	if deadline, limited := ctx.Deadline(); limited {
		call.WithinMs = uint32(min(max(deadline.Sub(p.rt.Now())/2, time.Millisecond), time.Hour).Milliseconds())
	}
	return p.fullestStatus(ctx, call)
}

func (p *Pool) fullestStatus(ctx context.Context, call *pb.ClusterStatusCall) (*pb.ClusterStatus, error) {
	best, err := p.askStatus(ctx, call)
	for asked := []string(nil); err == nil && mayBeCutOff(best) && p.moveOn(ctx, &asked); {
		other, err := p.askStatus(ctx, call)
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

var errCutOff = errors.New("the node cannot reach the control group")

// moveOn adds the main connection's node to those that have been asked, and reports whether it has soon found another.
func (p *Pool) moveOn(ctx context.Context, asked *[]string) bool {
	const maxAsked = 3
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.main == nil || len(*asked)+1 == maxAsked {
		return false
	}
	*asked = append(*asked, p.main.node)
	signal, timeout := p.rt.NewSignal(), 2*p.timing.handshake(false)
	w := &Call{wake: signal}
	p.search.moves++ // The search then tries the addresses that it has learned, too.
	if p.distrust(p.main, errCutOff); p.lacksMain() {
		p.waitForMain(w)
		p.unlocked(func() { signal.Wait(ctx, timeout) })
		p.stopWaiting(w)
	}
	return p.main != nil && !slices.Contains(*asked, p.main.node)
}

func (p *Pool) askStatus(ctx context.Context, call *pb.ClusterStatusCall) (*pb.ClusterStatus, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: call}})
	return reply.GetClusterStatus(), err
}

// ChangeMap has the control group make an admin's change, which may be nil, and returns the map after it.
// A refusal is ErrInvalid, and comes with the map too.
func (p *Pool) ChangeMap(ctx context.Context, change *pb.MapChange) (*pb.ClusterMap, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}})
	return reply.GetControl().GetMap(), err
}
