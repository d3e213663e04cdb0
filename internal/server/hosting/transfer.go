package hosting

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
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
	if asksForChunk(request) && conn.Peer().Role == pki.Node {
		h.serveChunks(conn, request)
		return nil
	}
	r := h.Shards.ReplicaOf(request.Source())
	if r == nil && conn.Peer().Role == pki.Admin {
		r = h.salvaged(request.Source())
	} else if offered := h.offered.Load(); r == nil && offered != nil && request.Progress.GetPatch() != nil {
		r = offered.replicas[request.Source()] // A peer is being salvaged too. An old disk can vouch for rows as well as any.
	}
	if request.Aside >= pb.FirstKept && conn.Peer().Role == pki.Admin {
		return h.serveKept(conn, request, r)
	}
	if r == nil {
		return nil // It has not started yet, and the asker tries again.
	}
	if request.Check != 0 {
		h.beginCheckOf(r, request.Check)
		return nil
	}
	if request.Pieces && conn.Peer().Role == pki.Admin {
		return r.ServeSurvivingLog(h.Ctx, conn, request)
	}
	return r.Serve(h.Ctx, conn, request)
}

// asksForChunk reports whether a request is one of those that a scrubber makes.
func asksForChunk(request *pb.TransferRequest) bool {
	return request.Promise != nil && request.Chunk != 0 && (request.Aside == 0 || request.Aside >= pb.FirstKept)
}

// chunkTimeout bounds each answer of serveChunks, with the wait for the next request, in the node's time-outs.
const chunkTimeout = 10

// serveChunks answers a scrubber's requests one by one, until it hangs up.
func (h *Host) serveChunks(conn *transport.Conn, request *pb.TransferRequest) {
	progress, stop := transport.Watch(h.Ctx, h.Runtime, conn, h.Election)
	defer stop()
	for asksForChunk(request) {
		progress(chunkTimeout * h.Timeout())
		switch r := h.Shards.ReplicaOf(request.Source()); {
		case request.Aside != 0:
			conn.Send(h.keptContents(request, r))
		case r != nil:
			conn.Send(r.Contents(h.Ctx, request))
		default:
			return // It has not started yet, and the asker tries again.
		}
		request = new(pb.TransferRequest)
		if conn.Receive(request, transport.MaxRequest) != nil {
			return
		}
	}
}

// keptContents lets a replica search the stores that this node has of its shard, but for the one in use by its own replica, which may be nil.
// Those are all known only once the node has the replica, or none, that the asker's map gives it.
func (h *Host) keptContents(request *pb.TransferRequest, own *replica.Replica) *pb.Transfer {
	g, inUse := h.Shards.Get(request.Promise.Shard), storeName(request.Promise)
	settled := own == nil && request.Promise.Replica == 0 || own != nil && request.Promise.Replica != 0 && inUse == h.StoreFS.PathBase(own.Store.Dir)
	names, err := h.StoreFS.List(h.StoreDir)
	if !h.joined.Load() || g == nil || !settled || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return replica.KeptContents(request, nil, false)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		stem, unreadable := store.UnreadableStem(name)
		if !unreadable {
			stem = store.Stem(name)
		}
		shard, isStore := shardOfStore(stem)
		return !isStore || shard != g.Id || own != nil && name == inUse
	})
	var kept *store.Config
	if i := int(request.Aside - pb.FirstKept); i < len(names) {
		slices.Sort(names)
		kept = new(h.replicaConfig(g, request.Promise).Store)
		kept.Dir = h.StoreFS.PathJoin(h.StoreDir, names[i])
	}
	return replica.KeptContents(request, kept, true)
}
