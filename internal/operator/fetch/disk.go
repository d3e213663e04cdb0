package fetch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/hosting"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// resultFile is beside the node's log, and holds a pb.FetchResult.
const resultFile = "0-fetched"

func digestOf(order *pb.FetchOrder) []byte {
	encoded, _ := order.MarshalVT() // The message has no field that can fail to encode, and none whose order varies.
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// resultOf returns nil unless the disk has an order's stores.
func (n *Node) resultOf(order *pb.FetchOrder) (*pb.FetchResult, error) {
	data, err := host.ReadFile(n.LogDir, resultFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	result := new(pb.FetchResult)
	if result.UnmarshalVT(data) != nil || !bytes.Equal(result.Order, digestOf(order)) || len(result.Shards) != len(order.Shards) {
		return nil, nil
	}
	return result, nil
}

// fill gives the disk an order's stores, unless it has them.
func (n *Node) fill(ctx context.Context, order *pb.FetchOrder, from backup.Store, count func(done, total int64)) (*pb.FetchResult, error) {
	if result, err := n.resultOf(order); result != nil || err != nil {
		return result, err
	}
	if err := n.empty(); err != nil {
		return nil, err
	}
	shards, err := rescue.Planting{Runtime: n.Runtime, Order: order, From: from, Store: n.storeOf, Seeds: n.LogDir, Count: count}.Plant(ctx)
	if err == nil {
		err = n.syncStoreDir()
	}
	if err != nil {
		return nil, errors.Join(err, n.empty())
	}
	result := &pb.FetchResult{Order: digestOf(order), Shards: shards}
	data, _ := result.MarshalVT() // The message has no field that can fail to encode.
	return result, host.WriteFile(n.LogDir, resultFile, data)
}

func (n *Node) storeOf(shard uint32) store.Config {
	c := n.Stores
	c.Dir, c.Shard = c.FS.PathJoin(c.Dir, hosting.FetchedPrefix+hosting.FirstStoreName(shard)), shard
	c.Logger, c.Elapsed = n.Logger.With("shard", shard), n.Runtime.Elapsed
	return c
}

// empty durably deletes the result, and then all that it stood for. It deletes nothing of a node that has run.
func (n *Node) empty() error {
	names, err := n.LogDir.List()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { _, isSegment := wal.ParseSegmentID(name); return isSegment }) {
		return fmt.Errorf("%s has the log of a node that has run, so nothing is fetched into it", n.LogDir)
	}
	if slices.Contains(names, resultFile) {
		if err := errors.Join(n.LogDir.Remove(resultFile), n.LogDir.SyncDir()); err != nil {
			return err
		}
	}
	for _, name := range names {
		if backup.IsSeedName(name) {
			err = errors.Join(err, n.LogDir.Remove(name))
		}
	}
	stores, unlisted := n.Stores.FS.List(n.Stores.Dir)
	for _, name := range stores {
		if strings.HasPrefix(name, hosting.FetchedPrefix) || strings.HasPrefix(name, "shard-") { // Anything else is an operator's.
			err = errors.Join(err, n.Stores.FS.RemoveAll(n.Stores.FS.PathJoin(n.Stores.Dir, name)))
		}
	}
	return errors.Join(err, unlisted, n.LogDir.SyncDir(), n.syncStoreDir())
}

func (n *Node) syncStoreDir() error {
	dir, err := n.Stores.FS.OpenDir(n.Stores.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// nameStores durably gives the stores the names by which replicas open them.
func (n *Node) nameStores() error {
	disk, dir := n.Stores.FS, n.Stores.Dir
	names, err := disk.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if own, fetched := strings.CutPrefix(name, hosting.FetchedPrefix); fetched {
			err = errors.Join(err, disk.Rename(disk.PathJoin(dir, name), disk.PathJoin(dir, own)))
		}
	}
	return errors.Join(err, n.syncStoreDir())
}

// takeMap ends the fetching. A node that lacks the order's stores starts as a wiped one does, and copies its peers.
func (n *Node) takeMap(order *pb.FetchOrder, start *pb.FetchStart) error {
	result, err := n.resultOf(order)
	if err == nil && result == nil {
		n.Logger.Warn("this node lacks the stores that it was to fetch, and will copy them from its peers")
		err = n.empty()
	}
	if err == nil {
		err = n.nameStores()
	}
	if err == nil {
		err = accesslog.Seed(n.LogDir, start.AccessLog)
	}
	if err == nil {
		err = n.SaveMap(start.Map)
	}
	if err == nil {
		_, _ = n.LogDir.Remove(resultFile), n.LogDir.Remove(claimFile) // Nothing reads them once there is a map.
	}
	return err
}
