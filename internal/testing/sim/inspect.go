package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// These look at what frames don't show by themselves.

// inspectLog checks what a node's disk calls committed. A superseded clone can get nothing out,
// but its disk may be the one that stays.
func (s *sim) inspectLog(d *data) {
	disk := d.disk.Copy()
	s.NewMachine("inspector").Start(pki.Identity{}, func(p *machine.Process) {
		_, logs, err := wal.Open(p.Dir(disk), s.sizes.Segment)
		s.must(err)
		for _, shard := range slices.Sorted(maps.Keys(logs)) {
			promise := logs[shard].Promise
			s.sawCommit(s.logOf(promise), lastOf(promise), promise.Commit)
		}
	})
}

// compareStores checks that a shard's replicas have decided alike. Clients see only the leader's decisions.
func (s *sim) compareStores() *machine.Process {
	return s.NewMachine("inspector").Start(s.nodes[s.current.Nodes[0].Id-1].Identity, func(p *machine.Process) {
		for _, shard := range s.current.Shards {
			stores := map[uint64][]*pb.Transfer_Row{} // by the index of their checkpoints
			for _, member := range shard.Members {
				index, rows := s.fetchStore(p, s.nodes[member.Node-1], shard)
				s.checkHeads(shard.Id, member.Node, rows)
				for _, otherIndex := range slices.Sorted(maps.Keys(stores)) {
					if !s.agree(index, rows, otherIndex, stores[otherIndex], s.remadeHeads(shard)) {
						s.failf("the store of shard %d on node %d, at entry %d, disagrees with a peer's at entry %d", shard.Id, member.Node, index, otherIndex)
					}
					s.counts["stores compared"]++
				}
				if index > 0 {
					stores[index] = rows
				}
			}
		}
	})
}

// fetchStore asks for a replica's store as a wiped peer would. The index is 0 if it can't be had, as when
// the replica finds damage that nothing had read yet.
func (s *sim) fetchStore(p *machine.Process, node *member, shard *pb.ShardInfo) (index uint64, rows []*pb.Transfer_Row) {
	conn, err := transport.DialMachine(context.Background(), p, p, node.Name, node.Identity, pb.Hello_TRANSFER, time.Second)
	if err != nil {
		return 0, nil
	}
	defer conn.Close()
	request := &pb.TransferRequest{Promise: &pb.Promise{Shard: shard.Id, Parent: shard.Id}}
	if shard.Last != shard.AsMade().Last { // its stores differ in what they still have of its children
		request.Heir = shard
	}
	conn.Send(request)
	for _, err = conn.ReceiveHello(); err == nil; {
		frame := new(pb.Transfer)
		if err = conn.Receive(frame, transport.MaxFrame); frame.End {
			return index, rows
		}
		index, rows = max(index, frame.Offer.GetStoreIndex()), append(rows, frame.Rows...)
	}
	return 0, nil
}
