package sim

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// collectEagerly makes some runs drop contents soon, from segments that stores point into, while slow backups
// read those stores and the storm forces repairs. Drawn one by one, these conditions would hardly ever meet.
func (s *sim) collectEagerly() {
	if s.maxContents <= 24<<10 && s.Chance(0.04) {
		s.retainBriefly()
	}
}

func (s *sim) retainBriefly() {
	s.minContents, s.maxContents, s.shards = 16<<10, 24<<10, pick(s, 1, 1, 2)
	s.sizes.Segment, s.sizes.Checkpoint = pick(s, 128, 192)<<10, 16<<10
	// Appliances write seldom, but their pauses must stay far below the time that they have to finish in.
	s.retention, s.think, s.keepHistory = s.elections(1, 3), progressBound/20, 0
	s.After(s.election, s.startSlowBackups)
}

// startSlowBackups writes in bursts. Between two, it holds a copy of each store open for long enough that sweeps
// release the log's current segment, and then writes a little more into that segment.
func (s *sim) startSlowBackups() {
	s.startAsAdmin("slow-backup", func(c *caller) {
		write := func(times int) {
			for ; times > 0 && !s.calm; times-- {
				c.within(2*s.election, func(ctx context.Context) { s.write(ctx, c) })
			}
		}
		for !s.calm {
			write(4 + s.Rand.IntN(8))
			copies := s.beginCopies(c.process)
			host.Sleep(c.process.Context(), c.process, s.retention+s.elections(2, 5))
			write(1 + s.Rand.IntN(2))
			host.Sleep(c.process.Context(), c.process, s.elections(0.1, 0.5))
			for _, conn := range copies {
				conn.Close()
			}
		}
	})
}

// beginCopies asks every replica for its store. Each keeps its snapshot until the connection is closed.
func (s *sim) beginCopies(p *machine.Process) (copies []*transport.Conn) {
	for _, shard := range s.current.Shards[1:] {
		for _, member := range shard.Members {
			node := s.nodes[member.Node-1]
			if conn, err := transport.DialMachine(context.Background(), p, p, node.Name, node.Identity, pb.Hello_TRANSFER, s.election); err == nil {
				conn.Send(&pb.TransferRequest{Promise: &pb.Promise{Shard: shard.Id, Parent: shard.Id}})
				copies = append(copies, conn)
				s.counts["slow copies"]++
			}
		}
	}
	return copies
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
