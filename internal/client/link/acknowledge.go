package link

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// ErrLost means that an admin has accepted a loss, which the caller has to acknowledge.
var ErrLost = errors.New("a version has been lost, or may have been")

// maxAcknowledged is about the most bytes of names in one call.
const maxAcknowledged = 48 << 10

// RememberAcknowledgement has every request carry what this machine has acknowledged. It comes before the first call.
func (p *Pool) RememberAcknowledgement(own func() *pb.OwnAcknowledgement) { p.acknowledgement = own }

func (p *Pool) addAcknowledgement(request *pb.Request) {
	if p.acknowledgement != nil {
		request.OwnAcknowledgement = p.acknowledgement()
	}
}

// LatestLoss returns the epoch of the last loss that can be acknowledged, or 0 if no name has to be told of any.
func (p *Pool) LatestLoss(ctx context.Context) (uint32, error) {
	answer, err := p.Acknowledge(ctx, new(pb.Acknowledge))
	return answer.GetLatest(), err
}

// Acknowledge makes one such call.
func (p *Pool) Acknowledge(ctx context.Context, call *pb.Acknowledge) (*pb.Acknowledged, error) {
	reply, err := p.Call(ctx, &pb.Request{Call: &pb.Request_Acknowledge{Acknowledge: call}})
	if err == nil {
		err = StatusError(reply)
	}
	if err == nil && reply.Acknowledged == nil {
		err = fmt.Errorf("%w: the node did not answer an acknowledgement", transport.ErrProtocol)
	}
	return reply.GetAcknowledged(), err
}

// AcknowledgeFor acknowledges every loss so far for some names, as an admin. It returns the last one's epoch, or 0 if there is none,
// and the names that the register lacks. Progress is told how many are done.
func (p *Pool) AcknowledgeFor(ctx context.Context, names []string, progress func(done int)) (epoch uint32, unknown []string, err error) {
	if epoch, err = p.LatestLoss(ctx); epoch == 0 {
		return 0, nil, err
	}
	for done := 0; done < len(names); progress(done) {
		call := &pb.Acknowledge{Epoch: epoch}
		for size := 0; done < len(names) && size < maxAcknowledged; done++ {
			call.Names, size = append(call.Names, names[done]), size+len(names[done])+8
		}
		answer, err := p.Acknowledge(ctx, call)
		if err != nil {
			return epoch, unknown, err
		}
		unknown = append(unknown, answer.Unknown...)
	}
	return epoch, unknown, nil
}
