package replica

import (
	"io"
	"log"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// modelGroup is a real Raft group whose every step a seed chooses. It has elections, partitions, late and lost messages, slow writes,
// power cuts, changes of the voters, and repairs of emptied disks. A write is anchored as soon as it is synced.
type modelGroup struct {
	*rand.Rand
	founders []uint64
	nodes    []*modelNode
	network  []*raftpb.Message
	now      uint64
	decided  []decision // The first is that of the entry after modelStart.
}

var modelStart = store.Point{Index: 1, Term: 1}

// decision is an entry that a leader has committed, and so may have acknowledged.
type decision struct {
	*raftpb.Entry
	quorum []acknowledgement
	// inherited is how many of those, at the start, have committed the last change of the voters before it.
	inherited int
}

// acknowledgement is a replica's disk at the moment when it first held what a leader has counted on.
type acknowledgement struct {
	replica uint64
	disk    modelDisk
}

type modelNode struct {
	id     uint64
	raft   *raft.RawNode
	tail   *tail
	voters []uint64
	swap   *pb.Swap
	cutOff bool
	writes []modelWrite
	disks  []modelDisk // This has each state that its disk was ever in.
}

type modelWrite struct {
	modelDisk
	responses []*raftpb.Message
}

type modelDisk struct {
	state     hardState
	entries   []*raftpb.Entry
	promise   *pb.Promise
	ends      wal.Ends
	emptiedAt uint64
}

func (n *modelNode) disk() modelDisk { return n.disks[len(n.disks)-1] }

func newModelGroup(seed uint64) *modelGroup {
	g := &modelGroup{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.founders = []uint64{1, 2, 3, 4, 5}[:3+2*(g.IntN(4)/3)]
	for id := range max(len(g.founders), 3+g.IntN(3)) {
		n := &modelNode{id: uint64(id + 1)}
		g.nodes = append(g.nodes, n)
		g.sync(n, modelDisk{state: hardState{term: 1, commit: 1}})
		g.start(n)
	}
	return g
}

func (g *modelGroup) sync(n *modelNode, d modelDisk) {
	last := lastOf(modelStart, d.entries)
	d.promise = &pb.Promise{
		Replica: n.id, Term: d.state.term, Vote: d.state.vote, Commit: d.state.commit,
		LastIndex: last.Index, LastTerm: last.Term, Stamp: &pb.Stamp{Incarnation: 1, Counter: g.now},
	}
	if len(n.disks) > 0 && d.emptiedAt == 0 {
		d.ends, d.emptiedAt = slices.Clone(n.disk().ends), n.disk().emptiedAt
	}
	d.ends = d.ends.With(d.promise)
	n.disks = append(n.disks, d)
}

func (g *modelGroup) start(n *modelNode) {
	n.tail, n.writes, n.voters, n.swap = &tail{members: &raftpb.ConfState{Voters: g.founders}}, nil, g.founders, nil
	n.tail.reset(n.disk().state, modelStart, n.disk().entries)
	n.raft = must.Get(raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: n.tail, Applied: modelStart.Index, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		ElectionTick: 1 << 20, HeartbeatTick: 1, AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: g.Uint64N(4) * entryOverhead, MaxCommittedSizePerReady: maxEntry, MaxInflightMsgs: 8,
	}))
}

// run takes some steps.
func (g *modelGroup) run(steps int) {
	for range steps {
		g.now++
		n := g.nodes[g.IntN(len(g.nodes))]
		switch choice := g.IntN(1000); {
		case choice < 15:
			_ = n.raft.Campaign()
		case choice < 25:
			n.cutOff = g.IntN(3) == 0
		case choice < 30:
			g.start(n)
		case choice < 35:
			g.repair(n, g.nodes[g.IntN(len(g.nodes))])
		case choice < 65:
			g.changeVoters(n)
		case choice < 105:
			_ = n.raft.Propose([]byte("request"))
		case choice < 135:
			n.raft.Tick()
		case choice < 550:
			g.finishWrite(n)
		default:
			g.receive(n)
		}
		g.process(n)
	}
}

// receive steps a few messages at once, as a member does with its inbox.
func (g *modelGroup) receive(n *modelNode) {
	g.network = slices.DeleteFunc(g.network, func(m *raftpb.Message) bool {
		if m.GetTo() != n.id || g.IntN(2) == 0 {
			return false
		}
		if !n.cutOff && !g.nodes[m.GetFrom()-1].cutOff && g.IntN(20) != 0 {
			if _, last := n.tail.end(); m.GetType() == raftpb.MsgHeartbeat && last.Term != m.GetTerm() {
				m.Commit = nil
			}
			g.step(n, m)
		}
		return true
	})
}

