package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/monitor"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/shared/web"
)

// Serve runs the node or anchor whose folder is path, and logs to slog's default logger.
// Unless metrics is empty, it serves the machine's metrics, health and readiness on that address.
// With salvage, a node only offers its disk, as it does if that is read-only.
// It returns nil once ctx has ended, and an error if the machine can't start or must stop.
func Serve(ctx context.Context, path, metrics string, salvage bool) error {
	f, err := folder.Read(path)
	if errors.Is(err, folder.ErrAwaitsRestore) && !salvage {
		if started, err := awaitRestore(ctx, path, f); !started {
			return err
		}
		f, err = folder.Read(path)
	}
	if err != nil {
		return err
	}
	if salvage && f.Credentials.Identity.Role != pki.Node {
		return fmt.Errorf("%s is not a node's folder, so it has nothing to salvage", path)
	}
	capacity := capacityOf(f)
	cores := setThreads(f)
	self := f.Credentials.Identity
	log := slog.With("machine", self.Name)
	network := transport.TLS{Credentials: f.Credentials, Cores: cores}
	if self.Role == pki.Node && !salvage {
		if err := checkLastUpgrade(ctx, path, f, network); err != nil {
			return err
		}
	}
	lock, err := withRoom(ctx, log, func() (io.Closer, error) { return folder.ClaimData(path, f.Credentials, log) })
	if err != nil {
		return err
	}
	defer lock.Close()
	roots, err := f.Follow(ctx, path, log)
	if err != nil {
		return err
	}
	watched := monitor.New(f.Credentials, filepath.Join(path, folder.DataDir))
	defer context.AfterFunc(ctx, watched.Stopping)()
	if metrics != "" {
		server, err := web.Serve(metrics, watched.Handler())
		if err != nil {
			return fmt.Errorf("cannot serve metrics: %w", err)
		}
		defer server.Close()
		log.Info("serving metrics", "url", server.URL+"/metrics")
	}
	listener, err := network.Listen(f.Listen, log)
	if err != nil {
		return explainListen(err, path)
	}
	defer listener.Close()
	log.Info("listening", "address", f.Listen, "cluster", f.Credentials.CA.Cluster.String(), "release", monitor.Release())

	if self.Role == pki.Anchor {
		return serveAnchor(ctx, path, f, listener, &watched.Anchor, log)
	}
	i := slices.IndexFunc(f.Map.Nodes, func(n *pb.NodeInfo) bool { return n.Name == self.Name })
	if i < 0 {
		return fmt.Errorf("%s does not list %s", filepath.Join(path, folder.MapFile), self)
	}
	useHugePages()
	config := node.Config{
		ID: f.Map.Nodes[i].Id, Map: f.Map, Credentials: f.Credentials, Signer: f.Signer, RootKeys: roots,
		Runtime: host.Real, Network: network, Listener: listener, NoDatagrams: f.NoDatagrams, Logger: log, Monitor: collector{watched, ctx, nodesOnHost(f)},
		NewPoller: transport.NewSystemPoller, Loops: eventLoops(cores), Poison: raceDetector,
		Cores: cores, Pace: paceFor(cores), Capacity: capacity,
		ProcessorTimes: processorTimes,
		StoreFS:        vfs.Default, StoreDir: filepath.Join(path, folder.DataDir, folder.StoreDir),
		MarkLevel: func(level uint32) error {
			return folder.MarkLevel(filepath.Join(path, folder.DataDir), f.Credentials, level)
		},
	}
	if config.Addresses, err = folder.ReadAddresses(path); err != nil {
		return err
	}
	if salvage || folder.OnReadOnlyDisk(path) {
		return offerReadOnly(ctx, path, config, salvage)
	}
	if config.LogDir, err = openDir(ctx, log, filepath.Join(path, folder.DataDir, folder.LogDir)); err != nil {
		return err
	}
	if _, err = openDir(ctx, log, config.StoreDir); err != nil {
		return err
	}
	go watched.LogChanges(ctx, log)
	return node.Run(ctx, config)
}

// withRoom repeats a step of the start for as long as it finds the disk full.
func withRoom[T any](ctx context.Context, log *slog.Logger, step func() (T, error)) (T, error) {
	result, err := step()
	if host.NoRoom(err) {
		log.Error("waiting for room on the disk", "error", err)
	}
	for host.NoRoom(err) && host.Sleep(ctx, host.Real, time.Second) {
		result, err = step()
	}
	return result, err
}

func openDir(ctx context.Context, log *slog.Logger, path string) (host.Dir, error) {
	return withRoom(ctx, log, func() (host.Dir, error) { return host.OpenDir(path) })
}

// explainListen adds the cure for a folder that runs on the wrong host, or behind NAT.
func explainListen(err error, home string) error {
	if !errors.Is(err, syscall.EADDRNOTAVAIL) {
		return err
	}
	return fmt.Errorf("%w: this host does not have that address. Run the folder on its own host, or change listen in %s",
		err, filepath.Join(home, folder.ConfigFile))
}
