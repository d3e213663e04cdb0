package hosting

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// After a change of the root key, a node's files still hold keys that are wrapped under the old one. So the node purges them:
//
//  1. It waits until every replica's store has all of its keys under the new root key, and has passed each entry with any other.
//  2. It records the log's newest segment as the barrier. No later one has such an entry, since the record ends
//     before the log writes another, whether or not that will commit.
//  3. The log condemns the segments up to the barrier, so the stores evacuate them. Each store also purges its values (store/purge.go).
//
// The status says that no old wraps are left only once a listing of the directories has shown no such segment, no seed, and no store but those.

// barrierFile holds a CRC-32, the barrier and the root key's ID. Without it the node only does more than it must.
const barrierFile = "0-purge"

// barrier says that no segment after one has a key under any root key but one.
type barrier struct {
	root    string
	segment wal.SegmentID
	// sightings is that of shard.SoleRoot when the barrier was set. It is 0 for one from an earlier start.
	sightings uint64
}

// purge is the node's part in that.
type purge struct {
	barrier atomic.Pointer[barrier] // This is nil if there is none.
	// turns is held to change the barrier, and for each write of the log that may have keys.
	turns *host.Semaphore
	// finding is what the last review has found.
	finding atomic.Pointer[finding]
}

type finding struct {
	*pb.OldWraps
	barrier *barrier // This is set if there were none.
}

// guardBarrier comes before the log's first write.
func (h *Host) guardBarrier() {
	h.purge.turns = host.NewSemaphore(h.Runtime, 1)
	h.purge.barrier.Store(h.readBarrier())
	h.Log.Guard = func(requests [][]byte, write func() error) error {
		return h.inPurgeTurn(func() error {
			b := h.purge.barrier.Load()
			if b != nil && slices.ContainsFunc(requests, func(r []byte) bool { return shard.BringsOtherRoot(r, b.root) }) {
				if err := h.endBarrier(); err != nil {
					return err
				}
			}
			return write()
		})
	}
}

func (h *Host) inPurgeTurn(f func() error) error {
	leave := h.purge.turns.Enter(context.Background()) // Whoever has the turn waits only for the disk.
	defer leave()
	return f()
}

// purgeOldWraps runs until the node stops.
func (h *Host) purgeOldWraps() {
	for h.Sleep(h.Election) {
		sole := h.Shards.SoleRoot()
		if b := h.purge.barrier.Load(); b != nil && (b.sightings != sole.Sightings || sole.Settled && b.root != sole.Root) {
			if err := h.inPurgeTurn(h.endBarrier); err != nil {
				h.purge.finding.Store(&finding{OldWraps: &pb.OldWraps{Where: fmt.Sprint("it cannot write to its log's directory: ", err)}})
				continue
			}
		}
		switch {
		case h.stillPurged(sole):
		case !sole.Settled, sole.First, h.Map().Node(h.ID) == nil: // One that has been removed deletes nothing more.
			h.purge.finding.Store(nil)
		default:
			h.purge.finding.Store(h.reviewPurge(sole))
		}
	}
}

// stillPurged reports whether the last review found no old wraps, and none can have come since.
func (h *Host) stillPurged(sole shard.SoleRoot) bool {
	found := h.purge.finding.Load()
	if found == nil || found.barrier == nil || found.barrier != h.purge.barrier.Load() {
		return false
	}
	if !sole.Settled || found.barrier.root != sole.Root || found.barrier.sightings != sole.Sightings {
		return false
	}
	return !slices.ContainsFunc(sole.Stores, func(s *store.Store) bool { return !s.Purged(sole.Revision) })
}

