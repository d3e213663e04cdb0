package contact

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A node that stops cleanly leaves its record to its next process, so that a restart stops no rollout for an appliance that is off.
// The record is complete only if no other process of the node has served agents in between, as one may have if the disk was restored.
// So the next process removes the file before it serves, and adopts it only if the anchors name its writer as the last incarnation.
//
// The file is a pb.Handover, and then its CRC-32 in big-endian order. Without a sound one, the record starts afresh.

const (
	handoverFile = "contacts"
	// A process looks this often, and this long, for the anchors' answer and the map that let it adopt the record.
	adoptionPoll, adoptionPatience = 50 * time.Millisecond, time.Minute
)

// Incarnations returns the node's last incarnation before this process, and this one's. Both are 0 until it has joined its anchors.
type Incarnations func() (previous, current uint64)

// HandOver writes the record, once the node has closed its last connection.
func (b *Book) HandOver(dir host.Dir, incarnations Incarnations) error {
	h := b.handover()
	if _, h.Incarnation = incarnations(); h.Incarnation == 0 || len(h.Agents) > b.maxDepartures {
		return nil
	}
	data, err := h.MarshalVT()
	if err != nil {
		return err
	}
	f, err := dir.Create(handoverFile)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0)
	return errors.Join(err, f.Close())
}

func (b *Book) handover() *pb.Handover {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := map[agentKey]*visit{}
	maps.Copy(last, b.departedEarlier)
	maps.Copy(last, b.departed)
	for c, conn := range b.conns {
		v := b.visitOf(c)
		for _, key := range conn.agents {
			if last[key] == nil || last[key].heard <= v.heard {
				last[key] = &v
			}
		}
	}
	h := &pb.Handover{
		Format: pb.HandoverFormat, StoppedMs: b.Runtime.Now().UnixMilli(), Nodes: nodeIDs(b.Map()),
		CompleteForMs: millis(b.Runtime.Elapsed() - b.completeSince), RecordStamp: b.stamp,
	}
	for _, key := range slices.SortedFunc(maps.Keys(last), func(x, y agentKey) int { return slices.Compare(x[:], y[:]) }) {
		v := last[key]
		h.Agents = append(h.Agents, &pb.Handover_Agent{Key: key[:], Last: b.describe(0, *v), HeartbeatMs: millis(v.heartbeat)})
	}
	return h
}

// TakeHandover reads and removes the file. It returns nil if there is no sound one.
func TakeHandover(dir host.Dir) (*pb.Handover, error) {
	data, err := host.ReadFile(dir, handoverFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err = errors.Join(err, dir.Remove(handoverFile), dir.SyncDir()); err != nil {
		return nil, err
	}
	h, end := new(pb.Handover), len(data)-crc32.Size
	sound := end >= 0 && binary.BigEndian.Uint32(data[end:]) == crc32.ChecksumIEEE(data[:end]) && h.UnmarshalVT(data[:end]) == nil
	if !sound || h.Format != pb.HandoverFormat {
		return nil, nil
	}
	return h, nil
}

// Adopt adds the record of the process before, once it is known to lack nothing.
func (b *Book) Adopt(h *pb.Handover, incarnations Incarnations) {
	for end := b.Runtime.Elapsed() + adoptionPatience; b.Runtime.Elapsed() < end; {
		if previous, _ := incarnations(); previous == h.Incarnation && slices.Equal(h.Nodes, nodeIDs(b.Map())) {
			b.adopt(h)
			return
		}
		if !host.Sleep(b.Ctx, b.Runtime, adoptionPoll) {
			return
		}
	}
}

// adopt goes by the clock for how long the node was down. That only dates the contacts: a wave goes by the stamps.
func (b *Book) adopt(h *pb.Handover) {
	now := b.Runtime.Elapsed()
	stopped := min(now-b.Runtime.Now().Sub(time.UnixMilli(h.StoppedMs)), b.startedAt)
	before := func(ms uint64) time.Duration { return stopped - time.Duration(ms)*time.Millisecond }
	visits := make(map[agentKey]*visit, len(h.Agents))
	for _, agent := range h.Agents {
		s := agent.Last
		if len(agent.Key) != len(agentKey{}) || s == nil {
			return
		}
		visits[agentKey(agent.Key)] = &visit{
			Arrival: session.Arrival{Machine: s.Place.GetMachine(), Process: s.Place.GetProcess(), Address: address(s.Address), Opened: before(s.OpenedAgoMs), Level: s.Level},
			name:    s.Name, heard: before(s.HeardAgoMs), noticed: before(s.HeardAgoMs), stamp: s.Stamp, heartbeat: time.Duration(agent.HeartbeatMs) * time.Millisecond,
			ended: min(stopped, -1), dismissed: s.Presence == pb.Contact_ONLINE,
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.departedEarlier == nil { // Otherwise this process has filled a record of its own already.
		b.departedEarlier, b.departedSince = visits, b.startedAt
		b.completeSince, b.stamp = before(h.CompleteForMs), h.RecordStamp
	}
}

func nodeIDs(m *pb.ClusterMap) (ids []uint32) {
	for _, node := range m.GetNodes() {
		ids = append(ids, node.Id)
	}
	return ids
}

// address is where an agent's connection to the process before came from.
type address string

func (a address) Network() string { return "" }
func (a address) String() string  { return string(a) }
