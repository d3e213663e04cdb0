package node

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

func (n *node) dialTransfer(id uint32) (*wire.Conn, func(), error) {
	if p := n.peer(id); p != nil {
		return p.dial(pb.Hello_TRANSFER)
	}
	return nil, nil, errors.New("this node's map lacks it")
}

func (n *node) serveTransfer(conn *wire.Conn) error {
	request := new(pb.TransferRequest)
	if err := conn.Receive(request, wire.MaxRequest); err != nil {
		return err
	}
	if request.Promise == nil {
		return fmt.Errorf("%w: a transfer of no shard", wire.ErrProtocol)
	}
	r := n.replicaOf(request.Source())
	if r == nil && conn.Peer().Role == pki.Admin {
		r = n.salvaged(request.Source())
	}
	if r == nil {
		return nil // not started yet; the asker tries again
	}
	return r.Serve(n.ctx, conn, request)
}
