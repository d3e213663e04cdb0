package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// disaster is an admin who takes backups in the middle of the storm, and seeds nodes with them or accepts a loss.
type disaster struct {
	losing  bool            // the run may accept a loss, so what was confirmed need not stay
	givenUp map[uint32]bool // the shards whose loss may have been accepted
	desk    *machine.Machine
	rootChange
}

// taken is a backup.
type taken struct {
	*pb.Backup
	disk  *machine.Disk
	began int64
}

// opener opens what a shard is to go on from, for one run of the command. If its part is current, that has every verdict from before the time safe.
type opener func(*machine.Process) (_ rescue.Source, safe int64)

func (t *taken) open(p *machine.Process) (_ rescue.Source, safe int64) {
	return rescue.BackupIn(backup.InDir(p.Dir(t.disk))), t.began
}

// atDesk runs one of the admin's commands, for up to some time.
func (s *sim) atDesk(waiter *machine.Process, limit time.Duration, command func(context.Context, *machine.Process, *rescue.Admin)) {
	var stands []*machine.Process // in the names of nodes
	p := s.desk.Start(pki.Identity{Role: pki.Admin, Name: "rescuer"}, func(p *machine.Process) {
		config := rescue.Config{Runtime: p, Network: p, CA: s.issuer.CA, Progress: func(string) {}}
		for _, n := range s.current.Nodes {
			config.Addresses = append(config.Addresses, n.Address)
		}
		config.As = func(node string) (transport.Network, error) {
			s.note("rescue: deletions in a node's name", "node", node)
			stands = append(stands, s.desk.Start(pki.Identity{Role: pki.Node, Name: node}, func(p *machine.Process) { host.Sleep(p.Context(), p, time.Hour) }))
			return stands[len(stands)-1], nil
		}
		command(p.Context(), p, rescue.New(config))
	})
	for end := s.Now() + limit; p.Alive() && s.Now() < end; {
		host.Sleep(context.Background(), waiter, min(s.election/4, end-s.Now()))
	}
	for _, p := range append(stands, p) {
		p.Kill()
	}
}

// takeBackup returns nil if it can't have one in time.
func (s *sim) takeBackup(waiter *machine.Process, scope rescue.Scope) (b *taken) {
	s.atDesk(waiter, s.elections(10, 30), func(ctx context.Context, p *machine.Process, admin *rescue.Admin) {
		t := &taken{disk: s.NewDisk("backup"), began: s.witness.Now()}
		var err error
		if t.Backup, err = admin.Backup(ctx, backup.InDir(p.Dir(t.disk)), scope); err != nil {
			s.note("rescue: backups that failed", "error", err)
			return
		}
		for _, part := range t.Parts {
			if _, err := rescue.Verify(backup.InDir(p.Dir(t.disk)), part); err != nil {
				s.failf("a backup does not verify: %w", err)
			}
		}
		s.note("rescue: backups", "parts", t.Parts)
		b = t
	})
	return b
}

// startSeeder puts backups of any age, some of them damaged or of another shard, on nodes' disks. That must lose nothing.
func (s *sim) startSeeder() {
	s.desk = s.NewMachine("desk")
	var backups []*taken
	s.NewMachine("seeder").Start(pki.Identity{}, func(p *machine.Process) {
		for host.Sleep(context.Background(), p, s.elections(0.1, 4)) && !s.calm {
			if b := s.takeBackup(p, rescue.Scope{Salvage: s.Chance(0.5)}); b != nil {
				backups = append(backups, b)
			}
		}
	})
	seed := func(s *sim, p *program, at scene) bool {
		if len(backups) == 0 || !pick(s, (*sim).wipe, (*sim).restore)(s, p, at) {
			return false
		}
		b := pick(s, backups...)
		for _, part := range b.Parts {
			name := backup.SeedName(pick(s, part, part, part, pick(s, b.Parts...)).Shard.Id)
			if b.disk.CopyFileAs(backup.PartName(part.Shard.Id), p.data.disk, name); s.Chance(0.15) {
				p.data.disk.Damage(name, s.spoil)
			}
		}
		return true
	}
	for range 1 + len(s.kinds)/3 {
		s.kinds = append(s.kinds, fault{"seeded from a backup", pki.Node, seed})
	}
}

// startRescuer cuts the admin off from most of a shard, which may well go on serving the clients that still reach it,
// and accepts its loss. The command is killed at any step, and run again. The cluster needs five nodes.
func (s *sim) startRescuer() {
	s.desk, s.givenUp = s.NewMachine("desk"), map[uint32]bool{}
	s.reshaper = s.NewMachine("rescuer").Start(pki.Identity{}, func(p *machine.Process) {
		host.Sleep(context.Background(), p, s.elections(2, 10))
		b := s.takeBackup(p, rescue.Scope{})
		if s.changesRoot {
			s.changeRoot(p)
		}
		host.Sleep(context.Background(), p, s.elections(0.1, 8))
		shard := s.strand()
		if s.calm || shard == nil {
			return
		}
		if host.Sleep(context.Background(), p, s.elections(1, 6)); b == nil || s.Chance(0.5) {
			b = s.takeBackup(p, rescue.Scope{Shard: shard.Id, Salvage: true})
		}
		if b != nil {
			s.acceptLoss(p, shard, b.open)
		}
	})
}

