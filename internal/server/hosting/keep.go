package hosting

import (
	"errors"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A store that no replica uses is deleted only once its shard is known to be whole elsewhere (leftovers.go). That of a shard
// whose loss was accepted may hold the last copy of something, and so may a damaged one. Those stay until an operator
// deletes them, and so do the segments that they may point into. A directory with a name of another form is an operator's.

// keptFile, in a store that is kept, names the log's newest segment when the store was last in use.
const keptFile = "KEPT"

// discardStores deletes or keeps the stores that no promise is about. No replica will ever use them,
// so a failure is only logged, and the next change of the map tries again.
func (h *Host) discardStores(promises []*pb.Promise) {
	if err := h.sortStores(promises); err != nil {
		h.Logger.Error("cannot delete the store of a replica that is gone", "error", err)
	}
}

func (h *Host) sortStores(promises []*pb.Promise) error {
	h.leftovers.sorting.Lock()
	defer h.leftovers.sorting.Unlock()
	m := h.Map()
	h.keeper.KeepAll() // They stay until it is known which may go.
	names, err := h.StoreFS.List(h.StoreDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var newest wal.SegmentID // A kept store may point into this one, and older ones.
	var failure error
	var unused []string
	h.undecided = false
	free, doubted := h.leftovers.takeFree(), map[string]uint32{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		stem, _, damaged := strings.Cut(name, ".")
		shard, isStore := shardOfStore(stem)
		_, replaced := store.ReplacedStem(name)
		path := h.StoreFS.PathJoin(h.StoreDir, name)
		switch {
		case strings.HasPrefix(name, FetchedPrefix):
			h.Logger.Warn("deleting a store that was fetched before this node had its map", "dir", path)
			failure = errors.Join(failure, h.deleteStore(name))
		case !isStore, !replaced && slices.ContainsFunc(promises, func(p *pb.Promise) bool { return storeName(p) == stem }):
		case !replaced && m.Version < h.anchoredAtStart.Load():
			h.undecided, unused = true, append(unused, stem)
		case free[name], h.notedAsCancelled(m, shard, name):
			h.Logger.Info("deleting the store of a replica that has moved", "dir", path)
			if err := h.deleteStore(name); !host.Damaged(err) { // Only fsck can remove a file whose inode is damaged.
				failure = errors.Join(failure, err)
			}
		default:
			if m.Shard(shard) != nil && (!damaged || replaced) {
				doubted[name] = shard
			}
			newest = slices.MaxFunc([]wal.SegmentID{newest, h.keep(path)}, wal.SegmentID.Compare)
		}
	}
	h.leftovers.doubt(doubted)
	h.unused.Store(&unused)
	if !h.undecided {
		h.keeper.KeepThrough(newest)
	}
	return failure
}

// deleteStore deletes a store, and once that is durable, any note of its split.
func (h *Host) deleteStore(name string) error {
	if err := h.deleteDir(h.StoreFS.PathJoin(h.StoreDir, name)); err != nil {
		return err
	}
	if err := h.syncStoreDir(h.StoreDir); err != nil {
		return err
	}
	_ = h.LogDir.Remove(childFile(name)) // Most have none.
	return nil
}

// keepReplaced keeps the segments of a store that a replica has just replaced and kept, until sortStores has seen that store.
func (h *Host) keepReplaced() {
	h.leftovers.sorting.Lock()
	defer h.leftovers.sorting.Unlock()
	h.keeper.KeepAll()
	h.leftovers.noteUnsorted()
	h.learned.Notify()
}

// keep returns the newest segment that an unused store may point into. Failing to note that only keeps more.
func (h *Host) keep(dir string) (newest wal.SegmentID) {
	h.Logger.Warn("keeping a store that may hold the last copy of something; once it is of no more use, delete it and restart the node", "dir", dir)
	if id, marked := h.keptUntil(dir); marked {
		return id
	}
	newest = h.WAL.Newest()
	if f, err := h.StoreFS.Create(h.StoreFS.PathJoin(dir, keptFile), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.Write([]byte(newest.String()))
		_ = f.Close()
	}
	return newest
}

// keptUntil reads a store's keptFile.
func (h *Host) keptUntil(dir string) (newest wal.SegmentID, marked bool) {
	f, err := h.StoreFS.Open(h.StoreFS.PathJoin(dir, keptFile))
	if err != nil {
		return newest, false
	}
	defer f.Close()
	name, _ := io.ReadAll(f)
	return wal.ParseSegmentID(string(name))
}

var storeNames = regexp.MustCompile(`^shard-(0|[1-9][0-9]*)(-v[1-9][0-9]*)?$`)

// shardOfStore undoes storeName.
func shardOfStore(name string) (shard uint32, ok bool) {
	parts := storeNames.FindStringSubmatch(name)
	if parts == nil {
		return 0, false
	}
	id, err := strconv.ParseUint(parts[1], 10, 32)
	return uint32(id), err == nil
}
