package hosting

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// salvage lets an admin copy the disk of a node whose anchors may be gone for good, or whose disk is read-only. The disk may be an old one,
// but what it calls committed is. These replicas never run, and no node is offered them.
type salvage struct {
	sought  host.Signal
	offered atomic.Pointer[offering] // This is nil until it is known.
	unused  atomic.Pointer[[]string] // No replica that the anchors know of has these stores, whatever the node's map says.
}

// offering is the replicas that the disk has of the shards of a map, and of earlier ones. It is never changed.
type offering struct {
	mapVersion uint64
	replicas   map[uint32]*replica.Replica
}

// offerDisk opens the replicas that the disk has, if an admin asks before ctx ends. It has closed them when it returns.
func (h *Host) offerDisk(ctx context.Context, logs map[uint32]*wal.Record) {
	opened := map[uint32]*replica.Replica{}
	defer func() {
		h.offered.Store(&offering{mapVersion: math.MaxUint64})
		for _, shard := range slices.Sorted(maps.Keys(opened)) {
			opened[shard].Close()
		}
	}()
	for h.sought.Wait(ctx, host.Forever) {
		for h.offersOldMap() {
			m := h.Map()
			for _, info := range m.Shards {
				if opened[info.Id] != nil || h.Map() != m {
					continue
				}
				if r := h.openToOffer(info.Id, logs[info.Id]); r != nil {
					opened[info.Id] = r
				}
			}
			if h.Map() == m {
				h.offered.Store(&offering{m.Version, maps.Clone(opened)})
			}
		}
	}
}

func (h *Host) offersOldMap() bool {
	o := h.offered.Load()
	return o == nil || o.mapVersion < h.Map().Version
}

// openToOffer returns what the disk has of a shard, or nil. The control group's replica may have a newer map than was saved, which the node then learns.
func (h *Host) openToOffer(shard uint32, log *wal.Record) *replica.Replica {
	promise := h.replicaOnDisk(shard)
	if promise == nil {
		return nil
	}
	var former *replica.Former
	if !h.WAL.WasCurrent(shard) { // It was deleted before this start.
		log, former = nil, h.formerLog(shard, storeName(promise))
	}
	r, err := replica.OpenForSalvage(h.replicaConfig(h.Shards.Get(shard), promise), promise, log, former)
	if err != nil {
		h.Logger.Error("cannot open a replica for a backup", "shard", shard, "error", err)
		return nil
	}
	if shard == control.Group {
		m, err := h.committedMap(r)
		if h.Router.Learn(m); err != nil {
			h.Logger.Error("cannot read the control group's map for a backup", "error", err)
		}
	}
	return r
}

// replicaOnDisk names the replica of a shard that the log or a store has anything of, or returns nil.
func (h *Host) replicaOnDisk(shard uint32) *pb.Promise {
	if fragments := h.WAL.Fragments(shard); len(fragments) > 0 {
		return fragments[len(fragments)-1].Promise
	}
	names, err := h.StoreFS.List(h.StoreDir)
	for _, p := range h.Map().FirstPromises(h.ID) {
		hasStore := slices.ContainsFunc(names, func(name string) bool { return name == storeName(p) || strings.HasPrefix(name, storeName(p)+".") })
		// If the directory can't be listed, opening the store says why.
		if p.Shard == shard && (hasStore || err != nil && !errors.Is(err, fs.ErrNotExist)) {
			return p
		}
	}
	return nil
}

// salvaged returns a shard's replica as the disk has it, or nil.
func (h *Host) salvaged(shard uint32) *replica.Replica {
	for h.offersOldMap() {
		h.sought.Notify()
		if !h.Sleep(10 * time.Millisecond) {
			return nil
		}
	}
	return h.offered.Load().replicas[shard]
}

// serveKept sends an admin one of a shard's stores that are not those of the node's own replica, which may be nil.
// The shard may have left the map, since its loss was accepted.
func (h *Host) serveKept(conn *transport.Conn, request *pb.TransferRequest, own *replica.Replica) error {
	info := cmp.Or(h.Map().Shard(request.Source()), &pb.ShardInfo{Id: request.Source()})
	names, err := h.StoreFS.List(h.StoreDir)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		if stem, kept := store.UnreadableStem(name); kept { // No replica offers these, not even its own.
			shard, isStore := shardOfStore(stem)
			return !isStore || shard != info.Id
		}
		stem := store.Stem(name)
		shard, isStore := shardOfStore(stem)
		return !isStore || shard != info.Id || h.mayUse(stem, own)
	})
	i := int(request.Aside - pb.FirstKept)
	if slices.Sort(names); i >= len(names) {
		return nil
	}
	c := h.diskConfig(&pb.Promise{Shard: info.Id})
	c.Shard = func() *pb.ShardInfo { return info }
	c.Store.Dir = h.StoreFS.PathJoin(h.StoreDir, names[i])
	former := new(replica.Former)
	if stem, _, _ := strings.Cut(names[i], "."); request.Chunk == 0 && !h.mayUse(stem, own) {
		former = h.formerLog(info.Id, names[i])
	}
	return replica.ServeKept(h.Ctx, c, former, conn, request)
}

// formerLog reads the log of the deleted replica that had a store.
func (h *Host) formerLog(shard uint32, name string) *replica.Former {
	newest, marked := h.keptUntil(h.StoreFS.PathJoin(h.StoreDir, name))
	if !marked {
		newest = wal.SegmentID{Incarnation: math.MaxUint64}
	}
	stem, _, _ := strings.Cut(name, ".")
	fragments, err := h.WAL.FormerFragments(newest, func(p *pb.Promise) bool { return p.Shard == shard && storeName(p) == stem })
	if err != nil {
		h.Logger.Error("cannot read the log of a former replica for a backup", "store", name, "error", err)
	}
	return &replica.Former{Fragments: fragments, Failure: err}
}

// mayUse reports whether a store is that of a replica which is open, or may be about to open. Own may be nil.
func (h *Host) mayUse(stem string, own *replica.Replica) bool {
	if own != nil && stem == h.StoreFS.PathBase(own.Store.Dir) {
		return true
	}
	if unused := h.unused.Load(); unused != nil && slices.Contains(*unused, stem) {
		return false
	}
	return slices.ContainsFunc(h.Map().FirstPromises(h.ID), func(p *pb.Promise) bool { return stem == storeName(p) })
}
