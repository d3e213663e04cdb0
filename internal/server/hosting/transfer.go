package hosting

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func (h *Host) dialTransfer(id uint32) (*transport.Conn, func(), error) {
	if p := h.Router.Peer(id); p != nil {
		return h.DialNode(p.NodeInfo, pb.Hello_TRANSFER)
	}
	return nil, nil, errors.New("this node's map lacks it")
}

// ServeTransfer sends a replica's state to another node, or to an admin who takes a backup.
func (h *Host) ServeTransfer(conn *transport.Conn) error {
	request := new(pb.TransferRequest)
	if err := conn.Receive(request, transport.MaxRequest); err != nil {
		return err
	}
	if request.Promise == nil {
		return fmt.Errorf("%w: a transfer of no shard", transport.ErrProtocol)
	}
	r := h.Shards.ReplicaOf(request.Source())
	if r == nil && conn.Peer().Role == pki.Admin {
		r = h.salvaged(request.Source())
	} else if offered := h.offered.Load(); r == nil && offered != nil && request.Progress.GetPatch() != nil {
		r = offered.replicas[request.Source()] // A peer is being salvaged too. An old disk can vouch for rows as well as any.
	}
	if request.Aside >= replica.FirstKept && conn.Peer().Role == pki.Admin {
		return h.serveKept(conn, request, r)
	}
	if r == nil {
		return nil // It has not started yet, and the asker tries again.
	}
	if request.Pieces && conn.Peer().Role == pki.Admin {
		return r.ServeRemains(h.Ctx, conn, request)
	}
	return r.Serve(h.Ctx, conn, request)
}
