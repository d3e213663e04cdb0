package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// giveWord attests every anchor, as resume does, but with no look at the evidence. So the word may be false.
func (c *cluster) giveWord() {
	c.RunFor(moment)
	c.NewMachine("console").Do(pki.Identity{Role: pki.Admin, Name: "admin"}, patience, func(p *machine.Process) {
		caller := anchoradmin.Caller{Runtime: p, Network: p, Timeout: time.Second}
		each(c.anchors, func(s *server) {
			info := &pb.AnchorInfo{Name: s.identity.Name, Address: s.Name}
			report := must.Get(caller.Inspect(p.Context(), info))
			must.Get(caller.Attest(p.Context(), info, &pb.AnchorCall_Attest{Life: report.Id, Budget: c.layout.Settings.AnchorBudget}))
		})
	})
}

// saveForFalseWord takes a snapshot of every machine. The result restores them, and an admin then says that nothing was put back.
func (c *cluster) saveForFalseWord() (rollBack func()) {
	restore := saveAll(c.servers())
	return func() {
		restore()
		c.giveWord()
	}
}

func TestSnapshotsOfEveryMachineGiveNoAnswer(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	restoreAll := saveAll(c.servers())
	confirmed := c.ends(k.put("v2"), "v2")
	putNewestBack := saveAll(c.servers())
	restoreAll()
	c.ends(c.newClient().resolve(confirmed.ID), "unknown")
	_, err := c.newClient().head()
	must.Equal(t, err != nil, true)

	putNewestBack()
	c.giveWord()
	c.ends(c.newClient().resolve(confirmed.ID), "v2")
}

func TestAnchorsThatKeepTheirMemoryExposeSnapshotsOfEveryDisk(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	saved := map[*server]data{}
	each(c.servers(), func(s *server) { saved[s] = s.save() })
	confirmed := c.ends(k.put("v2"), "v2")
	putNodesBack := saveAll(c.nodes)
	each(c.servers(), (*server).kill)
	each(c.servers(), func(s *server) { s.data = saved[s]; s.start() })
	c.ends(c.newClient().resolve(confirmed.ID), "unknown")

	putNodesBack()
	c.ends(c.newClient().resolve(confirmed.ID), "v2")
}
