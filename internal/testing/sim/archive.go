package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientlink "github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// archiving is two followers of one archive, which are killed and paused all through the storm, while their store fails.
type archiving struct {
	store      backup.Store
	conditions objects.Conditions
	config     archive.Config
	machines   [2]*machine.Machine
	followers  [2]*machine.Process
	last       *pb.Backup // This is what a restore would have had at the last look.
}

// startArchiving does so in one seed of three.
func (s *sim) startArchiving(seed uint64) {
	if seed%3 == 2 {
		s.startArchivers(seed)
	}
}

func (s *sim) startArchivers(seed uint64) {
	a := &archiving{store: memstore.New(), config: archive.Config{Keep: pick(s, time.Second, time.Hour), BaseEvery: pick(s, 0, time.Second, 4*time.Second)}}
	s.archiving, a.config.PageBytes = a, [...]int{0, 1 << 10, 8 << 10}[seed/3%3]
	for i := range a.machines {
		a.machines[i] = s.NewMachine(fmt.Sprint("archiver-", i))
		s.startArchiver(i)
	}
	s.NewMachine("archive-faults").Start(pki.Identity{}, func(p *machine.Process) {
		for host.Sleep(p.Context(), p, s.Between(time.Second/10, 3*time.Second)) && !s.calm {
			switch i := s.Rand.IntN(2); s.Rand.IntN(4) {
			case 0:
				a.followers[i].Kill()
				s.startArchiver(i)
			case 1:
				s.After(s.Between(time.Second/10, 4*time.Second), a.followers[i].Pause())
			default:
				a.conditions = objects.Conditions{Delay: pick(s, 0, 20*time.Millisecond, time.Second/4), Failures: pick[uint64](s, 0, 5, 30), Away: s.Chance(0.15)}
			}
			s.lookAtArchive(p)
		}
		a.conditions = objects.Conditions{}
	})
}

func (s *sim) startArchiver(i int) {
	a := s.archiving
	a.followers[i] = a.machines[i].Start(pki.Identity{Role: pki.Archiver, Name: "archiver"}, func(p *machine.Process) {
		var addresses []string
		for _, node := range s.nodes {
			addresses = append(addresses, node.Name)
		}
		c := a.config
		c.Runtime, c.Verifier, c.Store, c.Logger = p, proof.NewVerifier(s.issuer.CA), objects.Unreliable(p, a.store, &a.conditions), s.log.With("archiver", i)
		c.Pool = clientlink.New(p, p, addresses, c.Verifier)
		defer c.Pool.Close()
		if err := archive.NewFollower(c).Run(p.Context()); err != nil {
			s.failf("an archiver has given up: %v", err)
		}
	})
}

// lookAtArchive fails the run if the archive is damaged, or if a restore would now have less than before. It returns nil while no base is ready.
func (s *sim) lookAtArchive(p *machine.Process) *archive.Base {
	a := s.archiving
	base, err := archive.Open(p.Context(), p, a.store, s.issuer.CA)
	if err != nil {
		if a.last != nil || errors.As(err, new(*archive.DamagedError)) {
			s.failf("the archive does not open: %v", err)
		}
		return nil
	}
	before, now := a.last, base.Backup
	if a.last = now; before == nil {
		return base
	}
	was, _ := control.LatestLoss(before.Map)
	epoch, _ := control.LatestLoss(now.Map)
	for _, old := range before.Parts {
		for _, part := range now.Parts {
			kept := old.Log.LastIndex
			if loss := part.Shard.Loss; old.Shard.Id <= loss.GetLost() { // A follower may have read on from the stranded nodes, but no restore keeps that.
				kept = min(kept, loss.Index)
			}
			if was == epoch && old.Shard.First <= part.Shard.Last && part.Shard.First <= old.Shard.Last && (part.Log.LastIndex < kept || now.Map.Version < before.Map.Version) {
				s.failf("the archive has gone back, at %s, from {%v} to {%v}", base.Name, old, part)
			}
		}
	}
	return base
}

