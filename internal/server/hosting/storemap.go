package hosting

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Only a map says which range a shard has that a split or a loss has made, and where in its log its epoch starts. So each store of
// such a shard has a copy of a map in its own directory, and can be salvaged even if every other map is gone.
// The copy is written when the store is first opened, and once more when its shard has been released or its split has ended.

const storeMapFile = "MAP"

// settled reports whether a map has a shard, and has let it take over its range.
func settled(m *pb.ClusterMap, shard uint32) bool {
	info := m.Shard(shard)
	return info != nil && !info.Unborn && !control.Held(m, info)
}

// keepMapIn gives a shard's store the node's map, unless it needs none or has one as good. A full disk must not keep the store from opening.
func (h *Host) keepMapIn(dir string, shard uint32) {
	m := h.Map()
	if info := m.Shard(shard); info.GetLoss() == nil && info.GetParent() == 0 || m.Version <= h.FolderMap {
		return
	}
	if kept := h.mapIn(dir); kept != nil && (settled(kept, shard) || !settled(m, shard)) {
		return
	}
	if err := h.writeMapIn(dir, m); err != nil {
		h.Logger.Warn("cannot keep the map with a store", "shard", shard, "error", err)
	}
}

// keepSettledMaps renews the maps of the stores whose shards have settled since an earlier map.
func (h *Host) keepSettledMaps(earlier, m *pb.ClusterMap) {
	for _, rep := range h.replicas {
		if shard := rep.first.Shard; !settled(earlier, shard) && settled(m, shard) {
			h.keepMapIn(h.StoreFS.PathJoin(h.StoreDir, storeName(rep.first)), shard)
			h.noteChild(rep.first)
		}
	}
}

// learnMapsOfStores reads the maps of the stores whose shards were made after the node's own map.
func (h *Host) learnMapsOfStores() {
	names, _ := h.StoreFS.List(h.StoreDir) // Opening a store reports this failure.
	slices.Sort(names)
	for _, name := range names {
		stem, _, _ := strings.Cut(name, ".")
		if shard, isStore := shardOfStore(stem); isStore && shard >= control.NextShard(h.Map()) {
			h.Router.Learn(h.mapIn(h.StoreFS.PathJoin(h.StoreDir, name)))
		}
	}
}

// mapIn returns a store's map, or nil if it has none that can be read.
func (h *Host) mapIn(dir string) *pb.ClusterMap {
	f, err := h.StoreFS.Open(h.StoreFS.PathJoin(dir, storeMapFile))
	if err != nil {
		return nil
	}
	defer f.Close()
	data, _ := io.ReadAll(f) // A part of the file fails its checksum.
	return decodeMap(data)
}

func (h *Host) writeMapIn(dir string, m *pb.ClusterMap) error {
	data, err := encodeMap(m)
	if err != nil {
		return err
	}
	path := h.StoreFS.PathJoin(dir, storeMapFile)
	f, err := h.StoreFS.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := h.StoreFS.Rename(path+".tmp", path); err != nil {
		return err
	}
	return h.syncStoreDir(dir)
}

func (h *Host) syncStoreDir(dir string) error {
	parent, err := h.StoreFS.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
