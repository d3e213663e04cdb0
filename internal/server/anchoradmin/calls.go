// Package anchoradmin makes an admin's calls to anchors. They need no running node.
package anchoradmin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// ErrRefused means that an anchor has answered, and has not done what it was asked to.
var ErrRefused = errors.New("it refuses")

// Caller calls anchors as the first admin, or as a node that has checked its caller: anchors know of no revocations.
// Each call is one try, on a connection of its own, and may be repeated.
// It returns the anchor's report from after the call. An error names the anchor.
type Caller struct {
	Runtime host.Runtime
	Network transport.Network
	// Timeout limits the dial, and then the wait for the answer.
	Timeout time.Duration
}

// Inspect changes nothing.
func (c Caller) Inspect(ctx context.Context, a *pb.AnchorInfo) (*pb.AnchorReport, error) {
	return c.call(ctx, a, new(pb.AnchorCall))
}

// Attest gives the admin's word for the life that was inspected. A warm life stays as it is, and any other life refuses.
func (c Caller) Attest(ctx context.Context, a *pb.AnchorInfo, word *pb.AnchorCall_Attest) (*pb.AnchorReport, error) {
	return c.call(ctx, a, &pb.AnchorCall{Action: &pb.AnchorCall_Attest_{Attest: word}})
}

// Retire makes an anchor refuse its nodes for good. It tells its peers. Only the first admin may call it.
func (c Caller) Retire(ctx context.Context, a *pb.AnchorInfo, reason string, successors ...string) (*pb.AnchorReport, error) {
	return c.call(ctx, a, &pb.AnchorCall{Action: &pb.AnchorCall_Retire{Retire: &pb.Retirement{Reason: reason, Successors: successors}}})
}

// Start tells an anchor its set, as a node's claim does.
func (c Caller) Start(ctx context.Context, a *pb.AnchorInfo, set *pb.AnchorSet) (*pb.AnchorReport, error) {
	return c.call(ctx, a, &pb.AnchorCall{Action: &pb.AnchorCall_Start{Start: set}})
}

// InspectAll inspects anchors at once. Each has either a report or an error.
func (c Caller) InspectAll(ctx context.Context, anchors []*pb.AnchorInfo) ([]*pb.AnchorReport, []error) {
	return c.each(anchors, func(i int) (*pb.AnchorReport, error) { return c.Inspect(ctx, anchors[i]) })
}

func (c Caller) each(anchors []*pb.AnchorInfo, call func(i int) (*pb.AnchorReport, error)) ([]*pb.AnchorReport, []error) {
	reports, failures, calls := make([]*pb.AnchorReport, len(anchors)), make([]error, len(anchors)), host.NewGroup(c.Runtime)
	for i := range anchors {
		calls.Go(func() { reports[i], failures[i] = call(i) })
	}
	calls.Wait()
	return reports, failures
}

func (c Caller) call(ctx context.Context, a *pb.AnchorInfo, call *pb.AnchorCall) (*pb.AnchorReport, error) {
	report, err := c.exchange(ctx, a, call)
	if err == nil && report.Refusal != "" {
		err = fmt.Errorf("%w: %s", ErrRefused, report.Refusal)
	}
	if err != nil {
		return nil, fmt.Errorf("%s at %s: %w", a.Name, a.Address, err)
	}
	return report, nil
}

func (c Caller) exchange(ctx context.Context, a *pb.AnchorInfo, call *pb.AnchorCall) (*pb.AnchorReport, error) {
	conn, err := transport.DialMachine(ctx, c.Runtime, c.Network, a.Address, pki.Identity{Role: pki.Anchor, Name: a.Name}, pb.Hello_ANCHOR_ADMIN, c.Timeout)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_, stop := transport.Watch(ctx, c.Runtime, conn, c.Timeout)
	defer stop()
	if _, err := conn.ReceiveHello(); err != nil {
		return nil, err
	}
	conn.Send(call)
	report := new(pb.AnchorReport)
	return report, conn.Receive(report, transport.MaxFrame)
}
