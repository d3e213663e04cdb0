package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/replica"
)

// This file measures the node's disk, and turns away what it has no room for. internal/replica/space.go has the thresholds.
//
// A part of the reserve is ballast: space that an empty file has set aside. The node deletes that file when the disk is
// nearly full, so that it can start and read even if another program has taken all the rest. It waits until the free
// space has stopped falling, or that program would take the ballast too.

const (
	ballastFile = "reserve"
	maxBallast  = 64 << 20
	// steadyAfter is the number of measurements in a row that must find no less space, before the ballast goes.
	steadyAfter = 10
)

// diskWatcher belongs to the task that measures the disk.
type diskWatcher struct {
	*node
	ballast     int64
	nextAttempt time.Duration // to set it aside
	steady      int           // measurements since the free space last fell
}

// watchDisk measures the disk once, so that the node can start on a full one, and then goes on in a task.
func (n *node) watchDisk() {
	w := &diskWatcher{node: n}
	w.dropBallast() // a copy of the file has set nothing aside
	w.measure()
	n.tasks.Go(func() {
		for host.Sleep(n.ctx, n.Runtime, min(n.election/5, 20*time.Millisecond)) {
			w.measure()
		}
	})
}

func (w *diskWatcher) measure() {
	usage, _ := w.StoreFS.GetDiskUsage(w.StoreDir) // a size of 0 says that it is not known
	was := w.log.Disk()
	w.log.NoteDisk(int64(usage.TotalBytes), int64(usage.AvailBytes), w.ballast)
	disk := w.log.Disk()
	if disk.Short && !was.Short {
		w.Logger.Error("the disk is short of space: make room, or set a retention", "free_bytes", disk.Free, "reserve_bytes", disk.Reserve)
	} else if was.Short && !disk.Short {
		w.Logger.Info("the disk has room again", "free_bytes", disk.Free)
	}
	if w.steady++; disk.Free < was.Free {
		w.steady = 0
	}
	switch now := w.Runtime.Elapsed(); {
	case w.ballast > 0 && disk.Free < disk.Reserve/4 && w.steady >= steadyAfter:
		w.dropBallast()
		w.measure()
	case w.ballast == 0 && disk.Reserve > 0 && !disk.Short && now >= w.nextAttempt:
		w.nextAttempt = now + time.Second
		w.holdBallast(min(disk.Reserve/8, maxBallast))
	}
}

func (w *diskWatcher) holdBallast(size int64) {
	f, err := w.StoreFS.Create(w.StoreFS.PathJoin(w.StoreDir, ballastFile), vfs.WriteCategoryUnspecified)
	if err == nil && errors.Join(f.Preallocate(0, size), f.Close()) == nil {
		w.ballast = size
	}
}

func (w *diskWatcher) dropBallast() {
	_ = w.StoreFS.Remove(w.StoreFS.PathJoin(w.StoreDir, ballastFile)) // it may not exist
	w.ballast = 0
}

// describeSpace adds the figures of the disk to a status. Sizing the replicas is too slow for a check of health.
func (n *node) describeSpace(status *pb.NodeStatus) {
	disk := n.log.Disk()
	status.Figures.DiskReserveBytes, status.Figures.ShortOfSpace = uint64(disk.Reserve), disk.Short
	for _, s := range status.Replicas {
		if r := n.replicaOf(s.Shard); r != nil && s.Shard != control.Group {
			if s.Figures.NoRoom = s.Leader && r.Lacking() != 0; disk.Reserve > 0 {
				s.Figures.DiskBytes = uint64(r.Size())
			}
		}
	}
}

// noRoomError is why a shard turns a new commit away, with no verdict.
type noRoomError struct {
	shard uint32
	node  string
}

func (e noRoomError) Error() string {
	return fmt.Sprintf("shard %d takes no new commits until there is room: %s is short of disk space", e.shard, e.node)
}

// admitWithoutRoom admits only a commit whose ID has its answer already.
func (g *group) admitWithoutRoom(request *pb.Request, lacking uint32) (*pb.Request, error) {
	logged, err := g.ledger.Load().AdmitRepeat(request, &g.node.gate)
	if errors.Is(err, ledger.ErrNotARepeat) {
		err = noRoomError{g.Id, g.node.Map().Node(lacking).GetName()}
	}
	return logged, err
}

// newerRetention returns the map's contents retention, unless the replica's log has brought it that or a later one.
func (g *group) newerRetention() *time.Duration {
	m, l := g.node.Map(), g.ledger.Load()
	if g.Id == control.Group || m.Version < g.node.log.MapVersion() || l != nil && l.Retention().GetRevision() >= m.Settings.RetentionRevision {
		return nil
	}
	return new(time.Duration(m.Settings.ContentsRetentionMs) * time.Millisecond)
}

// changeMapIfRoom is changeMap for an admin. It refuses a split that one of the shard's nodes has no room for,
// since a split can't be taken back. A node that doesn't answer is not counted: its copy waits for room if it must.
func (n *node) changeMapIfRoom(change *pb.MapChange, done func(*pb.Reply)) {
	m := n.Map()
	shard := m.Shard(change.GetSplit())
	if change.GetSplit() == control.Group || shard == nil || m.UnbornChild(shard.Id) != nil || change.IfVersion != nil && *change.IfVersion < m.Version {
		n.changeMap(change, done)
		return
	}
	n.Runtime.Go(func() {
		refusals, asking := make([]error, len(shard.Members)), host.NewGroup(n.Runtime)
		for i, member := range shard.Members {
			if p := n.peer(member.Node); p != nil {
				asking.Go(func() { refusals[i] = roomForSplit(p.Name, p.askStatus(n.timeout()).GetNodeStatus(), shard.Id) })
			}
		}
		asking.Wait()
		if err := cmp.Or(refusals...); err != nil {
			done(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()})
		} else {
			n.changeMap(change, done)
		}
	})
}

// roomForSplit checks that a node can copy half of a shard.
func roomForSplit(name string, status *pb.NodeStatus, shard uint32) error {
	f := status.GetFigures()
	disk := replica.Disk{Reserve: int64(f.GetDiskReserveBytes()), Free: int64(f.GetDiskFreeBytes())}
	for _, r := range status.GetReplicas() {
		if half := int64(r.Figures.GetDiskBytes() / 2); r.Shard == shard && f.GetDiskBytes() > 0 && disk.Reserve > 0 && !disk.FitsCopy(half) {
			return fmt.Errorf("%s has too little disk space to split shard %d: the copy needs about %d MiB, and only %d MiB are free, with a reserve of %d MiB",
				name, shard, half>>20, disk.Free>>20, disk.Reserve>>20)
		}
	}
	return nil
}
