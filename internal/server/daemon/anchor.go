package daemon

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// serveAnchor runs the anchor whose folder is at a path.
func serveAnchor(ctx context.Context, path string, f *folder.Folder, listener transport.Listener, metrics *anchor.Metrics, log *slog.Logger) error {
	records, identify, err := folder.OpenRecords(path)
	if err != nil {
		return err
	}
	base, err := filepath.Abs(folder.MemoryBase())
	if err != nil {
		return err
	}
	endMemory := func(base string) error { return folder.EndMemory(base, f.Credentials.CA, f.Credentials.Identity.Name) }
	if f.AsksForAutoResume {
		log.Warn("the setting in machine.toml is ignored", "reason", topology.ErrAutoResume)
	}
	c := anchor.Config{
		Name: f.Credentials.Identity.Name, Set: f.Set, MayHaveRun: !folder.SpendFirstStart(path),
		Runtime: host.Real, Network: transport.TLS{Credentials: f.Credentials}, Listener: listener, NewPoller: transport.NewSystemPoller,
		Dir: records, Identify: identify, Logger: log, Metrics: metrics,
		EndMemory: endMemory, IdleCores: host.IdleCores(1, nil),
		Expires: func() time.Time { return f.Credentials.Current().Identity.Expires },
	}
	memory, lock, err := folder.OpenMemory(base, f.Credentials)
	if err != nil {
		log.Warn("this anchor has no memory beyond its process, so each restart counts as a reboot", "reason", err, "variable", folder.MemoryVariable)
		c.MemoryRefused = runtime.GOOS == "linux" // Elsewhere no admin could mend that.
		return anchor.Serve(ctx, c)
	}
	defer func() { _ = lock.Close() }()
	c.Memory = &anchor.Memory{Dir: memory, Location: base, Uptime: folder.Uptime}
	c.Memory.Remake = func() error {
		_ = lock.Close() // The directory that it locks may be gone.
		_, renewed, err := folder.OpenMemory(base, f.Credentials)
		if err == nil {
			lock = renewed
		}
		return err
	}
	c.EndMemory = func(other string) error {
		if sameDirectory(base, other) {
			return nil
		}
		return endMemory(other)
	}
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

// sameDirectory reports whether two paths lead to one directory, as through a link or a bind mount.
func sameDirectory(a, b string) bool {
	one, _ := os.Stat(a) // SameFile reports false for nil.
	other, _ := os.Stat(b)
	return os.SameFile(one, other)
}