// finishArchive checks that the archive catches up, and then has what the shards' stores have.
func (s *sim) finishArchive(c *caller) {
	a := s.archiving
	if a == nil {
		return
	}
	inspector := s.NewMachine("inspector").Start(s.nodes[s.current.Nodes[0].Id-1].Identity, func(p *machine.Process) {
		m, indexes, stores := s.current, map[uint32]uint64{}, map[uint32][]*pb.Transfer_Row{}
		for _, shard := range m.Shards[1:] {
			indexes[shard.Id], stores[shard.Id] = s.fetchStore(p, s.nodes[shard.Members[0].Node-1], shard)
		}
		base := s.awaitArchive(p, m, indexes)
		if base == nil {
			return
		}
		for i, rows := range s.readArchive(p, base) {
			if part := base.Backup.Parts[i]; indexes[part.Shard.Id] > 0 {
				id := part.Shard.Id
				rows, stores[id] = withoutGrowth(rows), withoutGrowth(stores[id])
				if !s.agree(part.Log.LastIndex, rows, indexes[id], stores[id], true) || !sameContents(rows, stores[id]) {
					s.failf("shard %d in %s, at entry %d, disagrees with its store at entry %d", id, base.Name, part.Log.LastIndex, indexes[id])
				}
				s.counts["archived shards compared"]++
			}
		}
	})
	for inspector.Alive() {
		host.Sleep(context.Background(), c.process, s.election/10)
	}
}

// withoutGrowth leaves out the clients' growth, which an archive does not follow.
func withoutGrowth(rows []*pb.Transfer_Row) []*pb.Transfer_Row {
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool {
		return row.Key[0] == store.FirstValueKey[0] && store.IsTally(string(row.Key[1:]))
	})
}

// awaitArchive stops the followers once the archive has reached a map, and an entry of each of its shards.
func (s *sim) awaitArchive(p *machine.Process, m *pb.ClusterMap, indexes map[uint32]uint64) *archive.Base {
	for end := s.Now() + 2*progressBound; s.Now() < end && host.Sleep(p.Context(), p, time.Second/4); {
		base := s.lookAtArchive(p)
		reached := base != nil && base.Backup.Map.Version >= m.Version && len(base.Backup.Parts) == len(indexes)
		for i := 0; reached && i < len(indexes); i++ {
			part := base.Backup.Parts[i]
			reached = part.Source == nil && part.Log.LastIndex >= indexes[part.Shard.Id]
		}
		if reached {
			for _, follower := range s.archiving.followers {
				follower.Kill()
			}
			return base
		}
	}
	s.failf("the archive has not caught up with the entries %v: {%v}", indexes, s.archiving.last.GetParts())
	return nil
}

func (s *sim) readArchive(p *machine.Process, base *archive.Base) [][]*pb.Transfer_Row {
	parts, changes := make([][]*pb.Transfer_Row, len(base.Backup.Parts)), uint64(0)
	err := base.Read(p.Context(), archive.Sink{
		Rows:   func(i int, rows []*pb.Transfer_Row) error { parts[i] = append(parts[i], rows...); return nil },
		Access: func(more [][]byte) error { changes += uint64(len(more)); return nil },
	})
	if err != nil || changes != base.Backup.Map.Access.GetNumber() {
		s.failf("%s gives %d changes of access, of %d: %v", base.Name, changes, base.Backup.Map.Access.GetNumber(), err)
	}
	return parts
}

// sameContents reports whether the contents that both stores have are the same.
func sameContents(a, b []*pb.Transfer_Row) bool {
	contents := map[string][]byte{}
	for _, row := range append(a[:len(a):len(a)], b...) {
		if _, lost := store.Lost(row); row.Key[0] != 'c' || lost {
			continue
		}
		if other := contents[string(row.Key)]; other != nil && !bytes.Equal(other, row.Value) {
			return false
		}
		contents[string(row.Key)] = row.Value
	}
	return true
}
