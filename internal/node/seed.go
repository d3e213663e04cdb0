package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/backup"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// seedPatience is how many election time-outs an upload may stand still.
const seedPatience = 40

// ours reports whether a part of a backup is from this cluster, and whether from this life of it.
func (n *node) ours(part *pb.Part) (cluster, life bool) {
	return bytes.Equal(part.Cluster, n.gate.Cluster[:]), part.FirstEpoch == n.Map().Settings.FirstEpoch
}

// receiveSeed takes a shard's file from an admin, for a replica that is out of its group. The admin names the shard
// in a Request, and gets a Reply. If that is OK, the file's frames follow, and another Reply.
func (n *node) receiveSeed(conn *wire.Conn) error {
	progress, stop := wire.Watch(n.ctx, n.Runtime, conn, n.election)
	defer stop()
	receive := func(m wire.Incoming) error {
		progress(seedPatience * n.election)
		return conn.Receive(m, wire.MaxFrame)
	}
	request, part := new(pb.Request), new(pb.Part)
	err := receive(request)
	if err == nil {
		err = n.awaitsSeed(request.Shard)
	}
	if err == nil {
		defer n.seeding.Store(false)
		conn.Send(new(pb.Reply))
		err = receive(part)
	}
	if err == nil {
		_, err = backup.SavePart(n.LogDir, backup.SeedName(request.Shard), part, func(frame *pb.Transfer) error {
			return cmp.Or(n.roomForSeed(), receive(frame))
		})
	}
	reply := new(pb.Reply)
	if err != nil {
		reply.Status, reply.Detail = pb.Reply_UNAVAILABLE, err.Error()
	}
	conn.Send(reply)
	conn.Linger(n.ctx)
	return nil
}

func (n *node) awaitsSeed(shard uint32) error {
	r := n.replicaOf(shard)
	if r == nil || r.Status().Joined {
		return fmt.Errorf("no replica of shard %d waits for a log here", shard)
	}
	if err := n.roomForSeed(); err != nil {
		return err
	}
	if n.seeding.Swap(true) {
		return errors.New("another backup is being sent to this node")
	}
	return nil
}

func (n *node) roomForSeed() error {
	if n.log.Disk().Short {
		return errors.New("this node is short of disk space")
	}
	return nil
}