// strand kills two nodes of a shard, or leaves them only each other, their anchors and some clients. The control group can spare them.
// They are cut off from the admin's desk, and from any further machines.
func (s *sim) strand(further ...*machine.Machine) *pb.ShardInfo {
	outside := func(m *pb.Member) bool { return s.current.Shards[0].MemberOn(m.Node) == nil }
	shards := slices.DeleteFunc(slices.Clone(s.current.Shards), func(shard *pb.ShardInfo) bool { return !slices.ContainsFunc(shard.Members, outside) })
	if len(shards) == 0 || s.calm {
		return nil
	}
	shard, kills := pick(s, shards...), s.Chance(0.3)
	first := slices.IndexFunc(shard.Members, outside)
	pair := []*member{s.nodes[shard.Members[first].Node-1], s.nodes[shard.Members[(first+1)%len(shard.Members)].Node-1]}
	others := append([]*machine.Machine{s.desk}, further...)
	for _, p := range s.everyone() {
		if !slices.Contains(pair, p.member) && (p.Role == pki.Node || kills || p.Role == pki.Client && s.Chance(0.5)) {
			others = append(others, p.machine)
		}
	}
	for _, p := range slices.Concat(pair[0].programs, pair[1].programs) {
		s.until(pick(s, s.elections(20, 120), time.Hour), s.Part(p.machine, others...))
	}
	s.note("rescue: shards stranded", "shard", shard.Id, "nodes", []string{pair[0].Name, pair[1].Name}, "from clients too", kills)
	return shard
}

func (s *sim) acceptLoss(waiter *machine.Process, lost *pb.ShardInfo, open opener) {
	loss := check.AcceptedLoss{Start: s.witness.Now(), First: lost.First, Last: lost.Last}
	for done := false; !done; {
		limit := pick(s, s.elections(0.1, 10), s.elections(5, 40), s.elections(30, 80))
		if s.calm {
			limit = progressBound
		}
		s.atDesk(waiter, limit, func(ctx context.Context, p *machine.Process, admin *rescue.Admin) {
			source, safe := open(p)
			plan, err := admin.Assess(ctx, lost.Id, source)
			if err != nil || s.calm && !plan.Begun {
				s.log.Info("no loss is accepted", "error", err)
				s.returnRoot(err)
				done = s.calm && s.withdraw(p, lost.Id)
				return
			}
			s.givenUp[lost.Id] = true
			next, err := admin.Accept(ctx, plan)
			if s.log.Info("accepting a loss", "error", err); err != nil {
				return
			}
			if plan.Part.Current {
				loss.Safe = safe
			}
			loss.End, loss.Epoch, loss.Index = s.witness.Now(), next.Loss.Epoch, next.Loss.Index
			for control.ReleaseOf(s.current, next.Id) == nil {
				host.Sleep(ctx, p, s.election)
			}
			loss.Floor = time.UnixMilli(control.ReleaseOf(s.current, next.Id).FloorMs)
			loss.TellsNames = loss.Epoch > s.current.AcknowledgedByAll()
			s.history.Record(check.AcknowledgedBy(pki.FirstAdminName, loss.Start, loss.Epoch))
			s.history.Record(loss.Event())
			s.note("rescue: losses accepted", "loss", next.Loss)
			done = true
		})
	}
}

// withdraw changes the map, so that no change that a killed command has left in the network can take effect.
// It reports whether the shard is still there.
func (s *sim) withdraw(p *machine.Process, shard uint32) bool {
	a := s.reshaperOn(p)
	a.change(&pb.MapChange{Values: []*pb.Value{{Name: "withdrawn", Data: []byte(s.Now().String())}}})
	return s.current.Shard(shard) != nil
}

// sawFirstPromise notes that a group starts from a backup. Its founders are stale until they have that.
func (s *sim) sawFirstPromise(p *pb.Promise) {
	if p.Stamp != nil && p.Stamp.Incarnation == 0 && s.losing {
		s.logs[p.Shard].born = p.LastIndex
		s.nodes[pb.NodeOf(p.Replica)-1].copying[p.Shard] = true
	}
}

// acknowledge does what an application must, if the error is a loss.
func (s *sim) acknowledge(c *caller, err error) bool {
	loss, lost := errors.AsType[*ledgerlock.LossError](err)
	if lost {
		s.counts["rescue: losses acknowledged"]++
		_ = c.AcknowledgeLoss(c.process.Context(), loss) // if that fails, the loss is stated again
	}
	return lost
}
