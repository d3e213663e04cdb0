package admin

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Acknowledgement is what acknowledging for other names has done.
type Acknowledgement struct {
	// Epoch is that of the last loss. It is 0 if no name had to be told of any.
	Epoch uint32 `json:"epoch"`
	// Unknown are those of the names that the register lacks. They count too, but may be misspelt.
	Unknown []string `json:"unknown,omitempty"`
}

// AcknowledgeLossFor acknowledges every accepted loss and restore so far for some names, which are then served without being told.
// It is for programs that can't acknowledge one themselves. A client with proof of a lost version still gets its LossError.
// Progress, which may be nil, is told how many names are done. After an error the call may be in force in part, and can be repeated.
func (c *Client) AcknowledgeLossFor(ctx context.Context, names []string, progress func(done int)) (Acknowledgement, error) {
	if progress == nil {
		progress = func(int) {}
	}
	epoch, unknown, err := manage.AcknowledgeFor(ctx, c.pool, names, progress)
	return Acknowledgement{epoch, unknown}, err
}

// AcknowledgeLossForAll is AcknowledgeLossFor for every name, whether or not the register has it.
func (c *Client) AcknowledgeLossForAll(ctx context.Context) (Acknowledgement, error) {
	epoch, err := manage.LatestLoss(ctx, c.pool)
	if epoch > 0 {
		_, err = manage.ChangeMap(ctx, c.pool, &pb.MapChange{Values: []*pb.Value{pb.AcknowledgeForAll(epoch)}})
	}
	return Acknowledgement{Epoch: epoch}, err
}
