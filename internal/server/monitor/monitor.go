// Package monitor shows one running node or anchor to its operator: metrics for Prometheus, health and
// readiness for a supervisor or a load balancer, and a log line when something goes wrong or comes right.
//
// It is served without authentication, so it holds only counts, machines' names and shards' numbers.
// It names no object and no client, and answering asks no other machine.
package monitor

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Machine watches a node or an anchor. It is a node.Monitor.
type Machine struct {
	// Anchor is for an anchor to fill in.
	Anchor anchor.Metrics

	credentials *pki.Credentials
	dataDir     string
	started     time.Time
	node        atomic.Pointer[node.View] // This is nil until a node has read its log.
	stopping    atomic.Bool
}

// New returns the monitor of a machine that is about to start.
func New(credentials *pki.Credentials, dataDir string) *Machine {
	return &Machine{credentials: credentials, dataDir: dataDir, started: time.Now()}
}

// Watch implements node.Monitor.
func (m *Machine) Watch(v node.View) { m.node.Store(&v) }

// Describe implements node.Monitor.
func (m *Machine) Describe(f *pb.NodeFigures) {
	f.Release, f.UptimeMs = Release(), time.Since(m.started).Milliseconds()
	f.DiskBytes, f.DiskFreeBytes = m.diskSpace()
}

// Stopping notes that the machine has been told to stop.
func (m *Machine) Stopping() { m.stopping.Store(true) }

// ready says why the machine should be given no work, if so.
func (m *Machine) ready() error {
	switch view := m.node.Load(); {
	case m.stopping.Load():
		return errors.New("it is stopping")
	case view != nil:
		return view.Ready()
	case m.Anchor.Serving.Load():
		return nil
	case m.Anchor.Retired.Load():
		return errors.New("a restore has retired it")
	case m.Anchor.Started.Load():
		return errors.New("it is not warm: it waits for its peers, or for ledgerlock resume")
	}
	return errors.New("it is starting")
}

// diskSpace returns the size of the data directory's file system, and what an ordinary user may still fill.
// Both are 0 if the system won't say.
func (m *Machine) diskSpace() (size, free uint64) {
	usage, _ := vfs.Default.GetDiskUsage(m.dataDir)
	return usage.TotalBytes, usage.AvailBytes
}
