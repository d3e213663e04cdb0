// Package anchor keeps each node's promises where the node's own disk can't take them back.
// It has both sides: Serve is the anchor process, and Set is a node's view of its anchors.
//
// An anchor's disk can be put back too, so an anchor vouches only for what it has remembered without a break.
// After any other start it fills itself from its peers. Package quorum has those rules, and life.go applies them.
package anchor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Config is what an anchor runs on.
type Config struct {
	Name     string
	Runtime  host.Runtime
	Listener transport.Listener
	Network  transport.Network // This dials the anchor's peers.
	Timeout  time.Duration     // This limits the wait for a peer's answer. If it is 0, it is defaultTimeout.
	Dir      host.Dir
	Memory   *Memory // If this is nil, a life ends with its process.
	// MemoryRefused says that Memory is nil because its directory can't be used.
	MemoryRefused bool
	// EndMemory deletes this anchor's memory at a Memory.Location, if there is one. It fails if a process is using that.
	EndMemory func(location string) error
	// Set is from the anchor's folder. One that a release before 0.4 has written lacks it, and the anchor learns it from a node or a peer.
	Set *pb.AnchorSet
	// MayHaveRun voids the word that init leaves in Dir. It is set unless the folder is known never to have run, even as a copy.
	MayHaveRun bool
	Logger     *slog.Logger
	Metrics    *Metrics // This may be nil.
	Identify   Identify // This identifies Dir's files. If it is nil, the anchor keeps no witness.
	// Expires gives the end of its certificate, which a renewal moves. A node's open connection would not show that. It may be nil.
	Expires func() time.Time
	// NewPoller drives the connections. If it is nil, it is transport.NewGoroutinePoller.
	NewPoller transport.NewPoller
	// IdleCores tells how much of one core the anchor has lately had no use for. If it is nil, the anchor asks for no rounds.
	IdleCores func() float64
}

const (
	defaultTimeout = 2 * time.Second
	// noRoomPause is how long an anchor waits before it tries a full disk again.
	noRoomPause = 100 * time.Millisecond
)

// server is a running anchor. All but its atomics belong to the goroutine of its loop.
type server struct {
	Config
	ctx        context.Context // This ends when Serve returns.
	goroutines *host.Group
	conns      transport.Conns

	disk    *disk
	state   *pb.AnchorState // This is the disk's.
	memory  *memory
	witness *witness
	unsaved bool             // The state may have changed in this turn.
	saves   [3]time.Duration // This is how long the last three took. The first request on a connection may have waited for all.

	// boot is named by every request of a node. It changes with each process, and with the mode.
	boot atomic.Uint64
	mode mode
	// edition rises whenever the life changes, which each node must hear with its next reply.
	edition int

	bulletin
	lives
	peers []*peer // These are by place. The anchor's own is nil.
	loop
}

// mode decides how the anchor answers nodes.
type mode struct {
	retired bool
	rank    quorum.Rank
	state   quorum.State
}

func (m mode) serves() bool { return m.state == quorum.Warm && !m.retired }

// Serve runs an anchor until ctx ends, or a write to its disk fails.
func Serve(ctx context.Context, c Config) error {
	defer c.Listener.Close()
	d, err := openPastBadSector(ctx, c.Runtime, c.Dir, c.Logger)
	if err != nil {
		return err
	}
	defer d.close()
	c.Metrics, c.Timeout = cmp.Or(c.Metrics, new(Metrics)), cmp.Or(c.Timeout, defaultTimeout)
	c.Network = transport.NewAdaptiveDialer(c.Runtime, c.Network)
	if c.NewPoller == nil {
		c.NewPoller = transport.NewGoroutinePoller
	}
	ctx, cancel := context.WithCancel(ctx)
	s := &server{Config: c, ctx: ctx, goroutines: host.NewGroup(c.Runtime), disk: d, state: d.state, edition: 1}
	s.chores, s.outranked = host.NewMailbox[*chore](c.Runtime), c.Runtime.NewSignal()
	s.witness = newWitness(c, d)
	s.drawBoot()
	defer func() {
		cancel()
		s.conns.Close()
		s.goroutines.Wait()
		s.memory.close()
	}()
	if err := s.recall(); err != nil {
		return err
	}
	if err := s.settle(); err != nil || ctx.Err() != nil {
		return err
	}
	if s.poller, err = c.NewPoller(c.Runtime, s.chores.Signal); err != nil {
		return err
	}
	s.witness.renew()
	s.goroutines.Go(func() { s.witness.keepFresh(ctx) })
	s.goroutines.Go(s.keepMemory)
	s.goroutines.Go(s.renewOutranked)
	c.Runtime.Go(func() { _ = c.Listener.Serve(s.accept) })
	c.Logger.Info("anchor is serving", "nodes", len(s.state.Nodes))
	return s.run()
}

// settle makes the changes of a turn durable, and only then lets anyone see them. It does nothing once the context has ended.
func (s *server) settle() error {
	s.storeLife()
	if s.unsaved {
		if err := s.save(); err != nil || s.unsaved {
			return err
		}
	}
	now := mode{s.state.Retirement != nil, s.life.Rank, s.life.State}
	if now != s.mode {
		s.mode = now
		s.dropNodes()
		s.logMode()
	}
	s.witness.vouch(now.state == quorum.Warm || s.prepared)
	s.updateBulletin()
	s.Metrics.publish(s)
	return nil
}

// save writes the state to memory, and then to the disk. It waits while the disk is full, until the context ends.
func (s *server) save() error {
	if err := s.memory.store(s.state); err != nil {
		return err
	}
	s.state.Witnessed = s.state.Witnessed || s.witness.exists.Load()
	for {
		began := s.Runtime.Elapsed()
		err := s.disk.save()
		took := s.Runtime.Elapsed() - began
		s.Metrics.Syncs.Observe(took)
		wasFull := s.Metrics.DiskFull.Swap(host.NoRoom(err))
		switch {
		case err == nil:
			s.saves, s.unsaved = [3]time.Duration{s.saves[1], s.saves[2], took}, false
			return nil
		case !host.NoRoom(err):
			return fmt.Errorf("cannot write to %s: %w", s.Dir, err)
		case !wasFull:
			s.Metrics.Serving.Store(false)
			s.Logger.Error("the disk is full, so this anchor answers nobody until it has room", "error", err)
		}
		if !host.Sleep(s.ctx, s.Runtime, noRoomPause) {
			return nil
		}
	}
}

// dropNodes makes every node connect and claim again, so that all the answers on one connection come from one life.
func (s *server) dropNodes() {
	s.drawBoot()
	s.closeCallers()
}

func (s *server) drawBoot() { s.boot.Store(host.Random() | 1) }

func (s *server) logMode() {
	switch {
	case s.mode.retired:
		s.Logger.Warn("this anchor's cluster has been retired, so it serves no node", "by", s.state.Retirement.GetAdmin())
	case s.mode.state == quorum.Cold:
		s.Logger.Info("anchor is cold: it serves no node until it has copied enough of its peers", "disk", s.evidence)
	case s.mode.state == quorum.Attested:
		s.Logger.Info("anchor is attested")
	case s.mode.state == quorum.Warm:
		s.Logger.Info("anchor is warm")
	case s.mode.state == quorum.Outranked:
		s.Logger.Warn("another copy of this anchor has taken its place. If both run, stop one for good")
	}
}
