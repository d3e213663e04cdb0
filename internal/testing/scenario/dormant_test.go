package scenario

import (
	"encoding/binary"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/peer"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func withShards(count int) func(*pb.ClusterMap) {
	return func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, count, 3) }
}

// countRaftWrites restarts the nodes, and from then on counts the writes between them that begin with a group's own message.
func (c *cluster) countRaftWrites() *int {
	count := 0
	c.OnConnect = func(p *machine.Pipe) {
		p.OnWrite = func(first []byte) {
			hello, end := new(pb.Hello), must.Get(transport.FrameSize(first, transport.MaxFrame))
			if p.OnWrite = nil; hello.UnmarshalVT(first[transport.FrameHeader:end]) == nil && hello.Purpose == c.layout.RaftPurpose() {
				p.OnWrite = func(b []byte) {
					if group, size := binary.Uvarint(b[transport.FrameHeader:]); size > 0 && group < peer.DormantGroups && binary.BigEndian.Uint32(b) > 0 {
						count++
					}
				}
			}
		}
	}
	each(c.nodes, (*server).restart)
	c.RunFor(5 * time.Second)
	count = 0
	return &count
}

// leading counts the shards that a node leads.
func (s *server) leading() (count int) {
	for _, r := range s.status().GetReplicas() {
		if r.Leader && r.Shard != control.Group {
			count++
		}
	}
	return count
}

func TestIdleGroupsSendNoMessagesOfTheirOwnAndKeepTheirLeaders(t *testing.T) {
	c := newCluster(t, withShards(7))
	writes := c.countRaftWrites()
	terms := c.a.terms()
	c.RunFor(patience)
	must.Equal(t, *writes, 0)
	c.ends(c.newClient().put("v1"), "v1")
	must.Equal(t, *writes > 0, true)
	must.Equal(t, c.a.terms(), terms)
}

func TestADormantGroupFailsOverAsSoonAsABusyOne(t *testing.T) {
	const timeout = 300 * time.Millisecond
	for name, f := range map[string]struct {
		strike func(*cluster)
		within time.Duration
	}{
		"killed":    {func(c *cluster) { c.a.kill() }, 3 * timeout / 2},
		"paused":    {func(c *cluster) { c.a.process.Pause() }, 3 * timeout / 2},
		"mute":      {func(c *cluster) { c.Cut(c.a.Machine, c.b.Machine); c.Cut(c.a.Machine, c.c.Machine) }, 3 * timeout / 2},
		"deaf":      {func(c *cluster) { c.Cut(c.b.Machine, c.a.Machine); c.Cut(c.c.Machine, c.a.Machine) }, 7 * timeout / 2},
		"storeless": {func(c *cluster) { c.a.openErr.Store(new(error(syscall.EACCES))); c.a.restart() }, 3 * timeout / 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.RunFor(time.Second)
			f.strike(c)
			c.RunFor(f.within)
			must.Equal(t, c.b.leading()+c.c.leading() > 0, true)
		})
	}
}

// The node's other replica stays dormant, so its frames keep coming.
func TestADormantLeaderWhoseCheckpointFailsIsReplaced(t *testing.T) {
	c := newCluster(t)
	c.ends(c.newClient().put("v1"), "v1")
	c.a.tableErr.Store(new(error(syscall.EIO)))
	c.a.openErr.Store(new(error(syscall.EIO)))
	for end := c.Now() + 3*patience; c.a.replica().GetJoined() && c.Now() < end; {
		c.RunFor(moment)
	}
	c.RunFor(time.Second / 2)
	must.Equal(t, c.b.leading()+c.c.leading(), 1)
}

func TestADormantLeaderFillsAFollowerThatReturns(t *testing.T) {
	c := newCluster(t)
	resume := c.c.process.Pause()
	c.ends(c.newClient().put("v1"), "v1")
	c.RunFor(2 * time.Second)
	resume()
	c.awaitSameLog(c.c, c.a)
}
