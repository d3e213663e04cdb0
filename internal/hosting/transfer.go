package hosting

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

func (h *Host) dialTransfer(id uint32) (*wire.Conn, func(), error) {
	if p := h.Router.Peer(id); p != nil {
		return h.DialNode(p.NodeInfo, pb.Hello_TRANSFER)
	}
	return nil, nil, errors.New("this node's map lacks it")
}

// ServeTransfer sends a replica's state to another node, or to an admin who takes a backup.
func (h *Host) ServeTransfer(conn *wire.Conn) error {
	request := new(pb.TransferRequest)
	if err := conn.Receive(request, wire.MaxRequest); err != nil {
		return err
	}
	if request.Promise == nil {
		return fmt.Errorf("%w: a transfer of no shard", wire.ErrProtocol)
	}
	r := h.Shards.ReplicaOf(request.Source())
	if r == nil && conn.Peer().Role == pki.Admin {
		r = h.salvaged(request.Source())
	}
	if r == nil {
		return nil // It has not started yet, and the asker tries again.
	}
	return r.Serve(h.Ctx, conn, request)
}
