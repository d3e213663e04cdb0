package manage

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// maxAcknowledged is about the most bytes of names in one call.
const maxAcknowledged = 48 << 10

// LatestLoss returns the epoch of the last loss that can be acknowledged, or 0 if no name has to be told of any.
func LatestLoss(ctx context.Context, p Pool) (uint32, error) {
	answer, err := Acknowledge(ctx, p, new(pb.Acknowledge))
	return answer.GetLatest(), err
}

// Acknowledge asks about the losses that an admin has accepted, or acknowledges one.
func Acknowledge(ctx context.Context, p Pool, call *pb.Acknowledge) (*pb.Acknowledged, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_Acknowledge{Acknowledge: call}})
	if err == nil && reply.Acknowledged == nil {
		err = fmt.Errorf("%w: the node did not answer an acknowledgement", transport.ErrProtocol)
	}
	return reply.GetAcknowledged(), err
}

// AcknowledgeFor acknowledges every loss so far for some names, as an admin. It returns the last one's epoch, or 0 if there is none,
// and the names that the register lacks. Progress is told how many are done.
func AcknowledgeFor(ctx context.Context, p Pool, names []string, progress func(done int)) (epoch uint32, unknown []string, err error) {
	if epoch, err = LatestLoss(ctx, p); epoch == 0 {
		return 0, nil, err
	}
	for done := 0; done < len(names); progress(done) {
		call := &pb.Acknowledge{Epoch: epoch}
		for size := 0; done < len(names) && size < maxAcknowledged; done++ {
			call.Names, size = append(call.Names, names[done]), size+len(names[done])+8
		}
		answer, err := Acknowledge(ctx, p, call)
		if err != nil {
			return epoch, unknown, err
		}
		unknown = append(unknown, answer.Unknown...)
	}
	return epoch, unknown, nil
}

// Resume asks a node for the evidence about anchors that have lost their memory, or has it give them the admin's word.
// The admin's own proofs are part of that evidence.
func Resume(ctx context.Context, p Pool, call *pb.Resume) (*pb.ResumePlan, error) {
	for _, shown := range p.LatestProofs(ctx) {
		if _, err := p.Call(ctx, &pb.Request{Call: &pb.Request_ShowProof{ShowProof: shown}}); err != nil {
			return nil, err
		}
	}
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_Resume{Resume: call}})
	return reply.GetResumePlan(), err
}
