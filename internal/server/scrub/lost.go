package scrub

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Contents that no node has may stay so for good, and asking for them takes a connection for each chunk and node. So the scrubber keeps
// the answers for as long as the nodes are as they were. A node gets contents that it has denied if it restarts, gets or repairs
// a replica, or mends some. Its status shows that, and the scrubber then asks for everything again.
// A disk may also read again what it could not. So the scrubber goes on asking for one chunk after another, slowly.

// repeatEvery is the least time between two such attempts, in election time-outs.
const repeatEvery = 2

// sources is how the nodes that may have a copy were last seen.
type sources struct {
	description string
	changes     int // This counts the changes of the description. It is 0 until there is one.
}

// Lacks reports whether the replica has sought some contents in vain, and so needs NoteNodes in every MendAgainAfter election time-outs.
func (sc *Scrubber) Lacks() bool {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	return slices.ContainsFunc(sc.unmended, func(u unmended) bool { return u.count > 0 })
}

// NoteNodes takes the status of each of a map's nodes, which is nil for one that has not answered.
func (sc *Scrubber) NoteNodes(m *pb.ClusterMap, statuses []*pb.NodeStatus) {
	var description strings.Builder
	lineage := sc.lineage(m)
	for i, node := range statuses {
		fmt.Fprintln(&description, "node", m.Nodes[i].Id, node.GetIncarnation())
		for _, r := range node.GetReplicas() {
			if slices.ContainsFunc(lineage, func(s *pb.ShardInfo) bool { return s.Id == r.Shard }) {
				fmt.Fprintln(&description, r.Shard, r.Joined, r.Store.GetMended(), r.Store.GetDamage() != "")
			}
		}
	}
	sc.mu.Lock()
	defer sc.mu.Unlock()
	if description.String() != sc.sources.description {
		sc.sources = sources{description.String(), sc.sources.changes + 1}
	}
}

// dueChunks returns the chunks to ask for now, in order. The caller holds the scrubber's lock.
func (sc *Scrubber) dueChunks(now time.Duration) (due []unmended) {
	for _, u := range sc.unmended {
		switch rested := now >= u.retry; {
		case len(due) == mendStep:
			return due
		case u.retry == 0, u.changes != sc.sources.changes, rested && u.count == 0:
			due = append(due, u)
		case rested && now >= sc.nextRepeat:
			due, sc.nextRepeat = append(due, u), sc.elections(repeatEvery)
		}
	}
	return due
}

// Unmendable says what is known of the contents on which a read has failed. Asked says that the replica has just asked its peers
// for them in vain. Everywhere says that all of them have answered, then or earlier, so no replica has those contents.
func (sc *Scrubber) Unmendable(err error) (asked, everywhere bool) {
	damage, ok := errors.AsType[*store.ContentsError](err)
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for _, u := range sc.unmended {
		if ok && u.chunk == damage.Chunk && u.askedAt != 0 {
			asked = sc.Runtime.Elapsed()-u.askedAt < 2*sc.ElectionTimeout
			stillHolds := u.changes > 0 && u.changes == sc.sources.changes
			return asked, u.count > 0 && !u.unheard && (asked || stillHolds)
		}
	}
	return false, false
}
