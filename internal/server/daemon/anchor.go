package daemon

import (
	"context"
	"log/slog"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// serveAnchor runs the anchor whose folder is at a path.
func serveAnchor(ctx context.Context, path string, f *folder.Folder, listener transport.Listener, metrics *anchor.Metrics, log *slog.Logger) error {
	records, identify, err := folder.OpenRecords(path)
	if err != nil {
		return err
	}
	c := anchor.Config{
		Name: f.Credentials.Identity.Name, Set: f.Set, AutoResume: f.AutoResume,
		Runtime: host.Real, Network: transport.TLS{Credentials: f.Credentials}, Listener: listener, NewPoller: transport.NewSystemPoller,
		Dir: records, Identify: identify, Logger: log, Metrics: metrics,
		KeepSet: func(set *pb.AnchorSet) error { return folder.WriteSet(path, f.Credentials.Identity.Name, set) },
	}
	memory, lock, err := folder.OpenMemory(folder.MemoryBase(), f.Credentials)
	if err != nil {
		log.Warn("this anchor has no memory beyond its process, so each restart counts as a reboot", "reason", err, "variable", folder.MemoryVariable)
		return anchor.Serve(ctx, c)
	}
	defer lock.Close()
	c.Memory = &anchor.Memory{Dir: memory, Uptime: folder.Uptime}
	// A restore waits out the expiry of anchors that it can't reach. On loopback it ends their memory itself.
	if !onLoopback(f) {
		c.Memory.Expiry = anchor.MemoryExpiry
	}
	return anchor.Serve(ctx, c)
}

func onLoopback(f *folder.Folder) bool {
	for _, a := range f.Set.GetAnchors() {
		if !topology.IsLoopback(a.Address) {
			return false
		}
	}
	return topology.IsLoopback(f.Listen)
}
