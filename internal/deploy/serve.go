package deploy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/anchor"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/monitor"
	"github.com/ledgerlock/ledgerlock/internal/node"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/web"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// Serve runs the node or anchor whose folder is path, and logs to slog's default logger.
// Unless metrics is empty, it serves the machine's metrics, health and readiness on that address.
// It returns nil once ctx has ended, and an error if the machine can't start or must stop.
func Serve(ctx context.Context, path, metrics string) error {
	f, err := readFolder(path)
	if err != nil {
		return err
	}
	f.setThreads()
	self := f.credentials.Identity
	log := slog.With("machine", self.Name)
	lock, err := claimData(path, f.credentials, log)
	if err != nil {
		return err
	}
	defer lock.Close()
	roots := f.follow(ctx, path, log)
	watched := monitor.New(f.credentials, filepath.Join(path, DataDir))
	defer context.AfterFunc(ctx, watched.Stopping)()
	if metrics != "" {
		server, err := web.Serve(metrics, watched.Handler())
		if err != nil {
			return fmt.Errorf("cannot serve metrics: %w", err)
		}
		defer server.Close()
		log.Info("serving metrics", "url", server.URL+"/metrics")
	}
	network := wire.TLS{Credentials: f.credentials}
	listener, err := network.Listen(f.listen, log)
	if err != nil {
		return explainListen(err, path)
	}
	defer listener.Close()
	log.Info("listening", "address", f.listen, "cluster", f.credentials.CA.Cluster.String(), "release", monitor.Release())

	if self.Role == pki.Anchor {
		records, identify, err := openRecords(path)
		if err != nil {
			return err
		}
		return anchor.Serve(ctx, anchor.Config{
			Runtime: host.Real, Listener: listener, NewPoller: wire.NewSystemPoller, Dir: records, Identify: identify, Logger: log, Figures: &watched.Anchor,
		})
	}
	i := slices.IndexFunc(f.clusterMap.Nodes, func(n *pb.NodeInfo) bool { return n.Name == self.Name })
	if i < 0 {
		return fmt.Errorf("%s does not list %s", filepath.Join(path, mapFile), self)
	}
	config := node.Config{
		ID: f.clusterMap.Nodes[i].Id, Map: f.clusterMap, Credentials: f.credentials, Signer: f.signer, RootKeys: roots,
		Runtime: host.Real, Network: network, Listener: listener, Logger: log, Monitor: watched,
		NewPoller: wire.NewSystemPoller, Loops: eventLoops(), Poison: raceDetector,
		StoreFS: vfs.Default, StoreDir: filepath.Join(path, DataDir, storeDir),
		MarkLevel: func(level uint32) error { return markLevel(filepath.Join(path, DataDir), f.credentials, level) },
	}
	if onReadOnlyDisk(path) {
		return offerReadOnly(ctx, path, config)
	}
	if config.LogDir, err = host.OpenDir(filepath.Join(path, DataDir, logDir)); err != nil {
		return err
	}
	if _, err = host.OpenDir(config.StoreDir); err != nil {
		return err
	}
	go watched.LogChanges(ctx, log)
	return node.Run(ctx, config)
}

// explainListen adds the cure for a folder that runs on the wrong host, or behind NAT.
func explainListen(err error, folder string) error {
	if !errors.Is(err, syscall.EADDRNOTAVAIL) {
		return err
	}
	return fmt.Errorf("%w: this host does not have that address. Run the folder on its own host, or change listen in %s",
		err, filepath.Join(folder, configFile))
}
