package hosting

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file measures the node's disk. internal/server/anchoredlog/space.go has the thresholds.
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

// diskWatcher belongs to the goroutine that measures the disk.
type diskWatcher struct {
	*Host
	ballast      int64
	inodeBallast int64         // This counts empty files.
	nextAttempt  time.Duration // The ballast is not set aside again until then.
	steady       int           // This many measurements have been made since the free space last fell.
}

// WatchDisk measures the disk once, so that the node can start on a full one, and then goes on in a goroutine.
func (h *Host) WatchDisk() {
	w := &diskWatcher{Host: h}
	w.dropBallast() // A copy of the file has set nothing aside.
	w.dropInodeBallast()
	w.measure()
	h.Goroutines.Go(func() {
		for h.Sleep(w.interval()) {
			w.measure()
		}
	})
}

// interval is the time until the next measurement. Each wakes an idle node, and a disk with many gigabytes free can't fill in a moment.
func (w *diskWatcher) interval() time.Duration {
	const ample = 8 << 30
	if disk := w.Log.Disk(); disk.Size > 0 && disk.Free > ample && disk.Inodes.Free >= 8*disk.Inodes.Reserve {
		return 250 * time.Millisecond
	}
	return min(w.Election/5, 20*time.Millisecond)
}

func (w *diskWatcher) measure() {
	w.Log.BeginMeasurement()
	usage, _ := w.StoreFS.GetDiskUsage(w.StoreDir) // A size of 0 says that it is not known.
	was := w.Log.Disk()
	w.Log.NoteDiskAndInodes(int64(usage.TotalBytes), int64(usage.AvailBytes), w.ballast, w.measureInodes())
	disk := w.Log.Disk()
	if disk.Short && !was.Short && disk.Inodes.Short() {
		w.Logger.Error("the disk is short of inodes: delete some files", "free_inodes", disk.Inodes.Free, "reserve_inodes", disk.Inodes.Reserve)
	} else if disk.Short && !was.Short {
		w.Logger.Error("the disk is short of space: make room, or set a retention", "free_bytes", disk.Free, "reserve_bytes", disk.Reserve)
	} else if was.Short && !disk.Short {
		w.Logger.Info("the disk has room again", "free_bytes", disk.Free)
	}
	if w.steady++; disk.Free < was.Free || disk.Inodes.Short() && disk.Inodes.Free < was.Inodes.Free {
		w.steady = 0
	}
	w.tendInodeBallast(disk)
	switch now := w.Runtime.Elapsed(); {
	case w.Map().Node(w.ID) == nil: // A node that has been removed has nothing left to start or read.
		if w.ballast > 0 {
			w.dropBallast()
		}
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
	_ = w.StoreFS.Remove(w.StoreFS.PathJoin(w.StoreDir, ballastFile)) // It may not exist.
	w.ballast = 0
}

// DescribeSpace adds the metrics of the disk to a status. Sizing the replicas is too slow for a check of health.
func (h *Host) DescribeSpace(status *pb.NodeStatus) {
	disk := h.Log.Disk()
	status.Figures.DiskReserveBytes, status.Figures.ShortOfSpace = uint64(disk.Reserve), disk.Short
	if inodes := disk.Inodes; disk.Short && inodes.Short() { // This is the cause of any write that waits.
		status.Problem = fmt.Sprintf("it is short of disk space, with %d inodes free and a reserve of %d: delete some files", inodes.Free, inodes.Reserve)
	}
	for _, s := range status.Replicas {
		if r := h.Shards.ReplicaOf(s.Shard); r != nil && s.Shard != control.Group {
			if s.Figures.NoRoom = s.Leader && r.Lacking() != 0; disk.Reserve > 0 {
				s.Figures.DiskBytes = uint64(r.Size())
			}
		}
	}
}

// Space sizes the disk and the replicas for the planner.
func (h *Host) Space() *pb.Space {
	space := new(pb.Space)
	if disk := h.Log.Disk(); disk.Reserve > 0 {
		space.Room = new(disk.RoomForCopies())
	}
	for _, s := range h.Map().Shards {
		if r := h.Shards.ReplicaOf(s.Id); r != nil {
			space.Sizes = append(space.Sizes, &pb.Space_Size{Id: s.Id, Bytes: r.Size()})
		}
	}
	return space
}