func (g *modelGroup) finishWrite(n *modelNode) {
	if len(n.writes) == 0 {
		return
	}
	w := n.writes[0]
	n.writes = n.writes[1:]
	if was := n.disk(); w.state.term != was.state.term || w.state.vote != was.state.vote || lastOf(modelStart, w.entries) != lastOf(modelStart, was.entries) {
		g.sync(n, w.modelDisk)
	}
	for _, m := range w.responses {
		if m.GetTo() == n.id {
			g.step(n, m)
		} else {
			g.network = append(g.network, m)
		}
	}
}

func (g *modelGroup) process(n *modelNode) {
	for n.raft.HasReady() {
		var toPeers []*raftpb.Message
		for _, m := range n.raft.Ready().Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				state := n.tail.state
				if m.Term != nil {
					state = hardState{m.GetTerm(), m.GetVote(), m.GetCommit()}
				}
				n.tail.append(state, m.Entries)
				n.writes = append(n.writes, modelWrite{modelDisk{state: state, entries: n.tail.entries}, withoutEarlierAcks(m.Responses, state.term)})
			case raft.LocalApplyThread:
				g.apply(n, m)
			default:
				toPeers = append(toPeers, m)
			}
		}
		if synced := n.disk().state; synced.term == n.tail.state.term && synced.vote == n.tail.state.vote {
			g.network = append(g.network, toPeers...)
		} else {
			last := &n.writes[len(n.writes)-1]
			last.responses = append(last.responses, toPeers...)
		}
	}
}

func (g *modelGroup) step(n *modelNode, m *raftpb.Message) {
	_ = n.raft.Step(m)
	commit := int(n.raft.BasicStatus().GetCommit() - modelStart.Index)
	if commit <= len(g.decided) {
		return
	}
	var quorum []acknowledgement
	for _, d := range g.decided {
		if d.GetType() != raftpb.EntryNormal {
			quorum = slices.Clone(d.quorum[d.inherited:])
		}
	}
	inherited := len(quorum)
	holds := func(d modelDisk) bool {
		return len(d.entries) >= commit && d.entries[commit-1].GetTerm() == n.tail.state.term
	}
	for id, progress := range n.raft.Status().Progress {
		if disks := g.nodes[id-1].disks; progress.Match >= n.raft.BasicStatus().GetCommit() {
			quorum = append(quorum, acknowledgement{id, disks[slices.IndexFunc(disks, holds)]})
		}
	}
	for _, e := range n.tail.entries[len(g.decided):commit] {
		g.decided = append(g.decided, decision{e, quorum, inherited})
	}
}

func (g *modelGroup) apply(n *modelNode, m *raftpb.Message) {
	for _, e := range m.Entries {
		if e.GetType() != raftpb.EntryNormal {
			change, members, err := DecodeChange(e)
			must.Do(err)
			must.Do(n.raft.ApplyConfChange(change).Equivalent(confState(members)))
			n.voters, n.swap = members.Voters, members.Swap
		}
	}
	for _, response := range m.Responses {
		g.step(n, response)
	}
}

func (g *modelGroup) changeVoters(n *modelNode) {
	id := g.nodes[g.IntN(len(g.nodes))].id
	if out := n.voters[g.IntN(len(n.voters))]; n.swap != nil || !slices.Contains(n.voters, id) && g.IntN(2) == 0 {
		next := &pb.Members{Voters: without(n.voters, n.swap.GetOutgoing()), FormerVoters: n.voters, FormerSwap: n.swap}
		if n.swap == nil {
			next.Voters, next.Swap = append(next.Voters, id), &pb.Swap{Incoming: id, Outgoing: out}
		}
		if n.swap.GetOutgoing() != n.id {
			_ = n.raft.ProposeConfChange(swapChange(next.Swap, must.Get(next.MarshalVT())))
		}
		return
	}
	kind, voters := raftpb.ConfChangeAddNode, append(slices.Clone(n.voters), id)
	if slices.Contains(n.voters, id) {
		kind, voters = raftpb.ConfChangeRemoveNode, slices.DeleteFunc(voters, func(voter uint64) bool { return voter == id })
	}
	if len(voters) >= 3 && id != n.id {
		_ = n.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id, Context: must.Get((&pb.Members{Voters: voters, FormerVoters: n.voters}).MarshalVT())})
	}
}

// repair empties a node's disk, if a peer's log keeps its promise, and has it adopt that log.
func (g *modelGroup) repair(n, source *modelNode) {
	p := n.disk().promise
	offer, entries := source.tail.offer(modelStart, &pb.TransferRequest{Promise: p})
	if source == n || !keeps(offer, p) {
		return
	}
	g.sync(n, modelDisk{state: adoptedState(offer, p), entries: entries, emptiedAt: g.now})
	g.start(n)
}