// reviewPurge takes the second and third steps, and says what is left.
func (h *Host) reviewPurge(sole shard.SoleRoot) *finding {
	left := func(format string, args ...any) *finding {
		return &finding{OldWraps: &pb.OldWraps{Where: fmt.Sprintf(format, args...)}}
	}
	b := h.purge.barrier.Load()
	if b == nil {
		err := h.inPurgeTurn(func() error {
			b = &barrier{sole.Root, h.WAL.Newest(), sole.Sightings}
			return h.setBarrier(b)
		})
		if err != nil {
			return left("it cannot write to its log's directory: %v", err)
		}
	}
	h.condemn(b.segment)
	unpurged := 0
	for _, s := range sole.Stores {
		s.WantPurge(sole.Revision)
		if !s.Purged(sole.Revision) {
			unpurged++
		}
	}
	h.hurryCheckpoints(b.segment)
	stranger, err := h.strangeStore(sole.Stores)
	names, unlisted := h.LogDir.List()
	segments := 0
	for _, name := range names {
		if id, isSegment := wal.ParseSegmentID(name); isSegment && id.Compare(b.segment) <= 0 {
			segments++
		} else if backup.IsSeedName(name) && stranger == "" {
			stranger = "log/" + name
		}
	}
	switch err = errors.Join(err, unlisted); {
	case err != nil:
		return left("it cannot list its files: %v", err)
	case stranger != "":
		return &finding{OldWraps: &pb.OldWraps{Where: fmt.Sprintf("it keeps data/%s, which may be the last copy of something", stranger), Stay: true}}
	case segments > 0:
		return left("it has yet to empty %d of its log's segments", segments)
	case unpurged > 0:
		return left("it has yet to compact the keys of %d of its stores", unpurged)
	}
	h.Logger.Info("purged its files of keys under earlier root keys")
	return &finding{new(pb.OldWraps), b}
}

// hurryCheckpoints has the stores take the entries that keep some segments. A segment that only an idle node's last write keeps goes here.
func (h *Host) hurryCheckpoints(through wal.SegmentID) {
	for _, id := range h.WAL.Unstoring(through) {
		if r := h.Shards.ReplicaOf(id); r != nil {
			r.CheckpointSoon()
		}
	}
	if err := h.WAL.Collect(); err != nil {
		h.Logger.Error("cannot delete a segment of the log", "error", err)
	}
}

// strangeStore returns the path of something beside the stores in use that may hold keys, or nothing. An operator's own copy counts too.
func (h *Host) strangeStore(inUse []*store.Store) (string, error) {
	names, err := h.StoreFS.List(h.StoreDir)
	if errors.Is(err, fs.ErrNotExist) { // The node has never had a replica.
		return "", nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if name == ballastFile || name == inodeBallastDir || name == "lost+found" {
			continue
		}
		i := slices.IndexFunc(inUse, func(s *store.Store) bool { return s.Dir() == h.StoreFS.PathJoin(h.StoreDir, name) })
		if i < 0 {
			return "store/" + name, nil
		} else if inUse[i].KeepsUnlisted() {
			return "store/" + name + "/unlisted-*", nil
		}
	}
	return "", err
}

// DescribeOldWraps says whether the node's files may hold keys under an earlier root key than its replicas use.
func (h *Host) DescribeOldWraps() *pb.OldWraps {
	var sole shard.SoleRoot
	if h.joined.Load() {
		sole = h.Shards.SoleRoot()
	}
	found := h.purge.finding.Load()
	switch {
	case !sole.Settled:
		return &pb.OldWraps{Where: "some replica has yet to store all of its keys under one root key"}
	case sole.First, h.stillPurged(sole):
		return new(pb.OldWraps)
	case found == nil || found.barrier != nil:
		return &pb.OldWraps{Where: "it has yet to look at its files"}
	}
	return &pb.OldWraps{Where: strings.ToValidUTF8(found.Where, "?"), Stay: found.Stay}
}

func (h *Host) readBarrier() *barrier {
	data, _ := host.ReadFile(h.LogDir, barrierFile) // One that can't be read says nothing.
	if len(data) <= crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return nil
	}
	in := wal.NewCursor(data[crc32.Size:])
	segment := in.Segment()
	return &barrier{root: string(in.Rest()), segment: segment}
}

func (h *Host) setBarrier(b *barrier) error {
	data := append(b.segment.Append(nil), b.root...)
	err := host.WriteFile(h.LogDir, barrierFile, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...))
	if err == nil {
		h.purge.barrier.Store(b)
	}
	return err
}

// endBarrier also has the log start a segment, since only that syncs its directory. So the end is durable before the next write.
func (h *Host) endBarrier() error {
	if err := h.LogDir.Remove(barrierFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	h.purge.barrier.Store(nil)
	h.condemn(h.WAL.Newest())
	return nil
}

// condemn has the log let go of the segments up to one, even if it is idle.
func (h *Host) condemn(through wal.SegmentID) {
	h.WAL.Condemn(through)
	if h.WAL.MustMoveOn() {
		h.learned.Notify()
	}
}
