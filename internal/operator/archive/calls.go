package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	// callLimit is how long a call may take before the follower reports a problem, and makes it again.
	callLimit = 30 * time.Second
	// leastLimit is that for a shard's page, until pages have been slow. A call to a shard that is down takes up room for so long.
	leastLimit = 5 * time.Second
	// holdFor is how long a node holds a call for news.
	holdFor = 10 * time.Second
)

var errDiverged = errors.New("the archive has records that the shard lacks, so the shard has been rolled back. Restore from the archive, or follow into another place")

func (f *Follower) call(ctx context.Context, request *pb.Request, limit time.Duration) (*pb.Reply, error) {
	reply, err := f.Pool.CallWithin(ctx, request, limit)
	switch {
	case err != nil:
		return nil, err
	case reply.Status == pb.Reply_DIVERGED:
		return nil, errDiverged
	}
	return reply, link.StatusError(reply)
}

// askPage returns a page that a node has signed, with its proof exported.
func (f *Follower) askPage(ctx context.Context, request *pb.Request, limit time.Duration) (page, error) {
	reply, err := f.call(ctx, request, limit)
	if err != nil {
		return page{}, err
	} else if len(reply.Proofs) != 1 {
		return page{}, errBadPage
	}
	statement, err := f.Pool.Verify(reply.Proofs[0])
	if err != nil {
		return page{}, fmt.Errorf("%w: %w", errBadPage, err)
	}
	return parsePage(&pb.SignedPage{Page: reply.RecordPage, Proof: f.Verifier.Export(reply.Proofs[0], nil)}, &statement)
}

func (f *Follower) askRecords(ctx context.Context, call *pb.ReadRecords, limit time.Duration) (page, error) {
	p, err := f.askPage(ctx, &pb.Request{Call: &pb.Request_ReadRecords{ReadRecords: call}}, limit)
	if err == nil && !p.records.GetAsked().EqualVT(call) {
		err = errBadPage
	}
	return p, err
}

func (f *Follower) askControl(ctx context.Context, call *pb.ReadControl) (page, error) {
	p, err := f.askPage(ctx, &pb.Request{Call: &pb.Request_ReadControl{ReadControl: call}}, callLimit)
	if err == nil && !p.control.GetAsked().EqualVT(call) {
		err = errBadPage
	}
	return p, err
}

// awaitRecords reports whether a range may have more than a position has passed. It wakes no idle shard.
func (f *Follower) awaitRecords(ctx context.Context, from *pb.RecordsPosition, limit time.Duration) (news bool, _ error) {
	call := &pb.ReadRecords{From: from, WaitMs: uint32(holdFor.Milliseconds())}
	reply, err := f.call(ctx, &pb.Request{Call: &pb.Request_ReadRecords{ReadRecords: call}}, holdFor+limit)
	return !reply.GetNoNewRecords(), err
}

// awaitShard is awaitRecords for a range whose last call has failed. It returns once the shard serves. The reply is small, so any number may wait.
func (f *Follower) awaitShard(ctx context.Context, from *pb.RecordsPosition, limit time.Duration) (news bool, _ error) {
	_, err := f.askRecords(ctx, &pb.ReadRecords{From: from, Skip: true}, holdFor+limit)
	return true, err
}
