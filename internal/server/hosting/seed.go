package hosting

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// seedTimeout is how many election time-outs an upload may stand still.
const seedTimeout = 40

// ours reports whether a part of a backup is from this cluster, and whether from this life of it.
func (h *Host) ours(part *pb.Part) (cluster, life bool) {
	return bytes.Equal(part.Cluster, h.Cluster[:]), part.FirstEpoch == h.Map().Settings.FirstEpoch
}

// ReceiveSeed takes a shard's file from an admin, for a replica that is out of its group. The admin names the shard
// in a Request, and gets a Reply. If that is OK, the file's frames follow, and another Reply.
func (h *Host) ReceiveSeed(conn *transport.Conn) error {
	progress, stop := transport.Watch(h.Ctx, h.Runtime, conn, h.Election)
	defer stop()
	receive := func(m transport.Incoming) error {
		progress(seedTimeout * h.Election)
		return conn.Receive(m, transport.MaxFrame)
	}
	request, part := new(pb.Request), new(pb.Part)
	err := receive(request)
	if err == nil {
		err = h.awaitsSeed(request.Shard)
	}
	if err == nil {
		defer h.seeding.Store(false)
		conn.Send(new(pb.Reply))
		err = receive(part)
	}
	if err == nil {
		_, err = backup.SavePart(backup.InDir(h.LogDir), backup.SeedName(request.Shard), part, func(frame *pb.Transfer) error {
			return cmp.Or(h.roomForSeed(), receive(frame))
		})
	}
	reply := new(pb.Reply)
	if err != nil {
		reply.Status, reply.Detail = pb.Reply_UNAVAILABLE, err.Error()
	}
	conn.Send(reply)
	conn.Linger(h.Ctx)
	return nil
}

func (h *Host) awaitsSeed(shard uint32) error {
	r := h.Shards.ReplicaOf(shard)
	if r == nil || r.Status().Joined {
		return fmt.Errorf("no replica of shard %d waits for a log here", shard)
	}
	if err := h.roomForSeed(); err != nil {
		return err
	}
	if h.seeding.Swap(true) {
		return errors.New("another backup is being sent to this node")
	}
	return nil
}

func (h *Host) roomForSeed() error {
	if h.Log.Disk().Short {
		return errors.New("this node is short of disk space")
	}
	return nil
}
