package ledgerlock

import (
	"context"
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// These are the calls of fleet.Client by which a rollout tells what came before it.

func (f fleetClient) Receipt(ctx context.Context, object string, version Version) (proof.Statement, error) {
	k, err := f.client.begin(ctx, object)
	if err != nil {
		return proof.Statement{}, err
	}
	switch p, err := k.read(ctx, &pb.Read{From: uint64(version), Limit: 1}); {
	case err != nil:
		return proof.Statement{}, err
	case p.horizon != nil:
		return proof.Statement{}, fleet.ErrDropped
	case len(p.receipts) == 0:
		return proof.Statement{}, fleet.ErrNotFound
	default:
		return p.receipts[0].Statement, nil
	}
}

func (f fleetClient) Now(ctx context.Context) (time.Time, error) {
	id, err := f.client.NewID(ctx)
	return id.Time(), err
}

func (f fleetClient) Clock() time.Time { return f.client.pool.Clock() }

func (f fleetClient) LossFloor(ctx context.Context) (time.Time, error) {
	reply, err := f.client.pool.Call(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: &pb.Ping{}}})
	return time.UnixMilli(reply.GetEarliestMs()), err
}

func (f fleetClient) HasNoTrace(ctx context.Context, id ID, beforeMillis int64, readsAll bool, answered func()) (absent, sure bool, err error) {
	prefix := proof.NoPrefix
	if readsAll {
		prefix = ""
	}
	for first, after := uint64(0), ""; ; {
		search := &pb.List{SearchRollout: id[:], SearchBeforeMs: beforeMillis, Prefix: []byte(prefix), After: after, First: first, Last: math.MaxUint64}
		reply, err := f.client.pool.Call(ctx, &pb.Request{Call: &pb.Request_List{List: search}})
		if err == nil {
			err = link.StatusError(reply)
		}
		part := reply.GetListing()
		if err != nil || !part.GetRolloutAbsent() || part.Last < first {
			return false, part.GetRolloutFound(), err
		}
		switch answered(); {
		case part.Next > after:
			after = part.Next
		case part.Last == math.MaxUint64:
			return true, true, nil
		default:
			first, after = part.Last+1, ""
		}
	}
}

func (f fleetClient) Mark(ctx context.Context, object string, id ID) error {
	k, err := f.client.begin(ctx, object)
	if err == nil {
		_, err = k.resolve(ctx, id)
	}
	return err
}
