package sim

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/sim/machine"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// collectEagerly makes some runs drop contents almost at once, from segments that stores point into, while slow
// backups and repairs read those stores. Drawn one by one, these conditions would hardly ever meet.
func (s *sim) collectEagerly() {
	if s.maxContents > 24<<10 || !s.Chance(0.04) {
		return
	}
	s.minContents, s.maxContents = 12<<10, 24<<10
	s.sizes.Segment, s.sizes.Checkpoint = pick(s, 64, 128)<<10, pick(s, 256, 1024)
	s.retention, s.think = s.elections(0.5, 2), s.elections(4, 10)
	s.After(s.election, s.startSlowCopier)
	s.After(s.election, s.startBurstWriter)
}

// startBurstWriter pauses for about a retention, so that the log's current segment is swept, and then fills that segment.
func (s *sim) startBurstWriter() {
	s.startAsAdmin("burst-writer", func(c *caller) {
		for !s.calm {
			for range 4 {
				host.Sleep(c.process.Context(), c.process, s.Between(s.retention/4, s.retention/2))
				c.within(s.election, func(ctx context.Context) { s.read(ctx, c) })
			}
			for n := 2 + s.Rand.IntN(8); n > 0 && !s.calm; n-- {
				c.within(2*s.election, func(ctx context.Context) { s.write(ctx, c) })
			}
		}
	})
}

// startSlowCopier copies stores all through the storm, and keeps each source's snapshot open for a while.
func (s *sim) startSlowCopier() {
	s.NewMachine("copier").Start(s.nodes[0].Identity, func(p *machine.Process) {
		for host.Sleep(p.Context(), p, s.elections(0.2, 2)) && !s.calm {
			shard := pick(s, s.current.Shards...)
			for _, member := range shard.Members {
				p.Go(func() { s.copySlowlyFrom(p, s.nodes[member.Node-1], shard.Id) })
			}
			host.Sleep(p.Context(), p, 4*s.election)
		}
	})
}

func (s *sim) copySlowlyFrom(p *machine.Process, node *member, shard uint32) {
	conn, err := wire.DialMachine(context.Background(), p, p, node.Name, node.Identity, pb.Hello_TRANSFER, time.Second)
	if err != nil {
		return
	}
	defer conn.Close()
	conn.Send(&pb.TransferRequest{Promise: &pb.Promise{Shard: shard, Parent: shard}})
	s.counts["slow copies"]++
	host.Sleep(p.Context(), p, s.elections(1, 4))
}

// watchedLog fails the run if a node reads a segment that it has deleted itself. Its peers would mend the loss, and hide it.
type watchedLog struct {
	host.Dir
	sim     *sim
	program *program
}

func (d watchedLog) Open(name string) (host.File, error) {
	f, err := d.Dir.Open(name)
	if errors.Is(err, fs.ErrNotExist) && strings.HasSuffix(name, ".log") && !d.program.damaged {
		d.sim.failf("%s has deleted the segment %s, which it still points into", d.program, name)
	}
	return f, err
}
