package daemon

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/hosting"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// This file keeps a node from starting a rolling upgrade that could not end. No earlier release shares a cluster with this one
// below pb.PreviousLevel, so each upgraded node would be one fewer. The check only spares the admin that: a peer that does not
// answer now is kept apart by the purposes of Raft's connections.

// peerPatience is how long a start waits for the peers of an old cluster.
const peerPatience = 3 * time.Second

// peerView is what one peer has said. Its map is nil if it gave none.
type peerView struct {
	name       string
	oldRelease bool
	m          *pb.ClusterMap
}

// checkLastUpgrade refuses to start a node beside an earlier release whose own upgrade is unfinished. It writes nothing.
// Only the peers can tell that from a stopped cluster that is being upgraded, or from an old copy of this node's disk.
func checkLastUpgrade(ctx context.Context, path string, f *folder.Folder, network transport.Network) error {
	m := f.Map
	saved, err := hosting.LoadMap(host.DirAt(filepath.Join(path, folder.DataDir, folder.LogDir)))
	if err != nil {
		return err
	}
	if saved.GetVersion() > m.Version {
		m = saved
	}
	if m.ServesClients() {
		return nil
	}
	addresses, err := folder.ReadAddresses(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	views := make(chan peerView, len(m.Nodes))
	for _, n := range m.Nodes {
		go func() { views <- askPeer(ctx, network, n.Name, addresses.Locate(n.Name, n.Address, n.Moves)) }()
	}
	var refusal error
	for range m.Nodes {
		switch view := <-views; {
		case view.m != nil && view.m.ServesClients():
			return nil
		case view.oldRelease:
			refusal = fmt.Errorf("%s runs an earlier release, and the cluster's upgrade to 0.6 is not finished, so this node has not started or changed its disk. "+
				"Put its last release back, and run finish-upgrade of 0.6 once every machine runs that. Or stop every node, and then start each with this release", view.name)
		}
	}
	return refusal
}

func askPeer(ctx context.Context, network transport.Network, name, address string) peerView {
	view := peerView{name: name}
	conn, err := transport.DialMachine(ctx, host.Real, network, address, pki.Identity{Role: pki.Node, Name: name}, pb.Hello_MAP, peerPatience)
	if err != nil {
		return view
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(&pb.MapNews{Level: pb.Level, AccessNumber: math.MaxUint64})
	hello, err := conn.ReceiveHello()
	if err != nil {
		view.oldRelease = errors.Is(err, transport.ErrOldRelease)
		return view
	}
	news := new(pb.MapNews)
	if conn.Receive(news, transport.MaxFrame) == nil {
		view.oldRelease, view.m = hello.Level < pb.Level, news.Map
	}
	return view
}
