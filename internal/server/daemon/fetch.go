package daemon

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/operator/fetch"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// What all the stores of a node that fetches may keep in memory, and open.
const fetchCache, fetchFiles = 32 << 20, 192

// awaitRestore runs a node whose folder has no map yet, and reports whether it has been given one.
func awaitRestore(ctx context.Context, path string, f *folder.Folder) (started bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log, data := slog.With("machine", f.Credentials.Identity.Name), filepath.Join(path, folder.DataDir)
	lock, err := folder.ClaimData(path, f.Credentials, log)
	if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := f.CheckCanTakeMap(path); err != nil {
		return false, err
	}
	roots, err := f.Follow(ctx, path, log)
	if err != nil {
		return false, err
	}
	n := &fetch.Node{
		Runtime: host.Real, Logger: log, Commander: f.Commander,
		Stores: store.Config{FS: vfs.Default, Dir: filepath.Join(data, folder.StoreDir), Cache: pebble.NewCache(fetchCache), Files: pebble.NewFileCache(2, fetchFiles)},
		Links:  func(cas []byte) (fetch.LinkReader, error) { return place.NewLinkReader(cas) },
		RootKeys: func() (ids []string) {
			for _, key := range roots.Current() {
				ids = append(ids, key.ID())
			}
			return ids
		},
		SaveMap: func(m *pb.ClusterMap) error {
			if err := folder.MarkLevel(data, f.Credentials, m.LevelInUse()); err != nil {
				return err
			}
			return folder.GiveMap(path, m)
		},
	}
	defer n.Stores.Cache.Unref()
	defer n.Stores.Files.Unref()
	if n.LogDir, err = host.OpenDir(filepath.Join(data, folder.LogDir)); err != nil {
		return false, err
	}
	if _, err = host.OpenDir(n.Stores.Dir); err != nil {
		return false, err
	}
	if n.Listener, err = (transport.TLS{Credentials: f.Credentials}).Listen(f.Listen, log); err != nil {
		return false, explainListen(err, path)
	}
	log.Info("waiting for the command `ledgerlock restore --fetch`", "address", f.Listen)
	defer limitGarbage(ctx)()
	return n.Run(ctx)
}
